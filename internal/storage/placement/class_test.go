package placement_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// mixed has an SSD and two hard disks in each of three racks. The SSDs are store-1 to store-3.
var mixed = rig.Shape{Shards: 2, Stores: 9, HardDisks: 6, Racks: 3}

func noise(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// onHardDisks counts the hard disks among the stores of a file's last piece.
func onHardDisks(c *rig.Cluster, name string) int {
	return len(slices.DeleteFunc(c.Stores(name), func(store string) bool { return !c.Meta.Roster().Node(store).HardDisk }))
}

func TestEachKindOfSlabGoesToItsClass(t *testing.T) {
	t.Parallel()
	rig.Play(t, mixed, func(c *rig.Cluster) {
		for i := range 4 {
			log, video, cold := fmt.Sprint("default/log", i), fmt.Sprint("default/video", i), fmt.Sprint("default/cold", i)
			c.Must(c.Append(log, noise(1000)))
			c.Check(onHardDisks(c, log) == 0, "an append went to %v", c.Stores(log))
			c.Must(c.Append(video, noise(2<<20)))
			c.Check(onHardDisks(c, video) == 3, "an upload went to %v", c.Stores(video))
			_, err := c.Files.Change(context.Background(), &files.Request{
				Verb: catalog.Verb_VERB_PUT, Name: cold, Body: bytes.NewReader(noise(100_000)), Length: 100_000, Tier: entry.Tier_TIER_COLD,
				Verify: func() (*entry.Attributes, error) { return &entry.Attributes{}, nil },
			})
			c.Must(err)
			c.Until("packs and stripes on hard disks", 2*time.Minute, func() bool { return onHardDisks(c, log) == 3 && onHardDisks(c, cold) == 6 })
			c.Check(len(c.Stores(cold)) == 6, "a stripe took in the SSDs: %v", c.Stores(cold))
		}
	})
}

func TestFullOrLostSSDsCostNoWrite(t *testing.T) {
	t.Parallel()
	fill := func(full bool) func(*rig.Cluster) {
		return func(c *rig.Cluster) {
			c.Disks["store-1"].Full, c.Disks["store-2"].Full, c.Disks["store-3"].Full = full, full, full
		}
	}
	for name, fault := range map[string]struct{ begin, end func(*rig.Cluster) }{
		"all full": {fill(true), fill(false)},
		"one dead": {func(c *rig.Cluster) { c.CutPower("store-2") }, func(c *rig.Cluster) { c.Start("store-2") }},
		"one hung": {func(c *rig.Cluster) { c.Disks["store-2"].Hung = true }, func(c *rig.Cluster) { c.Disks["store-2"].Hung = false }},
		"two dead": {
			func(c *rig.Cluster) { c.CutPower("store-1"); c.CutPower("store-2") },
			func(c *rig.Cluster) { c.Start("store-1"); c.Start("store-2") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, mixed, func(c *rig.Cluster) {
				const log = "default/log"
				var content []byte
				write := func() {
					line, began := fmt.Appendln(nil, len(content)), c.Runtime.Elapsed()
					c.Must(c.Append(log, line))
					c.Check(c.Runtime.Elapsed()-began < time.Second, "an append took %v", c.Runtime.Elapsed()-began)
					content = append(content, line...)
				}
				write()
				fault.begin(c)
				for range 200 {
					write()
					c.Sleep(300 * time.Millisecond)
				}
				fault.end(c)
				c.Until("staging on SSDs again", 30*time.Second, func() bool { write(); return onHardDisks(c, log) == 0 })
				c.Check(bytes.Equal(c.Read(log), content), "the log has changed")
			})
		})
	}
}

func TestAllSSDsMayBeLostOneAfterAnother(t *testing.T) {
	t.Parallel()
	rig.Play(t, mixed, func(c *rig.Cluster) {
		var content []byte
		for _, ssd := range []string{"store-1", "store-2", "store-3"} {
			c.CutPower(ssd)
			for range 30 {
				c.Must(c.Append("default/log", []byte(ssd)))
				content = append(content, ssd...)
				c.Sleep(5 * time.Second)
			}
		}
		c.Check(bytes.Equal(c.Read("default/log"), content), "the log has changed")
	})
}

func TestWhatFullHardDisksLeftToTheSSDsMovesBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, mixed, func(c *rig.Cluster) {
		fill := func(full bool) {
			for _, store := range c.Meta.Roster().WithRole(config.Store) {
				c.Disks[store.Name].CapacityBytes, c.Disks[store.Name].Full = 256<<20, full && store.HardDisk
			}
		}
		names, content := []string{"default/a", "default/b", "default/c"}, noise(3<<20)
		fill(true)
		for _, name := range names {
			c.Must(c.Append(name, content))
		}
		fill(false)
		for _, name := range names {
			c.Until("a move to the hard disks", 20*time.Minute, func() bool { return onHardDisks(c, name) == 3 })
			c.Check(bytes.Equal(c.Read(name), content), "%s has changed", name)
		}
	})
}

// busiestArm returns the greatest share of five seconds for which a hard disk was busy, until something has come.
func busiestArm(c *rig.Cluster, what string, come func() bool) (share float64) {
	const window = 5 * time.Second
	c.Until(what, 30*time.Minute, func() bool {
		before := map[string]time.Duration{}
		for name, disk := range c.Disks {
			if disk.Arm != nil {
				before[name] = disk.Arm.Busy
			}
		}
		c.Sleep(window)
		for name, busy := range before {
			share = max(share, float64(c.Disks[name].Arm.Busy-busy)/float64(window))
		}
		return come()
	})
	return share
}

func TestBackgroundWorkLeavesAHardDiskMostOfItsTime(t *testing.T) {
	t.Parallel()
	rig.Play(t, mixed, func(c *rig.Cluster) {
		const slabs = 300
		for range slabs / 50 {
			c.PlantSlabs(50, "store-4", "store-5", "store-6")
		}
		began := c.Runtime.Elapsed()
		scrub := busiestArm(c, "the scrub", func() bool { return c.Runtime.Elapsed()-began > time.Minute })
		c.CutPower("store-4")
		repair := busiestArm(c, "the repair", func() bool { return len(c.Copies("store-7")) >= slabs })
		c.Start("store-4")
		sweep := busiestArm(c, "the sweep", func() bool { return len(c.Copies("store-4")) == 0 })
		t.Logf("the busiest hard disk: %.2f in the scrub, %.2f in the repair, %.2f in the sweep", scrub, repair, sweep)
		c.Check(scrub > 0.01 && max(scrub, repair, sweep) < 0.5, "background work took over half of a disk")
	})
}

// Several slabs are copied at once, so the disks' pace sets the time, and not their latency.
func TestIdleHardDisksAreRepairedMoreQuickly(t *testing.T) {
	t.Parallel()
	took := map[bool]time.Duration{}
	for _, busy := range []bool{false, true} {
		rig.Play(t, rig.Shape{Stores: 3, HardDisks: 3, Shards: 4}, func(c *rig.Cluster) {
			content := make([]byte, 8<<20)
			_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
			for i := range 8 {
				c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, content))
			}
			c.Sleep(2 * time.Minute)
			var began time.Duration
			isLongFetch := func(message rpc.Message) bool {
				fetch, _ := message.(*store.FetchRequest)
				return fetch.GetShape().GetLength() > 1<<20
			}
			c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
				if isLongFetch(message) && began == 0 {
					began = c.Runtime.Elapsed()
				}
				return nil
			}
			c.Overhear = func(_ string, request, _ rpc.Message) {
				if isLongFetch(request) {
					took[busy] = c.Runtime.Elapsed() - began
				}
			}
			c.CutPower("store-3")
			c.Wipe("store-3")
			c.Start("store-3")
			for range 30 {
				if c.Sleep(time.Second); busy {
					c.Must(c.Append("default/log", []byte("line")))
				}
			}
		})
	}
	if t.Logf("idle and beside a writer: %v, %v", took[false], took[true]); took[false] == 0 || 10*took[false] > 9*took[true] {
		t.Error("the repair of idle disks is hardly quicker")
	}
}

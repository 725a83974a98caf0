package repair_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/repair"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func fileOf(record *catalog.Slab, position int) string {
	return slab.ID{Slab: record.Id, Copy: record.Copies[position].Id}.FileName()
}

func records(c *rig.Cluster) (all []*catalog.Slab) {
	c.Must(c.Inspector.EachPage(context.Background(), 1, func(slabs []*catalog.Slab) error {
		all = append(all, slabs...)
		return nil
	}))
	return all
}

func suspect(c *rig.Cluster, slabs []*catalog.Slab) {
	var commands []*catalog.Command
	for _, record := range slabs {
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_SuspectSlab{SuspectSlab: record.Id}})
	}
	_, err := c.Meta.DoAll(context.Background(), 1, commands)
	c.Must(err)
}

func noise(bytes int) []byte {
	content := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
	return content
}

// The scrub reads at most twenty slabs a second.
func TestTheScrubComesRoundThoughSlabsAreMadeFasterThanItReads(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		faulty, passed := c.RestartOnFaultyDisk("store-1"), false
		old := c.PlantSlabs(1, "store-1", "store-2", "store-3")[0]
		faulty.Fault = func(_ task.Runtime, operation, name string) error {
			passed = passed || operation == "read" && name == fileOf(old, 0)
			return nil
		}
		growUntil := func(what string, come func() bool) {
			c.Until(what, 2*time.Minute, func() bool {
				c.PlantSlabs(80, "store-1", "store-2", "store-3")
				return come()
			})
		}
		growUntil("the scrub to pass the old slab", func() bool { return passed })
		c.Check(c.Disks["store-1"].Rot(fileOf(old, 0)), "nothing was there to rot")
		growUntil("the rotten copy to go", func() bool { return !slices.Contains(c.Disks["store-1"].Names(), fileOf(old, 0)) })
	})
}

// The pass takes 25 minutes. Each store reads at its own pace, although there is only one shard to go round them.
// No shard hears the store in its third run, so the fourth must find the same rot again.
func TestAStoreThatRestartsGoesOnWithItsScrub(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6, HardDisks: 3}, func(c *rig.Cluster) {
		var slabs []*catalog.Slab
		for range 3000 / 50 {
			slabs = append(slabs, c.PlantSlabs(50, "store-4", "store-5", "store-6")...)
		}
		run := func() (first, last int) {
			first = -1
			c.RestartOnFaultyDisk("store-4").Fault = func(_ task.Runtime, operation, name string) error {
				if operation == "read" && strings.HasSuffix(name, ".slab") {
					last, _ = slices.BinarySearchFunc(slabs, name, func(s *catalog.Slab, name string) int { return strings.Compare(fileOf(s, 0), name) })
					if first < 0 {
						first = last
					}
				}
				return nil
			}
			c.Sleep(150 * time.Second)
			return first, last
		}
		_, reached := run()
		first, last := run()
		c.Check(first > reached/2 && first <= reached, "it had come to slab %d, and went on with %d", reached, first)

		rotten := last + 1
		c.Check(c.Disks["store-4"].Rot(fileOf(slabs[rotten], 0)), "nothing was there to rot")
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if digest, ok := message.(*store.InventoryDigestResponse); ok {
				digest.Damaged = nil
			}
			return nil
		}
		_, last = run()
		first, _ = run()
		c.Check(last > rotten+100 && first == rotten, "slab %d is rotten, it had come to %d, and went on with %d", rotten, last, first)
	})
}

func TestAStoresWordOfDamageCountsOnlyForAListedCopyAndIsChecked(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		others, own := c.PlantSlabs(1, "store-2", "store-3", "store-4")[0], c.PlantSlabs(1, "store-1", "store-2", "store-3")[0]
		suspected := map[uint64]bool{}
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if digest, ok := message.(*store.InventoryDigestResponse); ok {
				digest.Damaged = []*store.CopyID{{Slab: others.Id, Copy: 77}, {Slab: own.Id, Copy: own.Copies[0].Id}, {Slab: 1 << 60}}
			}
			rig.Proposes(message, func(command *catalog.Command) bool {
				suspected[command.GetSuspectSlab()] = true
				return false
			})
			return nil
		}
		c.Until("the suspicion", 2*time.Minute, func() bool { return suspected[own.Id] })
		c.Carry = nil
		c.Check(!suspected[others.Id] && !suspected[1<<60], "the suspects were %v", suspected)
		c.Until("health", time.Minute, c.Healthy)
		c.Check(slices.Contains(c.Copies("store-1"), fileOf(own, 0)), "a sound copy was replaced")
	})
}

// With one of three stores down, nothing can be done for the slab, or be said for it.
func TestASuspectThatCannotBeClearedIsNotReadWithoutPause(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const fileBytes = 40 << 20
		c.Must(c.Repacker.Pause(context.Background()))
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/file", 0, noise(fileBytes)))
		c.Sleep(time.Minute)
		c.Processes["store-3"].Kill()
		c.Sleep(repair.Grace)
		suspect(c, records(c))
		var readBytes int64
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if verify, ok := request.(*store.ShapeRequest); ok {
				readBytes += verify.Shape.Length / 2
			}
		}
		c.Sleep(time.Minute)
		// The suspects may cost each store 4 MiB a second and one slab. The scrub comes round three times at most.
		c.Check(readBytes > 0 && readBytes < 60*4<<20+(1+3)*fileBytes, "each of two stores read %d MiB in a minute", readBytes>>20)

		c.Start("store-3")
		c.Until("health", 10*time.Second, c.Healthy)
	})
}

// The store comes back just after the suspect was read in vain, when nearly all of the rest lies ahead.
func TestAStoresReturnCutsASuspectsPauseShort(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const fileBytes, pieceBytes, rest = 48 << 20, 64 << 10, 12 * time.Second // At 4 MiB a second.
		c.Must(c.Repacker.Pause(context.Background()))
		for piece := range slices.Chunk(noise(fileBytes), pieceBytes) {
			c.Must(c.Append("default/file", piece)) // Small writes share a slab.
		}
		c.Sleep(time.Minute)
		c.Processes["store-3"].Kill()
		c.Sleep(2 * repair.Grace) // The end of the grace would cut a rest short too.
		slabs := records(c)
		c.Check(len(slabs) == 1, "the file is in %d slabs", len(slabs))
		suspect(c, slabs)
		var turns []time.Duration
		c.Overhear = func(_ string, request, _ rpc.Message) {
			ask, _ := request.(*meta.AskRequest)
			if slices.ContainsFunc(ask.GetQueries(), func(q *catalog.Query) bool { return q.GetSuspects() != nil }) {
				turns = append(turns, c.Runtime.Elapsed())
			}
		}
		c.Until("two turns of the suspect", time.Minute, func() bool { return len(turns) == 2 })
		c.Check(turns[1]-turns[0] >= rest, "with the store away, it rested only %v", turns[1]-turns[0])

		c.Sleep(time.Second)
		c.Start("store-3")
		c.Until("health", time.Minute, c.Healthy)
		took := c.Runtime.Elapsed() - turns[1]
		c.Check(took < rest, "health came %v after the suspect was read in vain", took)
	})
}

func TestManySuspectsDoNotHoldUpTheRepairOfALostStore(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 5}, func(c *rig.Cluster) {
		suspects := c.PlantSlabs(200, "store-1", "store-2", "store-3")
		c.PlantSlabs(1, "store-1", "store-2", "store-4")
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if _, ok := request.(*store.ShapeRequest); ok {
				c.Processes["meta-1"].Wait(context.Background(), nil, time.Second/2) // As with slabs of full size.
			}
		}
		suspect(c, suspects)
		c.Processes["store-4"].Kill()
		c.Until("the repair", repair.Grace+time.Minute, func() bool { return countOn(c, "store-4") == 0 })
		c.Until("health but for the store", 10*time.Minute, func() bool { return len(c.Inspector.Status(context.Background()).Problems) == 1 })
	})
}

package repack_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// archive is a cluster with what its files should hold.
type archive struct {
	*rig.Cluster
	contents map[string][]byte
}

func newArchive(c *rig.Cluster) *archive { return &archive{c, map[string][]byte{}} }

func randomBytes(seed, length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), 1}).Read(content) // It cannot fail.
	return content
}

func (a *archive) put(name string, content []byte, like files.Request) {
	like.Verb, like.Name, like.Body, like.Length = catalog.Verb_VERB_PUT, name, bytes.NewReader(content), int64(len(content))
	_, err := a.Files.Change(context.Background(), &like)
	a.Must(err)
	a.contents[name] = content
}

func (a *archive) remove(name string) {
	a.Must(a.Write(catalog.Verb_VERB_DELETE, name, 0, nil))
	delete(a.contents, name)
}

// slabs returns how many the files lie in.
func (a *archive) slabs() int {
	var extents []*entry.Extent
	for _, name := range slices.Sorted(maps.Keys(a.contents)) {
		extents = append(extents, a.Extents(name)...)
	}
	return len(entry.Slabs(extents))
}

// verify returns the dead bytes of a cluster that is whole.
func (a *archive) verify() int64 {
	for _, name := range slices.Sorted(maps.Keys(a.contents)) {
		a.Check(bytes.Equal(a.Read(name), a.contents[name]), "%s has changed", name)
	}
	found, err := a.Inspector.Fsck(context.Background())
	a.Check(err == nil && found == inspect.Fsck{Files: int64(len(a.contents)), DeadBytes: found.DeadBytes}, "fsck finds %+v: %v", found, err)
	return found.DeadBytes
}

// onADisk reports whether any file of any store has some bytes.
func (a *archive) onADisk(wanted []byte) bool {
	for _, store := range slices.Sorted(maps.Keys(a.Disks)) {
		if disk := a.Disks[store]; slices.ContainsFunc(disk.Names(), func(name string) bool { return bytes.Contains(disk.Content(name), wanted) }) {
			return true
		}
	}
	return false
}

var hardDisks = rig.Shape{Stores: 9, HardDisks: 6}

// The repacker dies with some of its output written, and a user overwrites a file that it has read.
func TestShortSlabsOnHardDisksAreMergedByWhenTheyEnd(t *testing.T) {
	t.Parallel()
	rig.Play(t, hardDisks, func(c *rig.Cluster) {
		a := newArchive(c)
		kinds := []files.Request{{}, {Expiry: &entry.Expiry{Ttl: int64(30 * 24 * time.Hour)}}, {Expiry: &entry.Expiry{Ttl: int64(90 * 24 * time.Hour)}}}
		for i := range 48 {
			a.put(fmt.Sprint("default/", i), randomBytes(i, 1<<20+1+i), kinds[i%len(kinds)])
		}
		c.Check(a.slabs() == 48, "the uploads lie in %d slabs", a.slabs())
		proposals := 0
		c.Carry = func(_ context.Context, from string, message rpc.Message) error {
			if from != "repacker-1" || !rig.Proposes(message, func(command *catalog.Command) bool { return command.GetSwap() != nil }) {
				return nil
			}
			if proposals++; proposals == 1 {
				c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, "default/1", 7, []byte("new")))
				copy(a.contents["default/1"][7:], "new")
			} else if proposals == 2 {
				c.Runtime.Go(c.Processes["repacker-1"].Kill)
				c.Sleep(time.Second)
			}
			return nil
		}
		c.Until("the second proposal", 5*time.Minute, func() bool { return proposals >= 2 })
		c.Sleep(2 * time.Second)
		c.Start("repacker-1")
		c.Sleep(6 * time.Minute)
		a.verify()
		c.Check(a.slabs() <= 6, "three kinds of files lie in %d slabs", a.slabs())
		kindIn := map[uint64]int{}
		for i := range 48 {
			for _, slab := range entry.Slabs(c.Extents(fmt.Sprint("default/", i))) {
				kind, seen := kindIn[slab]
				c.Check(!seen || kind == i%len(kinds), "file %d shares a slab with another kind", i)
				kindIn[slab] = i % len(kinds)
			}
		}
		swaps := swapsSoFar(c)
		c.Sleep(3 * time.Minute)
		c.Check(swapsSoFar(c) == swaps && swaps <= 2*48, "%d swaps became %d", swaps, swapsSoFar(c))
	})
}

func TestShortSlabsOnSSDsAreLeftAlone(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		a := newArchive(c)
		for i := range 10 {
			a.put(fmt.Sprint("default/", i), randomBytes(i, 1<<20+1), files.Request{})
		}
		c.Sleep(5 * time.Minute)
		c.Check(swapsSoFar(c) == 0, "%d swaps were made", swapsSoFar(c))
	})
}

// With a store down, the stripes would become copies. Once it is back they are merged, and their chunks stay as they are.
func TestStripesAreMergedAsTheyAreAndNotDuringAnOutage(t *testing.T) {
	t.Parallel()
	rig.Play(t, hardDisks, func(c *rig.Cluster) {
		a := newArchive(c)
		for i := range 10 {
			name, text := fmt.Sprint("default/", i), fmt.Appendf(nil, "%x", randomBytes(i, 1<<20))
			a.put(name, text[:1<<20], files.Request{Tier: entry.Tier_TIER_COLD, Attributes: &entry.Attributes{}})
			c.Sleep(2 * time.Second) // The chunk gets a time index.
			c.Must(c.Append(name, text[1<<20:]))
			a.contents[name] = text
			c.Sleep(31 * time.Second)
		}
		c.Sleep(10 * time.Second)
		c.Processes["store-9"].Kill()
		before, slabs := c.Extents("default/3"), a.slabs()
		c.Check(slabs >= 9 && len(before) == 1 && before[0].Chunk.Code.Striped() && before[0].HasTimeIndex(), "%d slabs, and a file of %v", slabs, before)
		c.Sleep(4 * time.Minute)
		c.Check(a.slabs() == slabs, "during the outage, %d slabs became %d", slabs, a.slabs())
		c.Start("store-9")
		c.Until("one slab", 2*time.Minute, func() bool { return a.slabs() == 1 })
		old, moved := before[0].Chunk, c.Extents("default/3")[0].Chunk
		old.Slab, old.Offset, old.Macs = moved.Slab, moved.Offset, moved.Macs
		c.Check(old.EqualVT(moved), "the chunk %v became %v", old, moved)
		c.Sleep(time.Minute)
		a.verify()
	})
}

func TestDeadBytesOnHardDisksKeepToTheirBudget(t *testing.T) {
	t.Parallel()
	rig.Play(t, hardDisks, func(c *rig.Cluster) {
		a := newArchive(c)
		for i := range 20 {
			a.put(fmt.Sprint("default/", i), randomBytes(i, 1<<20+1), files.Request{})
		}
		c.Until("one slab", 4*time.Minute, func() bool { return a.slabs() == 1 })
		a.remove("default/0")
		swaps := swapsSoFar(c)
		c.Sleep(3 * time.Minute)
		c.Check(swapsSoFar(c) == swaps && a.verify() >= 1<<20, "a twentieth was worth %d swaps", swapsSoFar(c)-swaps)
		for i := 1; i < 5; i++ {
			a.remove(fmt.Sprint("default/", i))
		}
		c.Sleep(3 * time.Minute)
		c.Check(a.verify() == 0, "a quarter was deleted, and %d bytes are dead", a.verify())
	})
}

// Bytes die in each way that there is. The repacker is down when the operator asks, and a store when their slabs go.
func TestReclaimingLeavesNoDeletedByteOnAnyDisk(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 2, Stores: 4}, func(c *rig.Cluster) {
		a, ctx := newArchive(c), context.Background()
		for i := range 40 {
			a.put(fmt.Sprint("default/", i), randomBytes(i, 100<<10), files.Request{})
		}
		a.put("default/upload", randomBytes(100, 2<<20), files.Request{})
		c.Sleep(2 * time.Minute)
		a.put("default/staged", randomBytes(101, 1000), files.Request{})
		a.put("default/beside", randomBytes(102, 1000), files.Request{})
		var secrets [][]byte
		for _, name := range []string{"0", "1", "2", "3", "upload", "staged"} {
			secrets = append(secrets, slices.Clone(a.contents["default/"+name][900:932]))
		}
		a.remove("default/0")
		a.remove("default/staged")
		a.put("default/1", []byte("replaced"), files.Request{})
		c.Must(c.Write(catalog.Verb_VERB_TRUNCATE, "default/2", 100, nil))
		a.contents["default/2"] = a.contents["default/2"][:100]
		c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, "default/upload", 900, make([]byte, 32)))
		clear(a.contents["default/upload"][900:932])
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: "default/3", Expiry: &entry.Expiry{At: c.Runtime.Now().Add(2 * time.Second).UnixNano()}})
		c.Must(err)
		delete(a.contents, "default/3")

		c.Processes["repacker-1"].Kill()
		c.Sleep(2 * time.Second)
		c.Must(c.Repacker.Reclaim(ctx))
		c.Sleep(time.Minute)
		progress, err := c.Repacker.Reclaiming(ctx)
		c.Check(err == nil && !progress.Done && progress.Slabs >= 3 && progress.MovingBytes > 2<<20 && progress.WaitsFor == "a repacker", "without a repacker: %+v, %v", progress, err)
		for i, secret := range secrets {
			c.Check(a.onADisk(secret), "secret %d has gone by itself", i)
		}
		c.Processes["store-4"].Kill()
		c.Start("repacker-1")
		a.awaitCause("stores that are down, and may have the bytes until they are back or removed: store-4", secrets[0])
		c.Start("store-4")
		a.awaitReclaim(2*time.Minute, secrets...)
		a.verify()

		a.remove("default/5")
		swaps := swapsSoFar(c)
		c.Sleep(2 * time.Minute)
		progress, err = c.Repacker.Reclaiming(ctx)
		c.Check(err == nil && progress.Done && swapsSoFar(c) == swaps, "after a later delete: %+v, %d swaps, %v", progress, swapsSoFar(c)-swaps, err)
	})
}

// The files of a merge are parted by their ends. If the new slabs seemed alike, they would be merged and parted again for ever.
func TestMergingComesToRestWhateverTheLifetimes(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		a := newArchive(c)
		for round := range 2 {
			for i, days := range []time.Duration{30, 37, 38, 39} {
				expiry := &entry.Expiry{Ttl: int64(days * 24 * time.Hour)}
				a.put(fmt.Sprint("default/", round, i), randomBytes(i, 10_000), files.Request{Expiry: expiry})
			}
			c.Sleep(45 * time.Second)
		}
		c.Sleep(4 * time.Minute)
		swaps := swapsSoFar(c)
		c.Sleep(4 * time.Minute)
		c.Check(swaps > 8 && swapsSoFar(c) == swaps, "in an idle cluster, %d swaps became %d", swaps, swapsSoFar(c))
		a.verify()
	})
}

// No further store will come, so there is nothing to wait for.
func TestAStripeThatIsWiderThanTheHardDisksAllowIsReclaimed(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 9}, func(c *rig.Cluster) {
		a, ctx := newArchive(c), context.Background()
		for i := range 6 {
			a.put(fmt.Sprint("default/", i), randomBytes(i, 300<<10), files.Request{})
			_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: fmt.Sprint("default/", i), Tier: entry.Tier_TIER_COLD})
			c.Must(err)
		}
		c.Sleep(time.Minute)
		for i := 4; i <= 9; i++ {
			c.RestartAsHardDisk(fmt.Sprint("store-", i))
		}
		c.Until("health", time.Minute, c.Healthy)
		c.Check(c.Extents("default/1")[0].Chunk.Code.Width() == 9 && a.slabs() == 1, "%d slabs, and a file of %v", a.slabs(), c.Extents("default/1"))
		secret := a.contents["default/0"][900:932]
		a.remove("default/0")
		c.Check(a.onADisk(secret), "the secret has gone by itself")
		c.Must(c.Repacker.Reclaim(ctx))
		c.Until("the end", 2*time.Minute, func() bool {
			progress, err := c.Repacker.Reclaiming(ctx)
			c.Check(!strings.Contains(progress.WaitsFor, "enough stores"), "it waits for %s", progress.WaitsFor)
			return err == nil && progress.Done
		})
		c.Check(!a.onADisk(secret) && c.Extents("default/1")[0].Chunk.Code.Striped(), "the secret is still on a disk, or the file is %v", c.Extents("default/1"))
		a.verify()
	})
}

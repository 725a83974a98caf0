package repack_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

const trickledBytes = 4096

func trickled(i int) (name string, content []byte) {
	content = make([]byte, trickledBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(content) // It cannot fail.
	return fmt.Sprint("default/", i), content
}

// trickle puts a file every ten seconds. Each is like what shape makes of its request.
func trickle(c *rig.Cluster, count int, shape func(i int, r *files.Request)) {
	for i := range count {
		name, content := trickled(i)
		request := &files.Request{Verb: catalog.Verb_VERB_PUT, Name: name, Body: bytes.NewReader(content), Length: trickledBytes}
		shape(i, request)
		_, err := c.Files.Change(context.Background(), request)
		c.Must(err)
		c.Sleep(10 * time.Second)
	}
}

// slabsOf counts the slabs that the trickled files lie in, and checks their contents.
func slabsOf(c *rig.Cluster, count int) int {
	slabs := map[uint64]bool{}
	for i := range count {
		name, content := trickled(i)
		c.Check(bytes.Equal(c.Read(name), content), "%s has changed", name)
		_, err := c.Files.Layout(context.Background(), name, func(*catalog.Info, *entry.Entry) error { return nil }, func(x files.PlacedExtent) error {
			slabs[x.Chunk.Slab] = true
			return nil
		})
		c.Must(err)
	}
	return len(slabs)
}

func swapsSoFar(c *rig.Cluster) int64 {
	return c.Inspector.Status(context.Background()).Repack.Committed
}

func TestATrickleOfPutsEndsInFewSlabs(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		const count = 120
		trickle(c, count, func(int, *files.Request) {})
		c.Check(slabsOf(c, count) <= 32, "while puts go on, %d files lie in %d slabs", count, slabsOf(c, count))
		c.Sleep(4 * time.Minute)
		c.Check(slabsOf(c, count) <= 6, "%d files lie in %d slabs", count, slabsOf(c, count))
		c.Check(len(c.Copies("store-1")) <= 8, "a store still has %v", c.Copies("store-1"))
		c.Check(swapsSoFar(c) <= 4*count, "%d files took %d swaps", count, swapsSoFar(c))
	})
}

// Files that will go at different times, or are stored in different ways, stay apart. That must not keep the merging going.
func TestMergingKeepsClassesApartAndComesToAnEnd(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		const count = 45
		trickle(c, count, func(i int, r *files.Request) {
			switch i % 3 {
			case 1:
				r.Expiry = &entry.Expiry{Ttl: int64(30 * 24 * time.Hour)}
			case 2:
				r.Tier, r.Attributes = entry.Tier_TIER_COLD, &entry.Attributes{}
			}
		})
		c.Sleep(4 * time.Minute)
		slabs, swaps := slabsOf(c, count), swapsSoFar(c)
		c.Check(3 <= slabs && slabs <= 6, "%d files of three classes lie in %d slabs", count, slabs)
		c.Sleep(3 * time.Minute)
		c.Check(swapsSoFar(c) == swaps, "%d more swaps were made", swapsSoFar(c)-swaps)
	})
}

// Forced repacks leave the slabs, as they go on during a pause. The repacker that merges them has seen none being made.
func TestSmallSlabsWaitForTheEndOfAPauseAndOutlastARestart(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const count = 6
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		trickle(c, count, func(int, *files.Request) {})
		for i := range count {
			name, _ := trickled(i)
			c.Must(c.Repacker.File(ctx, c.Stat(name)))
			c.Sleep(31 * time.Second)
		}
		c.Processes["repacker-1"].Kill()
		c.Start("repacker-1")
		c.Sleep(4 * time.Minute)
		c.Check(slabsOf(c, count) == count, "during the pause, %d slabs became %d", count, slabsOf(c, count))
		c.Must(c.Repacker.Resume(ctx))
		c.Until("one slab", 2*time.Minute, func() bool { return slabsOf(c, count) == 1 })
	})
}

// Users overwrite one file and delete another after the merge has read them. Later the repacker dies with some output written.
func TestAMergeUndoesNoWriteAndLeavesNoOrphan(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const count = 16
		ctx := context.Background()
		trickle(c, count, func(int, *files.Request) {})
		c.Until("the first repacks", time.Minute, func() bool { return swapsSoFar(c) == count })
		overwritten, content := trickled(count - 1)
		deleted, _ := trickled(count - 2)
		proposals := 0
		c.Carry = func(_ context.Context, from string, message rpc.Message) error {
			if from != "repacker-1" || !rig.Proposes(message, func(command *catalog.Command) bool { return command.GetSwap() != nil }) {
				return nil
			}
			if proposals++; proposals == 1 {
				c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, overwritten, 7, []byte("new")))
				c.Must(c.Write(catalog.Verb_VERB_DELETE, deleted, 0, nil))
			} else if proposals == 2 {
				c.Runtime.Go(c.Processes["repacker-1"].Kill)
				c.Sleep(time.Second)
			}
			return nil
		}
		c.Until("the second proposal", 5*time.Minute, func() bool { return proposals >= 2 })
		c.Sleep(2 * time.Second)
		c.Start("repacker-1")
		c.Sleep(5 * time.Minute)

		copy(content[7:], "new")
		c.Check(bytes.Equal(c.Read(overwritten), content), "the overwrite was undone")
		c.Check(slabsOf(c, count-2) == 1, "the other files lie in %d slabs", slabsOf(c, count-2))
		found, err := c.Inspector.Fsck(ctx)
		c.Check(err == nil && found == inspect.Fsck{Files: count - 1, DeadBytes: found.DeadBytes}, "fsck finds %+v: %v", found, err)
	})
}

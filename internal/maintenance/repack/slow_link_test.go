package repack_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// pileUp writes 128 MiB that wait for a repack. mostExtents tells how far that has come.
func pileUp(c *rig.Cluster) (mostExtents func() int64) {
	const files, pieces = 16, 32
	piece := make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(piece) // It cannot fail.
	c.Must(c.Repacker.Pause(context.Background()))
	task.Each(c.Runtime, files, files, func(i int) {
		for range pieces {
			c.Must(c.Append(fmt.Sprint("default/", i), piece))
		}
	})
	return func() (most int64) {
		for i := range files {
			most = max(most, c.Stat(fmt.Sprint("default/", i)).Extents)
		}
		return most
	}
}

// At 20 Mbit/s, the files' bytes take under a minute to read, and their copies under three to write.
func TestTheRepackerGetsItsWorkDoneOnASlowLink(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6, Shards: 8}, func(c *rig.Cluster) {
		mostExtents := pileUp(c)
		c.SlowLink("repacker-1", 20_000_000/8)
		c.Sleep(time.Minute)
		c.Must(c.Repacker.Resume(context.Background()))
		c.Sleep(10 * time.Minute)
		c.Check(mostExtents() <= 4, "a file still has %d extents", mostExtents())
	})
}

// The repacker has measured a fast link. Its work then takes at most half as long again as its bytes need.
func TestTheRepackerWastesLittleOfALinkThatTurnsSlow(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6, Shards: 8}, func(c *rig.Cluster) {
		const bytesPerSecond, readAndWritten = 50_000_000 / 8, 4 * 128 << 20
		first := make([]byte, 16<<20)
		_, _ = rand.NewChaCha8([32]byte{1}).Read(first) // It cannot fail.
		for piece := range slices.Chunk(first, 512<<10) {
			c.Must(c.Append("default/first", piece))
		}
		c.Sleep(time.Minute)
		mostExtents := pileUp(c)
		c.SlowLink("repacker-1", bytesPerSecond)
		c.Sleep(time.Minute)
		c.Must(c.Repacker.Resume(context.Background()))
		c.Until("the repacks", 3*time.Second*readAndWritten/bytesPerSecond/2, func() bool { return mostExtents() <= 4 })
	})
}

func TestTheRepackerStillGoesAroundAFrozenStore(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 6, Shards: 8}, func(c *rig.Cluster) {
		mostExtents := pileUp(c)
		c.Sleep(time.Minute)
		frozen := c.Stores("default/0")[0]
		c.Carry = func(_ context.Context, from string, message rpc.Message) error {
			if _, isRead := message.(*store.ReadRequest); isRead && from == "repacker-1" {
				c.Processes[frozen].Pause()
			}
			return nil
		}
		c.Must(c.Repacker.Resume(context.Background()))
		c.Until("the repacks", 4*time.Second, func() bool { return mostExtents() <= 4 })
	})
}

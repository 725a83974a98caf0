package repack_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// slowLink has a node's calls to the stores share one link, in each direction.
func slowLink(c *rig.Cluster, node string, bytesPerSecond int) {
	const sliceBytes = 128 << 10
	rt := c.Processes[node]
	up, down := flow.NewSemaphore(rt, 1), flow.NewSemaphore(rt, 1)
	c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
		link, bytes := up, 0
		switch m := message.(type) {
		case *store.AppendRequest:
			bytes = len(m.Frames)
		case *store.PooledBuffer:
			link, bytes = down, len(m.Frames)
		}
		for ; from == node && bytes > 0 && ctx.Err() == nil; bytes -= sliceBytes {
			turn, err := link.Acquire(ctx, flow.NoKey, 1)
			if err != nil {
				return err
			}
			task.Sleep(ctx, rt, time.Duration(min(bytes, sliceBytes))*time.Second/time.Duration(bytesPerSecond))
			turn.Release()
		}
		return ctx.Err()
	}
}

// At 20 Mbit/s, the files' bytes take under a minute to read, and their copies under three to write.
func TestTheRepackerGetsItsWorkDoneOnASlowLink(t *testing.T) {
	knownbug.Open(t, "slow-link-stalls-the-repacker")
	rig.Play(t, rig.Shape{Stores: 6, Shards: 8}, func(c *rig.Cluster) {
		const files, pieces = 16, 32
		ctx, piece := context.Background(), make([]byte, 256<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(piece) // It cannot fail.
		c.Must(c.Repacker.Pause(ctx))
		task.Each(c.Runtime, files, files, func(i int) {
			for range pieces {
				c.Must(c.Append(fmt.Sprint("default/", i), piece))
			}
		})
		slowLink(c, "repacker-1", 20_000_000/8)
		c.Sleep(time.Minute)
		c.Must(c.Repacker.Resume(ctx))
		c.Sleep(10 * time.Minute)
		for i := range files {
			extents := c.Stat(fmt.Sprint("default/", i)).Extents
			c.Check(extents <= 4, "file %d still has %d extents", i, extents)
		}
	})
}

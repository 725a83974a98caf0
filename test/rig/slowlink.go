package rig

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/store"
)

// SlowLink has a node's calls to the stores share one link, in each direction.
func (c *Cluster) SlowLink(node string, bytesPerSecond int) {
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

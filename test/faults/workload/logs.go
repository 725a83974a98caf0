package workload

import (
	"context"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// busyLog has four producers append to one name, enough for the background
// repacker to step in at once, while it is tailed, scanned and rotated.
func busyLog(ctx context.Context, c *client) {
	writing, written := context.WithCancel(ctx)
	produce := func(c *client) {
		var earlier *history.Op
		for step := 0; step < 170 && c.think(ctx); step++ {
			if op := c.append(ctx, history.Expiry{}); step%30 == 0 {
				c.repeat(ctx, earlier) // perhaps several rotations later
				earlier = op
			}
		}
	}
	tail := func(c *client) {
		for c.think(writing) {
			size := c.ask(ctx, history.Head).Answer.Version.Size
			c.do(ctx, history.Request{Kind: history.Follow, Name: "a", Offset: c.bytesUpTo(size), Linger: time.Second})
			c.ask(ctx, history.Get)
		}
	}
	rotate := func(c *client) {
		for rotates := c.random.IntN(2) == 0; rotates && sleep(writing, c.upTo(60*c.options.Think)); {
			c.do(ctx, history.Request{Kind: history.Rename, Name: "b", Target: "c"})
			c.do(ctx, history.Request{Kind: history.Rename, Name: "a", Target: "b"})
			c.do(ctx, history.Request{Kind: history.Get, Name: "b"})
		}
	}
	c.together(tail, rotate, func(c *client) {
		defer written()
		c.together(produce, produce, produce, produce)
	})
}

// contestedRepack repacks a file again and again while others change the very
// bytes that are being copied.
func contestedRepack(ctx context.Context, c *client) {
	writing, written := context.WithCancel(ctx)
	change := func(c *client) {
		defer written()
		for step := 0; step < 60 && c.think(ctx); step++ {
			size := c.append(ctx, history.Expiry{}).Answer.Version.Size
			request := history.Request{Kind: history.Overwrite, Name: "a", Offset: c.bytesUpTo(size), Length: c.length()}
			if c.random.IntN(10) == 0 {
				request.Kind, request.Length = history.Truncate, 0
			}
			c.do(ctx, request)
		}
	}
	repack := func(c *client) {
		for c.think(writing) {
			c.ask(ctx, history.Repack)
			c.ask(ctx, history.Get)
		}
	}
	c.together(change, change, repack)
}

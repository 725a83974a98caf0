package workload

import (
	"context"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// slowRead dawdles over a file that is too large for any socket's buffer, while
// it is repacked, overwritten and deleted. Many of these reads outlast a lease.
func slowRead(ctx context.Context, c *client) { readSlowly(ctx, c, func() {}) }

func readSlowly(ctx context.Context, c *client, deleted func()) {
	const pieces, pieceBytes = 64, 40_000 * content.CellBytes
	for range pieces {
		c.do(ctx, history.Request{Kind: history.Append, Name: "a", Length: pieceBytes})
	}
	linger := 10*time.Second + c.upTo(70*time.Second)
	c.together(func(c *client) {
		c.do(ctx, history.Request{Kind: history.Get, Name: "a", Linger: linger})
	}, func(c *client) {
		sleep(ctx, time.Second)
		c.ask(ctx, history.Repack)
		c.do(ctx, history.Request{Kind: history.Overwrite, Name: "a", Offset: (pieces - 2) * pieceBytes, Length: pieceBytes})
		c.ask(ctx, history.Delete)
		deleted()
	})
}

// lastSlowRead is for a run whose faults restart every gateway so often that they may break all other slow reads. It comes after them.
func (w *Workload) lastSlowRead(ctx context.Context) {
	ctx, hurry := context.WithCancel(context.WithoutCancel(ctx))
	defer hurry()
	c := w.newClient(6<<32, "slow-last")
	readSlowly(ctx, c, hurry)
	w.finish(c.family)
}

// revisit reads what earlier scenarios left. Half of the time it takes a recent
// family, which is what a node with an old disk would not know.
func (c *client) revisit(ctx context.Context) {
	for c.think(ctx) {
		families := c.families()
		if c.random.IntN(2) == 0 {
			families = families[max(0, len(families)-50):]
		}
		if len(families) > 0 {
			c.family = families[c.random.IntN(len(families))]
			c.do(ctx, history.Request{Kind: history.Get, Name: c.name()})
		}
	}
}

// readBack reads every name that the run may have written. It is given no
// second try: the cluster has called itself healthy.
func (w *Workload) readBack(ctx context.Context) {
	const readers = 8
	families := w.families()
	parts := make([]func(*client), readers)
	for part := range parts {
		parts[part] = func(c *client) {
			for i := part; i < len(families) && ctx.Err() == nil; i += readers {
				c.family = families[i]
				for _, name := range history.Names {
					c.do(ctx, history.Request{Kind: history.Get, Name: string(name)})
				}
			}
		}
	}
	w.newClient(0, "").together(parts...)
}

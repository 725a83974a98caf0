package workload

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// giveUpAfter is the timeout of an impatient client, or of its balancer.
const giveUpAfter = 2 * time.Second

// Abandon sends writes to a gateway that is paused, at both doors, and hangs up on them. It repeats
// each through another gateway, and then writes something newer to its name.
func (w *Workload) Abandon(ctx context.Context, paused string) {
	for _, kind := range []history.Kind{history.Put, history.Delete, history.Append} {
		w.abandon(ctx, paused, history.Request{Kind: kind})
	}
}

// AbandonKeyless is Abandon for clients that send no key, such as rclone. They only put and delete.
func (w *Workload) AbandonKeyless(ctx context.Context, paused string) {
	for _, kind := range []history.Kind{history.Put, history.Delete} {
		w.abandon(ctx, paused, history.Request{Kind: kind, Keyless: true})
	}
}

func (w *Workload) abandon(ctx context.Context, paused string, late history.Request) {
	const length = 10 * content.CellBytes
	put, remove := history.Request{Kind: history.Put, Name: "a", Length: length}, history.Request{Kind: history.Delete, Name: "a"}
	if late.Name = "a"; late.Kind != history.Delete {
		late.Length = length
	}
	var group sync.WaitGroup
	for _, late.API = range []history.API{history.Native, history.S3} {
		if late.API == history.S3 && late.Kind == history.Append {
			late.Offset = length
		}
		for _, newer := range [][]history.Request{{put}, {put, remove}} {
			c, late := w.actor("late"), late
			c.gateways = slices.DeleteFunc(slices.Clone(c.gateways), func(g *gateway) bool { return g.url == paused })
			group.Go(func() {
				defer w.finish(c.family)
				c.do(ctx, put)
				c.giveUpAndRepeat(ctx, paused, late)
				for _, request := range newer {
					c.do(ctx, request)
				}
				c.ask(ctx, history.Get)
			})
		}
	}
	group.Wait()
}

func (c *client) giveUpAndRepeat(ctx context.Context, paused string, request history.Request) {
	op := c.newOp(request)
	c.attempt(ctx, op, paused, giveUpAfter)
	op.Abandoned = c.recorder.Now()
	if request.Keyless {
		// Nothing ties a repeat to the first attempt, so it is a write of its own.
		c.recorder.Record(history.Event{Op: op})
		request.Keyless = false
		op = c.newOp(request)
	}
	c.persist(ctx, op)
}

package workload

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// An act is a few requests that a drill times against its fault. They are recorded like all others.

// manyNames is enough to reach every shard of a small cluster.
const manyNames = 48

// actor returns a client with a family of its own, which the caller must finish.
func (w *Workload) actor(act string) *client {
	id := w.lastID.Add(1)
	return w.newClient(5<<32+id, fmt.Sprintf("%s-%d", act, id))
}

// writeMany sends the write to many new names at once, and returns their families.
func (w *Workload) writeMany(ctx context.Context, act string, request history.Request) (families []string) {
	var group sync.WaitGroup
	for range manyNames {
		c := w.actor(act)
		families = append(families, c.family)
		group.Go(func() {
			defer w.finish(c.family)
			c.do(ctx, request)
		})
	}
	group.Wait()
	return families
}

// Stock writes files that nobody changes afterwards, and returns their families.
func (w *Workload) Stock(ctx context.Context) []string {
	return w.writeMany(ctx, "stock", history.Request{Kind: history.Put, Name: "a", Length: 100 * content.CellBytes, Stock: true})
}

// Probe returns once every shard has taken a write.
func (w *Workload) Probe(ctx context.Context) {
	w.writeMany(ctx, "probe", history.Request{Kind: history.Append, Name: "a", Length: content.CellBytes, Probe: true})
}

// Holders returns the stores that the layouts of a stock name, and whether all were answered.
func (w *Workload) Holders(ctx context.Context, stock []string) (stores []string, complete bool) {
	for _, family := range stock {
		op := w.newClient(w.lastID.Add(1), family).ask(ctx, history.Layout)
		if !op.Succeeded() {
			return stores, false
		}
		for _, place := range op.Answer.Storage.Places {
			stores = append(stores, place.Stores...)
		}
	}
	slices.Sort(stores)
	return slices.Compact(stores), true
}

// Reread reads a stock, all at once and one time, and returns the families that exist but did not come whole.
// Those whose shard does not answer are not among them, and are only counted.
func (w *Workload) Reread(ctx context.Context, stock []string) (unreadable []string, silent int) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for _, family := range stock {
		group.Go(func() {
			c := w.newClient(w.lastID.Add(1), family)
			read := c.ask(ctx, history.Get)
			if read.Succeeded() && !read.Answer.Body.Broken {
				return
			}
			answered := c.ask(ctx, history.Head).Answer.Status != 0
			mutex.Lock()
			defer mutex.Unlock()
			if answered {
				unreadable = append(unreadable, family)
			} else {
				silent++
			}
		})
	}
	group.Wait()
	return unreadable, silent
}

// Repack asks once for a repack of each file of a stock, and returns how many were done.
func (w *Workload) Repack(ctx context.Context, stock []string) int64 {
	var group sync.WaitGroup
	var done atomic.Int64
	for _, family := range stock {
		group.Go(func() {
			if w.newClient(w.lastID.Add(1), family).ask(ctx, history.Repack).Succeeded() {
				done.Add(1)
			}
		})
	}
	group.Wait()
	return done.Load()
}

// UploadSlowly sends most of a long body, lets the rest trickle for as long as meanwhile runs, and then ends it.
func (w *Workload) UploadSlowly(ctx context.Context, meanwhile func()) {
	c := w.actor("trickle")
	c.texture = content.Noise
	body := &trickle{quick: 30 << 20, slowed: make(chan struct{})}
	var hurry context.CancelFunc
	body.dawdling, hurry = context.WithCancel(ctx)
	c.pace = func(source io.Reader) io.Reader {
		body.source = source
		return body
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer w.finish(c.family)
		op := c.newOp(history.Request{Kind: history.Put, Name: "a", Length: 44 << 20 / content.CellBytes * content.CellBytes})
		if c.attempt(ctx, op, c.gateways.pick(c.random).url, timeLimit) {
			c.recorder.Record(history.Event{Op: op})
		} else {
			c.pace = nil
			c.persist(ctx, op)
		}
	}()
	defer func() {
		hurry()
		<-ended
	}()
	select {
	case <-body.slowed:
		meanwhile()
	case <-ended:
	}
}

// A trickle gives its quick bytes at once, and then 64 KiB a second until it may hurry.
type trickle struct {
	source   io.Reader
	quick    int
	slowed   chan struct{}
	dawdling context.Context
}

func (t *trickle) Read(p []byte) (int, error) {
	if t.quick <= 0 {
		sleep(t.dawdling, time.Second*time.Duration(len(p))/(64<<10))
		return t.source.Read(p)
	}
	n, err := t.source.Read(p)
	if t.quick -= n; t.quick <= 0 {
		close(t.slowed)
	}
	return n, err
}

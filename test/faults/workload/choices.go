package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// together runs each part as a client of its own, and waits for all of them.
func (c *client) together(parts ...func(*client)) {
	var group sync.WaitGroup
	for _, part := range parts {
		other := c.newClient(c.random.Uint64(), c.family)
		other.texture = c.texture
		group.Go(func() { part(other) })
	}
	group.Wait()
}

func (w *Workload) newClient(seed uint64, family string) *client {
	return &client{Workload: w, random: rand.New(rand.NewPCG(w.options.Seed, seed)), family: family, gateways: w.gateways}
}

// think waits between two requests, and reports whether the load goes on.
func (c *client) think(ctx context.Context) bool { return sleep(ctx, c.upTo(2*c.options.Think)) }

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func (c *client) upTo(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

// bytesUpTo returns an offset, which may be zero.
func (c *client) bytesUpTo(limit int64) int64 {
	return c.random.Int64N(limit/content.CellBytes+1) * content.CellBytes
}

// length returns the size of a body: mostly a log record, rarely far more.
func (c *client) length() int64 {
	switch c.random.IntN(400) {
	case 0:
		return content.CellBytes + c.bytesUpTo(2<<20)
	case 1, 2, 3, 4:
		return content.CellBytes + c.bytesUpTo(64<<10)
	default:
		return content.CellBytes + c.bytesUpTo(4<<10)
	}
}

func (c *client) name() string { return string(history.Names[c.random.IntN(len(history.Names))]) }

// expiry returns any kind of expiry, due in a few seconds or, so that a jump of
// a clock has something to expire early, in an hour.
func (c *client) expiry() history.Expiry {
	ttl := time.Duration(1+c.random.IntN(4)) * time.Second
	if c.random.IntN(4) == 0 {
		ttl = time.Hour
	}
	switch c.random.IntN(3) {
	case 0:
		return history.Expiry{At: (c.recorder.Now() + ttl).Truncate(time.Millisecond)}
	case 1:
		return history.Expiry{TTL: ttl, Sliding: true}
	default:
		return history.Expiry{TTL: ttl}
	}
}

// condition returns one that the version meets, or that no existing file does.
func (c *client) condition(seen history.Version) history.Condition {
	choices := []history.Condition{{ETag: seen.ETag}, {ETag: "*"}, {Absent: true}, {Size: seen.Size}, {FileID: seen.FileID}}
	return choices[c.random.IntN(len(choices))]
}

func (c *client) append(ctx context.Context, expiry history.Expiry) *history.Op {
	return c.do(ctx, history.Request{Kind: history.Append, Name: "a", Length: c.length(), Expiry: expiry})
}

// ask sends a request that needs nothing but the family's first name.
func (c *client) ask(ctx context.Context, kind history.Kind) *history.Op {
	return c.do(ctx, history.Request{Kind: kind, Name: "a"})
}

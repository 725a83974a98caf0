package workload

import (
	"context"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// scramble has three clients do everything the contract offers to three names.
func scramble(ctx context.Context, c *client) {
	part := doing(ctx, (*client).anything)
	c.together(part, part, part)
}

// doing returns a client's part in a scramble, with its requests taken from next.
func doing(ctx context.Context, next func(c *client, name string, seen history.Version) history.Request) func(*client) {
	return func(c *client) {
		seen := map[string]history.Version{}
		var earlier *history.Op
		for step := 0; step < 60 && c.think(ctx); step++ {
			name := c.name()
			op := c.do(ctx, next(c, name, seen[name]))
			if op.Succeeded() {
				seen[name] = op.Answer.Version
			}
			if op.Acknowledged() && c.random.IntN(6) == 0 {
				c.repeat(ctx, earlier)
				earlier = op
			}
		}
	}
}

// anything returns a request that suits the version last seen under the name.
func (c *client) anything(name string, seen history.Version) history.Request {
	kinds := []history.Kind{
		history.Append, history.Append, history.Append, history.Append, history.Append, history.Put,
		history.Overwrite, history.Overwrite, history.Truncate, history.SetExpiry, history.SetTier,
		history.Link, history.Rename, history.Rename, history.Delete,
		history.Get, history.Get, history.Get, history.Get, history.Head,
		history.Layout, history.List, history.Repack, history.Follow,
	}
	r := history.Request{Kind: kinds[c.random.IntN(len(kinds))], Name: name}
	sometimes := func() bool { return c.random.IntN(3) == 0 }
	switch r.Kind {
	case history.Put, history.Append:
		r.Length = c.length()
	case history.Overwrite:
		r.Offset, r.Length = c.bytesUpTo(seen.Size+1000), c.length()
	case history.Truncate:
		r.Offset = c.bytesUpTo(seen.Size + 1000)
	case history.SetTier:
		r.Target = []string{"hot", "cold"}[c.random.IntN(2)]
	case history.Link, history.Rename:
		for r.Target = name; r.Target == name; {
			r.Target = c.name()
		}
		r.Condition.Absent = r.Kind == history.Rename && sometimes()
	case history.Get:
		if sometimes() {
			r.Offset, r.Length = c.bytesUpTo(seen.Size), c.length()
		}
	case history.Follow:
		r.Linger = 100 * time.Millisecond
	case history.List:
		r.Name, r.Length = []string{"", "", "a"}[c.random.IntN(3)], 1+c.random.Int64N(4)
	default:
	}
	if (r.Kind.WritesContent() || r.Kind == history.Delete) && sometimes() {
		r.Condition = c.condition(seen)
	}
	if (r.Kind == history.Put || r.Kind == history.Append) && sometimes() || r.Kind == history.SetExpiry && !sometimes() {
		r.Expiry = c.expiry()
	}
	return r
}

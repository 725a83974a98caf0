package workload

import (
	"context"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

const coldScenario = "cold"

// chill moves a file into the cold tier, changes it there, and now and then
// brings it back, while a reader keeps at it.
func chill(ctx context.Context, c *client) {
	moving, moved := context.WithCancel(ctx)
	const pieceBytes = 400 << 10
	var size int64
	for range 1 + c.random.IntN(4) {
		size = c.do(ctx, history.Request{Kind: history.Append, Name: "a", Length: content.CellBytes + c.bytesUpTo(pieceBytes)}).Answer.Version.Size
	}
	move := func(c *client) {
		defer moved()
		for _, tier := range []string{"cold", "cold", "hot", "cold"}[:1+c.random.IntN(4)] {
			c.do(ctx, history.Request{Kind: history.SetTier, Name: "a", Target: tier})
			c.ask(ctx, history.Repack)
			c.inspect(ctx)
			if c.random.IntN(2) == 0 {
				c.texture ^= content.Noise
				c.do(ctx, history.Request{Kind: history.Overwrite, Name: "a", Offset: c.bytesUpTo(size), Length: c.length()})
			}
			sleep(ctx, c.upTo(time.Second))
		}
	}
	c.together(move, func(c *client) {
		for sleep(moving, c.upTo(10*c.options.Think)) {
			c.do(ctx, history.Request{Kind: history.Get, Name: "a", Offset: c.bytesUpTo(size), Length: c.length()})
		}
	})
}

// inspect asks how the file is kept, and reads it: whole, a range, and through the other door.
func (c *client) inspect(ctx context.Context) {
	size := c.ask(ctx, history.Layout).Answer.Version.Size
	c.ask(ctx, history.Get)
	part := history.Request{Kind: history.Get, Name: "a", Offset: c.bytesUpTo(size), Length: content.CellBytes + c.bytesUpTo(size)}
	c.do(ctx, part)
	part.API = history.S3
	c.do(ctx, part)
}

// revisitCold reads the files that chill left, so that every fault meets reads of stripes.
func (c *client) revisitCold(ctx context.Context) {
	for sleep(ctx, c.upTo(10*c.options.Think)) {
		cold := slices.DeleteFunc(slices.Clone(c.families()), func(family string) bool { return !strings.HasPrefix(family, coldScenario) })
		if len(cold) > 0 {
			c.family = cold[c.random.IntN(len(cold))]
			c.inspect(ctx)
		}
	}
}

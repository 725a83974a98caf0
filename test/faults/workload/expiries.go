package workload

import (
	"context"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// lapse writes a file that expires soon, and watches it across its expiry. In
// half of the cases it keeps writing, which moves the expiry or starts a new file.
func lapse(ctx context.Context, c *client) {
	watching, stop := context.WithTimeout(ctx, 6*time.Second)
	defer stop()
	expiry := c.expiry()
	write := func(c *client) {
		for again := c.random.IntN(2) == 0; ; {
			for range 5 {
				c.append(ctx, expiry)
			}
			c.ask(ctx, history.Repack)
			c.ask(ctx, history.Layout)
			if !again || !sleep(watching, c.upTo(3*time.Second)) {
				return
			}
		}
	}
	watch := func(c *client) {
		for sleep(watching, c.upTo(100*time.Millisecond)) {
			c.ask(ctx, history.Get)
		}
	}
	tail := func(c *client) {
		sleep(watching, 500*time.Millisecond)
		c.do(ctx, history.Request{Kind: history.Follow, Name: "a", Linger: 5 * time.Second})
	}
	c.together(write, watch, tail)
}

// rescue makes a file permanent around the instant of its expiry, while it is
// repacked and read. Either outcome is right, as long as everyone sees the same.
func rescue(ctx context.Context, c *client) {
	expiry := history.Expiry{TTL: 2 * time.Second, Sliding: c.random.IntN(2) == 0}
	var expires history.Time
	for range 12 {
		expires = c.append(ctx, expiry).Answer.Version.Expires
	}
	const window = 150 * time.Millisecond
	sleep(ctx, min(expires-window-c.recorder.Now(), expiry.TTL))
	moment := c.upTo(window + window/4)
	c.together(func(c *client) {
		sleep(ctx, moment)
		c.ask(ctx, history.SetExpiry)
	}, func(c *client) {
		sleep(ctx, moment-c.upTo(10*time.Millisecond))
		c.ask(ctx, history.Repack)
	}, func(c *client) {
		for range 10 {
			sleep(ctx, window/8)
			c.ask(ctx, history.Head)
		}
	})
	c.ask(ctx, history.Layout)
}

package raftgroup_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/kv"
)

// Pebble takes a damaged record of its MANIFEST for the end of the file, and so opens as it once was, or empty.
func TestALoneReplicaWhoseStateHasGoneBackAnswersNothingAndSaysWhy(t *testing.T) {
	play(t, 1, func(c *cluster) {
		var logged strings.Builder
		n := c.nodes[0]
		c.crash(n)
		n.identity, n.logger = c.world.NewDisk(), slog.New(slog.NewTextHandler(&logged, nil))
		c.start(n)
		c.save(c.settle(n), 20, 1<<10)
		earlier := n.store.Crash()
		c.save(n, 50, 1<<10)
		c.crash(n)
		if n.store = earlier; c.world.Chance(0.5) {
			n.store = kv.NewMemory()
		}
		for range 2 {
			c.start(n)
			c.sleep(10 * time.Second)
			commands, err := c.read(n)
			c.check(err != nil, "it answers with %d commands", len(commands))
			c.crash(n)
		}
		c.check(strings.Contains(logged.String(), "has lost what it had saved"), "it has logged: %s", &logged)
	})
}

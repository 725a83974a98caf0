package raftgroup_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

const unflushedBytes, commandBytes = 256 << 10, 8 << 10

// withLittleLog restarts all nodes with segments that never fill up. A node's store cannot be flushed while hangs says so.
func withLittleLog(c *cluster, hangs func(*node) bool) {
	c.segmentBytes = 64 << 20
	c.adapt = func(n *node, config *raftgroup.Config) {
		config.UnflushedBytes = unflushedBytes
		config.Store = steppingStore{config.Store, func(what string) {
			for what == "flush the store" && hangs(n) {
				task.Sleep(context.Background(), n.process, 100*time.Millisecond)
			}
		}}
	}
	for _, n := range c.nodes {
		c.crash(n)
		c.start(n)
	}
}

func TestALogKeepsToItsShareWhileItsStoreIsNotFlushed(t *testing.T) {
	play(t, 3, func(c *cluster) {
		var stuck *node
		withLittleLog(c, func(n *node) bool { return n == stuck })
		for _, leads := range []bool{false, true} {
			leader := c.settle(c.nodes...)
			if stuck = leader; !leads {
				stuck = c.without(leader)[0]
			}
			refused := 0
			for sent := 0; sent < 2*unflushedBytes && refused < 2; sent += commandBytes {
				if _, err := c.propose(leader, commandBytes); err != nil {
					refused++
				}
				c.sleep(50 * time.Millisecond)
				c.check(stuck.host.LogBytes() < unflushedBytes+8*commandBytes, "it keeps %d bytes of log", stuck.host.LogBytes())
			}
			c.check(refused > 0 == leads, "as a leader (%v), it has held up %d commands", leads, refused)
			stuck = nil
			c.save(c.settle(c.nodes...), 2*unflushedBytes/commandBytes, commandBytes)
			c.converge(c.nodes...)
			c.sleep(time.Second)
		}
	})
}

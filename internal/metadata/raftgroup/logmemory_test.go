package raftgroup_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/kv"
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

// runCounter is a machine that notes the longest run of commands between two write-backs.
type runCounter struct {
	raftgroup.Machine
	bytes   int
	longest *int
}

func (r *runCounter) Apply(w kv.Writer, index uint64, now time.Time, command []byte) any {
	r.bytes += len(command)
	*r.longest = max(*r.longest, r.bytes)
	return r.Machine.Apply(w, index, now, command)
}

func (r *runCounter) Flush(w kv.Writer) {
	r.bytes = 0
	r.Machine.Flush(w)
}

func TestAReplayInLittleMemoryGoesInShortRuns(t *testing.T) {
	if _, err := playSeed(1, 1, func(c *cluster) {
		n, longest := c.nodes[0], 0
		c.segmentBytes, c.adapt = 64<<20, func(_ *node, config *raftgroup.Config) {
			newMachine := config.NewMachine
			config.Memory, config.NewMachine = budget.LeastBytes, func(group uint32, state kv.Reader) raftgroup.Machine {
				return &runCounter{Machine: newMachine(group, state), longest: &longest}
			}
		}
		c.crash(n)
		c.start(n)
		c.save(c.settle(n), 100, 32<<10)
		c.crash(n)
		c.start(n)
		c.converge(n)
		c.check(longest > 256<<10 && longest < 1<<20, "the longest run had %d bytes", longest)
	}); err != nil {
		t.Fatal(err)
	}
}

package raftgroup_test

import (
	"testing"
	"time"
)

// buffer keeps up a load until the leader has shown a command to a reader that its store does not have yet.
func (c *cluster) buffer(leader *node) {
	for range 100 {
		c.save(leader, 1, 20)
		_, err := c.read(leader)
		if c.must(err); !leader.hasStored(c.saved[len(c.saved)-1]) {
			return
		}
		c.sleep(50 * time.Millisecond)
	}
	c.check(false, "a leader under a steady load stored each command before it was read")
}

// The only replica has nobody to catch up from, so a checkpoint that counted its buffer as stored would lose it.
func TestCheckpointsKeepTheLogOfWhatIsBuffered(t *testing.T) {
	play(t, 1, func(c *cluster) {
		for round := range 10 {
			leader := c.settle(c.nodes...)
			c.buffer(leader)
			for range 20 + 7*round {
				c.save(leader, 1, 100)
				c.sleep(time.Duration(round) * time.Millisecond)
			}
			c.crash(leader)
			c.start(leader)
			_, err := c.read(c.settle(c.nodes...))
			c.must(err)
		}
	})
}

func TestSnapshotsAreSentFromABufferAndInstalledOverOne(t *testing.T) {
	play(t, 3, func(c *cluster) {
		former := c.settle(c.nodes...)
		c.buffer(former)
		c.isolate(former)
		leader := c.settle(c.without(former)...)
		c.save(leader, 100, 100)
		c.buffer(leader)
		c.network.Heal()
		c.until("a snapshot", func() bool {
			c.save(c.settle(c.without(former)...), 1, 20)
			return former.machines > 1
		})
		c.converge(c.nodes...)
	})
}

func TestABufferIsStoredSoonAfterItsLoadHasEnded(t *testing.T) {
	play(t, 3, func(c *cluster) {
		c.buffer(c.settle(c.nodes...))
		c.sleep(5 * time.Second)
		for _, n := range c.nodes {
			c.check(n.hasStored(c.saved[len(c.saved)-1]), "node %d still buffers", n.id)
		}
	})
}

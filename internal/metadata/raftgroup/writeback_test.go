package raftgroup_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// openBatch saves commands until the leader has answered one that its store does not have yet.
func (c *cluster) openBatch(leader *node) {
	for range 200 {
		if c.save(leader, 1, 0); !leader.hasStored(c.saved[len(c.saved)-1]) {
			return
		}
	}
	c.check(false, "a busy leader stored each command at once")
}

func (n *node) hasStored(command string) (found bool) {
	n.store.Scan(nil, []byte{0xff}, func(_, value []byte) bool {
		found = string(value) == command
		return !found
	})
	return found
}

func TestAReadSeesWhatABusyLeaderHasNotYetStored(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		for range 5 {
			c.openBatch(leader)
			_, err := c.read(leader)
			c.must(err)
		}
	})
}

func TestAnOpenBatchIsStoredAfterTheApplyDelay(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.openBatch(leader)
		c.sleep(300 * time.Millisecond)
		c.check(leader.hasStored(c.saved[len(c.saved)-1]), "the batch is still open")
	})
}

// The only replica has nobody to catch up from, so a checkpoint that counted an open batch as stored would lose it.
func TestCheckpointsKeepTheLogOfAnOpenBatch(t *testing.T) {
	play(t, 1, func(c *cluster) {
		for round := range 10 {
			leader := c.settle(c.nodes...)
			c.openBatch(leader)
			c.save(leader, 40+10*round, 100)
			c.crash(leader)
			c.start(leader)
			_, err := c.read(c.settle(c.nodes...))
			c.must(err)
		}
	})
}

func TestPeekDoesNotWaitForAStuckApplier(t *testing.T) {
	play(t, 1, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.openBatch(leader)
		c.beforeApply = func() { task.Sleep(context.Background(), leader.process, time.Minute) }
		leader.process.Go(func() { _, _ = leader.host.Propose(context.Background(), theGroup, []byte("slow")) })
		c.sleep(50 * time.Millisecond)
		began := c.world.Elapsed()
		c.on(leader, func(context.Context) {
			if view, err := leader.host.Peek(theGroup); err == nil {
				view.Close()
			}
		})
		c.check(c.world.Elapsed()-began < 2*time.Second, "Peek took %v", c.world.Elapsed()-began)
	})
}

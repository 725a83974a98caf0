package raftgroup_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// In these stories two disks of five are stale, one after the other, and a node
// that sleeps in between hears from both.

// moment is time for a few round trips, and too short for any timer but the heartbeat's.
const moment = 250 * time.Millisecond

// split lets these nodes reach each other, and the others each other.
func (c *cluster) split(these ...*node) {
	c.network.Heal()
	for _, n := range these {
		for _, other := range c.without(these...) {
			c.cut(n, other)
		}
	}
}

func (c *cluster) rollBack(n *node, restore func()) {
	c.crash(n)
	restore()
	c.start(n)
}

// The sleeper would lead a term that has had a leader, and give the second disk
// entries that pass for that leader's.
func TestPausedCandidateAndTwoOldDisksInTurn(t *testing.T) {
	play(t, 5, func(c *cluster) {
		first := c.settle(c.nodes...)
		others := c.without(first)
		second, sleeper, supporter, winner := others[0], others[1], others[2], others[3]
		restoreFirst, restoreSecond := c.backUp(first), c.backUp(second)
		askFirst, askSecond := c.delay(sleeper, first), c.delay(sleeper, second)
		c.split(sleeper, supporter)
		c.network.Reconnect(address(first.id), address(sleeper.id))
		c.on(first, func(context.Context) { first.host.TransferLeadership(theGroup, sleeper.id) })
		c.sleep(moment)
		sleeper.process.Pause()
		c.split(sleeper, supporter)
		c.transfer(first, winner)
		c.check(winner.status().Term == sleeper.status().Term, "the two did not campaign for one term")
		c.save(winner, 10, 0)

		c.split(sleeper, first)
		c.rollBack(first, restoreFirst)
		askFirst()
		c.split(sleeper)
		c.settle(c.without(sleeper)...)

		c.split(sleeper, second)
		c.rollBack(second, restoreSecond)
		askSecond()
		sleeper.process.Resume()
		c.sleep(moment)
		_, err := c.propose(sleeper, 0)
		c.check(err != nil, "the sleeper committed")
		c.network.Heal()
		c.converge(c.nodes...)
	})
}

// askPausedLeader makes a request of a leader that has been replaced, and expects it to fail.
// That leader has not heard the two disks in its term, so their new incarnations do not surprise it.
func askPausedLeader(c *cluster, request func(leader *node) (string, error)) {
	successor := c.settle(c.nodes...)
	others := c.without(successor)
	first, second, sleeper, supporter := others[0], others[1], others[2], others[3]
	restoreFirst, restoreSecond := c.backUp(first), c.backUp(second)
	c.split(first, second)
	c.transfer(successor, sleeper)
	c.save(sleeper, 1, 0)
	sleeper.process.Pause()
	c.split(sleeper, supporter)
	c.save(c.settle(successor, first, second), 3, 0)

	c.split(sleeper, supporter, first)
	c.rollBack(first, restoreFirst)
	sleeper.process.Resume()
	answer := task.Start(c.director, func() (string, error) { return request(sleeper) })
	c.sleep(moment)
	sleeper.process.Pause()
	c.split(sleeper)
	c.settle(c.without(sleeper)...)

	c.split(sleeper, second)
	c.rollBack(second, restoreSecond)
	sleeper.process.Resume()
	_, err := answer.Result()
	c.check(err != nil, "the old leader answered")
	c.check(!errors.Is(err, context.DeadlineExceeded), "the request gave up too early: %v", err)
	c.network.Heal()
	c.converge(c.nodes...)
}

func TestPausedLeaderDoesNotCommitWithTwoOldDisksInTurn(t *testing.T) {
	play(t, 5, func(c *cluster) {
		askPausedLeader(c, func(leader *node) (string, error) { return c.propose(leader, 0) })
	})
}

func TestPausedLeaderDoesNotReadWithTwoOldDisksInTurn(t *testing.T) {
	play(t, 5, func(c *cluster) {
		askPausedLeader(c, func(leader *node) (string, error) {
			_, err := c.read(leader)
			return "", err
		})
	})
}

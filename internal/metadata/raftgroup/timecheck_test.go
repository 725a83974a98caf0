package raftgroup_test

import (
	"context"
	"math/bits"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/raftgroup"
)

func TestEachCheckOfTheTimeIsAskedAfterItsCall(t *testing.T) {
	play(t, 3, func(c *cluster) {
		const checks = 200
		leader, asked, wanted, answered := c.settle(c.nodes...), uint64(0), uint64(0), 0
		c.overhear = func(_ string, e *raftgroup.Envelope) bool {
			asked = max(asked, e.TimeCheck)
			return false
		}
		for range checks {
			c.on(leader, func(context.Context) {
				before := asked
				wanted = leader.host.CheckTime([]uint32{theGroup}, func() {
					answered++
					c.check(asked > before, "a check was answered by a question from before it")
				})
				c.check(wanted > before, "a notice was given check %d, which had been asked already", wanted)
			})
			c.sleep(time.Millisecond)
		}
		c.sleep(100 * time.Millisecond)
		c.check(asked == wanted && answered == checks, "%d checks were asked and %d answered, and the last notice waits for %d", asked, answered, wanted)
	})
}

func TestAnyMajorityAnswersACheckOfTheTimeAndNoMinorityDoes(t *testing.T) {
	play(t, 5, func(c *cluster) {
		leader := c.settle(c.nodes...)
		for silent := range uint(1 << 4) { // A bit for each follower.
			followers, answered := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == leader }), false
			c.overhear = func(_ string, e *raftgroup.Envelope) bool {
				return e.AnsweredTimeCheck != 0 && silent>>slices.IndexFunc(followers, func(n *node) bool { return n.id == e.From })&1 == 1
			}
			c.on(leader, func(context.Context) { leader.host.CheckTime([]uint32{theGroup}, func() { answered = true }) })
			c.sleep(10 * time.Millisecond)
			c.check(answered == (bits.OnesCount(silent) <= 2), "with the followers %04b silent, the check is answered: %v", silent, answered)
		}
	})
}

func TestOnAQuickNetworkACheckOfTheTimeAsksABareMajority(t *testing.T) {
	play(t, 5, func(c *cluster) {
		const checks = 100
		leader, questions, answered := c.settle(c.nodes...), 0, 0
		var silent uint64
		c.overhear = func(_ string, e *raftgroup.Envelope) bool {
			if e.TimeCheck != 0 {
				questions++
			}
			if e.AnsweredTimeCheck == checks/2 && silent == 0 { // One of those that are asked.
				silent = e.From
			}
			return e.AnsweredTimeCheck != 0 && e.From == silent
		}
		for range checks {
			c.on(leader, func(context.Context) { leader.host.CheckTime([]uint32{theGroup}, func() { answered++ }) })
			c.sleep(5 * time.Millisecond)
		}
		c.check(answered == checks && questions <= 2*checks+6, "%d checks were answered, and took %d questions", answered, questions)
	})
}

func TestALeadersSlowDiskHoldsUpNoEntry(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		leader.disk.ShortestSync, leader.disk.LongestSync = time.Second, 2*time.Second
		for range 5 {
			sent := false
			c.overhear = func(_ string, e *raftgroup.Envelope) bool {
				for _, m := range e.Messages {
					sent = sent || len(m.Entries) > 0
				}
				return false
			}
			c.director.Go(func() { _, _ = c.propose(leader, 0) })
			c.sleep(15 * time.Millisecond)
			c.check(sent, "an entry has not been sent after 15 ms")
		}
	})
}

package raftgroup_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

const cadence = 5 * time.Millisecond

// keepCadence keeps all running hosts on a cadence until the function that it returns is called.
func (c *cluster) keepCadence() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	c.director.Go(func() {
		for more := true; more; more = task.Sleep(ctx, c.director, 50*time.Millisecond) {
			for _, n := range c.nodes {
				if host := n.host; n.process.Alive() {
					n.process.Go(func() { host.KeepCadence(cadence) })
				}
			}
		}
	})
	return stop
}

func TestOnACadenceAPeerGetsOneEnvelopeInEachInterval(t *testing.T) {
	play(t, 5, func(c *cluster) {
		const writers, each = 20, 20
		leader, envelopes := c.settle(c.nodes...), 0
		c.overhear = func(to string, _ *raftgroup.Envelope) bool {
			if to == address(leader.id) {
				envelopes++
			}
			return false
		}
		perPeerAndInterval := func() float64 {
			began := c.world.Elapsed()
			envelopes = 0
			task.Each(c.director, writers, writers, func(int) {
				for range each {
					c.sleep(c.world.Between(0, cadence))
					c.save(leader, 1, 0)
				}
			})
			return float64(envelopes) / 4 / (float64(c.world.Elapsed()-began) / float64(cadence))
		}
		stop := c.keepCadence()
		c.sleep(cadence)
		during := perPeerAndInterval()
		stop()
		c.sleep(200 * time.Millisecond)
		after := perPeerAndInterval()
		c.check(during < 1.2 && after > 2, "%.1f envelopes in each interval on a cadence, and %.1f once it had lapsed", during, after)
	})
}

func TestOnACadenceALeadersSlowDiskHoldsUpNoMessage(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		defer c.keepCadence()()
		c.sleep(cadence)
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
			c.sleep(3 * cadence)
			c.check(sent, "an entry has not been sent after three intervals")
		}
	})
}

func TestOnACadenceNoticesShareTimeChecksThatAreAskedAfterThem(t *testing.T) {
	play(t, 3, func(c *cluster) {
		const notices, intervals = 200, 10
		leader, asked, wanted := c.settle(c.nodes...), uint64(0), uint64(0)
		defer c.keepCadence()()
		c.sleep(cadence)
		c.overhear = func(_ string, e *raftgroup.Envelope) bool {
			asked = max(asked, e.TimeCheck)
			return false
		}
		for range notices {
			c.on(leader, func(context.Context) {
				before := asked
				wanted = leader.host.CheckTime([]uint32{theGroup})
				c.check(wanted > before, "a notice was given check %d, which had been asked already", wanted)
			})
			c.sleep(cadence * intervals / notices)
		}
		c.sleep(cadence)
		c.check(asked == wanted && asked <= 3*intervals, "%d checks were asked, and the last notice waits for %d", asked, wanted)
	})
}

func TestChaosOnACadence(t *testing.T) {
	play(t, 5, func(c *cluster) {
		defer c.keepCadence()()
		runChaos(c)
	})
}

package flow_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

const (
	batchWrites = 256
	// A cell makes 100,000 writes a second, and usually gets 70,000.
	writeCost, usualBatchGap = 10 * time.Microsecond, batchWrites * time.Second / 70_000
	roundTrip                = 20 * time.Millisecond
)

// cell is a model in which the gateway has CPU to spare, and the queue is at the other nodes.
type cell struct {
	model
	writeCost time.Duration
}

func runCell(t *testing.T, script func(c *cell)) {
	t.Helper()
	for seed := range uint64(3) {
		err := sim.NewWorld(seed).Run(func(rt *sim.Process) {
			c := &cell{model{rt: rt, shedder: flow.NewShedder(rt, waitForever)}, writeCost}
			if script(c); c.shedder.Limit.Usage().Held != 0 {
				t.Errorf("it left %+v", c.shedder.Limit.Usage())
			}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

type startSignal struct{ task.Signal }

func (s startSignal) Start() { s.Notify() }

func (c *cell) write(key flow.Key, writes int) {
	c.finish(outcome{key: key, due: c.rt.Elapsed()}, writes)
}

// finish sends single writes through Begin, as the event loop does.
func (c *cell) finish(o outcome, writes int) {
	key := o.key
	var permit flow.Permit
	var err error
	if started := task.NewSignal(); writes > 1 {
		permit, err = c.shedder.Acquire(context.Background(), key, writes, 1)
	} else if _, err = c.shedder.Begin(&permit, key, 1, startSignal{started}); err == nil {
		c.rt.Wait(context.Background(), started, task.Forever)
	}
	if o.refused = err != nil; err == nil {
		c.compute(time.Duration(writes) * c.writeCost)
		c.sleep(roundTrip)
		permit.Release()
	}
	o.ended = c.rt.Elapsed()
	c.outcomes = append(c.outcomes, o)
}

// send is an open loop, and returns when all is answered. Each gap between requests holds for a second.
func (c *cell) send(key flow.Key, writes int, gaps ...time.Duration) {
	pending := 0
	for _, gap := range gaps {
		for range time.Second / gap {
			c.sleep(gap/2 + time.Duration(c.rt.Random()%uint64(gap)))
			pending++
			c.rt.Go(func() {
				c.write(key, writes)
				pending--
			})
		}
	}
	for pending > 0 {
		c.sleep(roundTrip)
	}
}

func every(gap time.Duration, seconds int) []time.Duration {
	return slices.Repeat([]time.Duration{gap}, seconds)
}

func TestASurgeOfBatchesIsShedAndAModestKeyWaitsLittleLonger(t *testing.T) {
	for _, factor := range []time.Duration{2, 5} {
		runCell(t, func(c *cell) {
			task.All(c.rt, func() {
				c.send("greedy", batchWrites, slices.Concat(every(usualBatchGap, 3), every(usualBatchGap/factor, 5), every(usualBatchGap, 3))...)
			}, func() { c.send("modest", 1, every(10*time.Millisecond, 11)...) })
			const from, to = 5 * time.Second, 7500 * time.Millisecond
			if greedy := c.between(from, to, "greedy"); greedy.perSecond < int(time.Second/usualBatchGap) || greedy.slowest > 200*time.Millisecond {
				t.Errorf("at %d times the rate, the greedy key: %+v", factor, greedy)
			}
			usual, beside := c.between(0, 2*time.Second, "modest"), c.between(from, to, "modest")
			if beside.slowest > 2*usual.slowest || c.between(0, time.Hour, "modest").refused > 0 {
				t.Errorf("at %d times the rate, the modest key: %+v, after %+v", factor, beside, usual)
			}
			if after := c.between(9*time.Second, time.Hour, ""); after.refused > 0 || after.slowest > 2*usual.slowest {
				t.Errorf("a second after %d times the rate: %+v", factor, after)
			}
		})
	}
}

func TestAClusterThatHasBecomeTooSlowIsShed(t *testing.T) {
	runCell(t, func(c *cell) {
		c.rt.AfterFunc(3*time.Second, func() { c.writeCost *= 2 })
		c.send("busy", batchWrites, every(usualBatchGap, 20)...)
		if late := c.between(15*time.Second, 19*time.Second, ""); late.perSecond < int(time.Second/(batchWrites*c.writeCost))*9/10 || late.slowest > 250*time.Millisecond {
			t.Errorf("%+v", late)
		}
	})
}

func TestAFewClientsThatWaitAreNeverRefused(t *testing.T) {
	const clients = 32
	runCell(t, func(c *cell) {
		c.send("busy", batchWrites, every(4*usualBatchGap, 3)...)
		c.writeCost *= 10
		task.Each(c.rt, clients, clients, func(int) {
			for c.rt.Elapsed() < time.Minute {
				c.write("busy", 4*batchWrites)
			}
		})
		if all := c.between(0, time.Hour, ""); all.refused > 0 {
			t.Errorf("%+v", all)
		}
	})
}

func TestSingleWritesThatWaitAreNotRefusedBesideTheirKeysBatches(t *testing.T) {
	const batchers, clients = 8, 200
	runCell(t, func(c *cell) {
		c.send("busy", batchWrites, every(4*usualBatchGap, 3)...)
		c.writeCost *= 10
		task.Each(c.rt, clients, clients, func(client int) {
			writes := 1
			if client < batchers {
				writes = 4 * batchWrites
			}
			for c.rt.Elapsed() < 20*time.Second {
				permit, err := c.shedder.Acquire(context.Background(), "busy", writes, 1)
				if err != nil && writes == 1 {
					t.Error("a single write was refused")
					return
				}
				if err == nil {
					c.compute(time.Duration(writes) * c.writeCost)
				}
				if c.sleep(roundTrip); err == nil {
					permit.Release()
				}
			}
		})
	})
}

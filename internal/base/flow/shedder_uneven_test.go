package flow_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

// hiccup makes the other nodes slower by so much, for a moment that begins now.
func (m *model) hiccup(by, lasting time.Duration) {
	usual := m.elsewhere
	m.elsewhere = func(number int) time.Duration { return usual(number) + by }
	m.sleep(lasting)
	m.elsewhere = usual
}

func TestAHiccupSoonAfterTheLoadHasRisenIsNotShed(t *testing.T) {
	m := runModel(t, func(m *model) {
		m.offer("busy", slices.Concat(steady(10_000, 10), steady(15_000, 4))...)
		m.sleep(12 * time.Second)
		m.hiccup(150*time.Millisecond, 400*time.Millisecond)
	})
	if all := m.between(0, time.Hour, ""); all.refused > 0 || all.slowest < 150*time.Millisecond {
		t.Errorf("%+v", all)
	}
}

// starve has the cell stand still at random for a third of the time, as nodes do that share too few cores.
func (c *cell) starve(until time.Duration) {
	c.rt.Go(func() {
		for c.rt.Elapsed() < until {
			pause := time.Duration(c.rt.Random() % uint64(160*time.Millisecond))
			c.busyUntil = max(c.busyUntil, c.rt.Elapsed()) + pause
			c.sleep(3 * pause)
		}
	})
}

// sendOver is an open loop of small batches with at most so many writes under way. The rest of its queue is its own.
func (c *cell) sendOver(most int64, rates []int) {
	const writes = 16
	free, due := flow.NewSemaphore(c.rt, most/writes), c.rt.Elapsed()
	for _, rate := range rates {
		for range rate / writes {
			due += writes * time.Second / time.Duration(rate)
			c.sleep(due - c.rt.Elapsed())
			connection, _ := free.Acquire(context.Background(), flow.NoKey, 1)
			o := outcome{key: "busy", due: due}
			c.rt.Go(func() {
				defer connection.Release()
				c.finish(o, writes)
			})
		}
	}
	c.sleep(5 * time.Second)
}

// The gateway has got used to slow answers, and the clients' connections hold a queue that is not much slower.
func TestAQueueThatWasLearntAsUsualIsShed(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates minutes of load")
	}
	for _, rate := range []int{25_000, 30_000} {
		runCell(t, func(c *cell) {
			c.writeCost = 27 * time.Microsecond
			c.rt.AfterFunc(25*time.Second, func() { c.writeCost = 47 * time.Microsecond })
			c.starve(70 * time.Second)
			c.sendOver(connections, steady(rate, 70))
			if late := c.between(55*time.Second, time.Hour, ""); late.refused == 0 || late.slowest > 8*time.Second {
				t.Errorf("at %d a second: %+v", rate, late)
			}
		})
	}
}

func TestAShortQueueIsShedThoughItsClientsFallBehind(t *testing.T) {
	runCell(t, func(c *cell) {
		c.writeCost = 20 * time.Microsecond
		c.sendOver(2048, slices.Concat(steady(40_000, 5), steady(80_000, 20)))
		if late := c.between(20*time.Second, time.Hour, ""); late.refused == 0 {
			t.Errorf("%+v", late)
		}
	})
}

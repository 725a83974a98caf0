package flow_test

import (
	"context"
	"slices"
	"testing"
	"time"
)

// sendOverBusyLinks is an open loop in which the round trip grows with the traffic, and is twice as long at doubledAt
// writes a second. Each rate lasts for a second.
func (c *cell) sendOverBusyLinks(doubledAt int, rates []int) {
	const writes, window = 64, 100 * time.Millisecond
	var sent []time.Duration
	request := func() {
		o := outcome{key: "busy", due: c.rt.Elapsed()}
		permit, err := c.shedder.Acquire(context.Background(), o.key, writes, 1)
		if o.refused = err != nil; err == nil {
			c.compute(writes * c.writeCost)
			first, _ := slices.BinarySearch(sent, c.rt.Elapsed()-window)
			sent = append(sent[first:], c.rt.Elapsed())
			traffic := time.Duration(len(sent)) * writes * time.Second / window
			c.sleep(roundTrip + roundTrip*traffic/time.Duration(doubledAt))
			permit.Release()
		}
		o.ended = c.rt.Elapsed()
		c.outcomes = append(c.outcomes, o)
	}
	for _, rate := range rates {
		for range rate / writes {
			c.sleep(writes * time.Second / time.Duration(rate))
			c.rt.Go(request)
		}
	}
	c.sleep(5 * time.Second)
}

func TestARateThatWasServedIsServedAgainAfterASurge(t *testing.T) {
	const rate, lull = 72_000, 16_000
	climb := []int{lull, lull, 24_000, 32_000, 40_000, 48_000, 56_000, 64_000}
	before := slices.Concat(climb, steady(rate, 5), steady(lull, 12))
	surgeAt := time.Duration(len(before)) * time.Second
	runCell(t, func(c *cell) {
		c.sendOverBusyLinks(rate, slices.Concat(before, steady(2*rate, 5), steady(rate, 30)))
		if first := c.between(0, surgeAt-time.Second, ""); first.refused > 0 {
			t.Errorf("the rate did not get through in the first place: %+v", first)
		}
		if late := c.between(surgeAt+15*time.Second, surgeAt+34*time.Second, ""); late.refused > 0 {
			t.Errorf("from 10 s after the surge: %+v", late)
		}
	})
}

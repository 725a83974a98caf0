package health

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

type clock struct {
	task.Runtime
	now time.Duration
}

func (c *clock) Elapsed() time.Duration { return c.now }

// awaitClosing returns for how long a peer's breaker stays open.
func (c *clock) awaitClosing(b *Breakers[string], peer string) time.Duration {
	began := c.now
	for b.IsOpen(peer) {
		c.now += time.Second
	}
	return c.now - began
}

func TestABreakerStaysOpenLongerEachTimeThatItTripsAgainSoon(t *testing.T) {
	c := &clock{now: time.Minute}
	b := NewBreakers[string](c, time.Second, 4*time.Second)
	for i, step := range []struct{ after, want time.Duration }{{0, 1}, {0, 2}, {1, 4}, {3, 4}, {4, 1}} {
		c.now += step.after * time.Second
		b.Trip("a")
		b.Trip("a")
		if b.IsOpen("b") {
			t.Error("another peer's breaker is open")
		}
		if got := c.awaitClosing(b, "a"); got != step.want*time.Second {
			t.Errorf("after trip %d it is open for %v, not %v", i, got, step.want*time.Second)
		}
	}
}

func TestGivingUpASilentPeerCancelsItsCalls(t *testing.T) {
	c, cancelled := &clock{now: time.Minute}, 0
	b := NewBreakers[string](c, 5*time.Second, 5*time.Second)
	begin := func() Call { return b.Begin("a", func() { cancelled++ }) }
	first, second := begin(), begin()
	b.Heard("a")
	if b.TripIfSilent("a", time.Second); b.IsOpen("a") || first.Failed() {
		t.Fatal("a peer was given up that had just been heard")
	}
	c.now += time.Second
	if b.TripIfSilent("a", time.Second); !b.IsOpen("a") || cancelled != 1 || !second.Failed() {
		t.Fatalf("the breaker is closed, or %d calls were cancelled instead of the one in flight", cancelled)
	}
	if begin().Answered(c.now); b.IsOpen("a") || b.IsSilent("a", time.Second) {
		t.Error("an answer has not closed the breaker")
	}
}

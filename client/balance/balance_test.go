package balance

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

// shares makes requests, so many at a time, and counts where the last thousand went.
func shares(b *Balancer, requests, inFlight int, latencies ...time.Duration) []int {
	var chosen []*Gateway
	counts := make([]int, len(latencies))
	for i := range requests {
		if i >= inFlight {
			chosen[i-inFlight].Done()
		}
		g := b.Pick()
		g.Succeeded()
		g.Took(latencies[g.Number])
		if chosen = append(chosen, g); i >= requests-1000 {
			counts[g.Number]++
		}
	}
	for _, g := range chosen[requests-inFlight:] {
		g.Done()
	}
	return counts
}

func TestASlowGatewayGetsOnlyEnoughToShowItsRecovery(t *testing.T) {
	b := New(3, nil)
	if got := shares(b, 100_000, 30, 10*ms, 11*ms, 30*ms); got[2] > 10 || got[1] < 400 {
		t.Errorf("with the third slow, of 1,000 requests: %v", got)
	}
	if got := shares(b, 100_000, 30, 10*ms, 11*ms, 10*ms); got[2] < 300 {
		t.Errorf("after it recovered: %v", got)
	}
}

func TestAGatewayThatHasNeverAnsweredIsNotTakenForTheQuickest(t *testing.T) {
	for _, count := range []int{2, 4} {
		b := New(count, nil)
		for _, g := range b.gateways[1:] {
			for range 1000 {
				g.Took(20 * ms)
			}
		}
		for range 1000 {
			b.Pick()
		}
		if got := b.gateways[0].inFlight.Load(); got > int64(1000/count+10) {
			t.Errorf("as one of %d it got %d of 1,000 requests", count, got)
		}
	}
}

func TestALoneCallerStaysWithOneGatewayUntilThatIsSlow(t *testing.T) {
	b := New(2, nil)
	home, latencies := b.gateways[0].Number, []time.Duration{3 * ms, 3 * ms}
	if got := shares(b, 5000, 1, latencies...); got[home] < 900 {
		t.Errorf("%v, with %d preferred", got, home)
	}
	latencies[home] = 100 * ms
	if got := shares(b, 1000, 1, latencies...); got[home] > 40 {
		t.Errorf("%v, with %d slow", got, home)
	}
}

// network answers the probes of those gateways that are not frozen.
type network [2]atomic.Bool

func (frozen *network) probe(ctx context.Context, gateway int) bool {
	if frozen[gateway].Load() {
		<-ctx.Done()
	}
	return ctx.Err() == nil
}

// used tells whether a gateway gets any of the requests that come for a time.
func used(g *Gateway, period time.Duration) bool {
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(ms) {
		chosen := g.balancer.Pick()
		if chosen.Done(); chosen == g {
			return true
		}
	}
	return false
}

// inBubble gives a test a clock of its own, on which all probes get time to end.
func inBubble(t *testing.T, test func(t *testing.T, g *Gateway, frozen *network)) {
	synctest.Test(t, func(t *testing.T) {
		frozen := new(network)
		test(t, New(2, frozen.probe).gateways[0], frozen)
		time.Sleep(2 * probeTimeout)
	})
}

func TestAFrozenGatewayGetsNoRequestUntilItAnswersAProbe(t *testing.T) {
	inBubble(t, func(t *testing.T, g *Gateway, frozen *network) {
		if g.Frozen() {
			t.Error("it was taken for frozen while it answered")
		}
		frozen[g.Number].Store(true)
		if time.Sleep(time.Second); !g.Frozen() || used(g, time.Minute) {
			t.Error("it was not left")
		}
		if frozen[g.Number].Store(false); !used(g, 3*time.Second) {
			t.Error("it did not come back")
		}
	})
}

func TestNoGatewayIsFrozenWhileAllAreOutOfReach(t *testing.T) {
	inBubble(t, func(t *testing.T, g *Gateway, frozen *network) {
		frozen[0].Store(true)
		if frozen[1].Store(true); g.Frozen() {
			t.Error("it was taken for frozen")
		}
	})
}

// A gateway that is cut off from its cluster answers probes, and refuses requests after a long wait.
func TestACostlyRefusalIsNotRiskedAgainSoon(t *testing.T) {
	inBubble(t, func(t *testing.T, g *Gateway, _ *network) {
		if g.Refused(5 * time.Second); used(g, 49*time.Second) || !used(g, 2*time.Second) {
			t.Error("it did not rest for 50 s")
		}
	})
}

func TestARefusingGatewayIsPreferredToASilentOne(t *testing.T) {
	inBubble(t, func(t *testing.T, g *Gateway, frozen *network) {
		frozen[g.Number].Store(true)
		g.Failed(0)
		if g.balancer.gateways[1].Refused(time.Minute); used(g, time.Minute) {
			t.Error("the silent one was chosen")
		}
	})
}

func TestAGatewayIsFoundFrozenThoughOthersAreToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 50 {
			b := New(4, func(ctx context.Context, gateway int) bool {
				if gateway != 0 {
					<-ctx.Done()
				}
				return gateway == 0
			})
			for _, g := range b.gateways {
				if began := time.Now(); g.Number != 0 && (!g.Frozen() || time.Since(began) > probeTimeout) {
					t.Fatalf("it was not found frozen within %v", probeTimeout)
				}
			}
		}
		time.Sleep(probeTimeout) // The last probes end.
	})
}

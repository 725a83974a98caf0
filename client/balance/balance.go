package balance

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// blindOdds sends one request in so many round-robin, so that a slow gateway's recovery is seen.
const blindOdds = 64

// Probe reports whether a gateway shows, before ctx ends, that it can serve. Its /readyz does.
type Probe func(ctx context.Context, gateway int) bool

// Balancer is safe for concurrent use, and holds nothing that needs closing.
type Balancer struct {
	probe Probe
	began time.Time
	// gateways are in the order of preference among equals.
	gateways []*Gateway
	turn     atomic.Uint64
	// usual is the gateways' median latency. It is found once in a round of turns, in which it can hardly move.
	usual  atomic.Int64
	router router
}

// New returns a Balancer for gateways that are numbered from zero. There must be at least one.
func New(gateways int, probe Probe) *Balancer {
	b := &Balancer{probe: probe, began: time.Now()}
	for _, number := range rand.Perm(gateways) {
		b.gateways = append(b.gateways, &Gateway{Number: number, balancer: b})
	}
	return b
}

// Pick returns the gateway for a request, which is in flight there until [Gateway.Done].
// One that has failed is chosen only if all others have too.
func (b *Balancer) Pick() *Gateway { return b.pick(b.turn.Add(1)) }

func (b *Balancer) pick(turn uint64) *Gateway {
	best := b.gateways[0]
	if len(b.gateways) > 1 {
		best, _ = b.choose(b.gateways, turn)
	}
	best.inFlight.Add(1)
	return best
}

// choose also reports whether it has gone by turns, and not by cost.
func (b *Balancer) choose(among []*Gateway, turn uint64) (_ *Gateway, byTurns bool) {
	count := uint64(len(among))
	if turn%uint64(len(b.gateways)) == 0 {
		b.findUsual()
	}
	soundest := silent
	for _, g := range among {
		soundest = min(soundest, g.currentHealth())
	}
	// If all have failed, round-robin takes a repeated request to another gateway.
	first, byTurns := uint64(0), soundest != sound || turn%blindOdds == 0
	if soundest != sound {
		first = turn
	} else if byTurns {
		first = turn / blindOdds
	}
	var best *Gateway
	usual := time.Duration(b.usual.Load())
	for i := range count {
		next := among[(first+i)%count]
		if health(next.health.Load()) <= soundest && (best == nil || !byTurns && next.cost(usual) < best.cost(usual)) {
			best = next
		}
	}
	if best == nil { // The soundest has failed just now.
		return among[turn%count], true
	}
	return best, byTurns
}

// findUsual takes the lower median, so that of two gateways one can be slow.
func (b *Balancer) findUsual() {
	latencies := make([]time.Duration, 0, 64)
	for _, g := range b.gateways {
		if latency := g.latency.value(); latency > 0 {
			latencies = append(latencies, latency)
		}
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		b.usual.Store(int64(latencies[(len(latencies)-1)/2]))
	}
}

// cost rises with the requests in flight, which show a stall at once, and with the latency, which
// shows lasting slowness. A gateway gains nothing by being quicker than usual, because one that has yet
// to answer looks quick too. A slower one costs much, as even a small share of requests would set the p99.
func (g *Gateway) cost(usual time.Duration) float64 {
	const tolerated = 1.25
	slowness := max(float64(g.latency.value())/float64(max(usual, leastLatency))/tolerated, 1)
	return float64(g.inFlight.Load()+1) * slowness * slowness * slowness * slowness
}

package balance

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// SuspectAfter is how long to wait for a gateway before asking whether it is [Gateway.Frozen].
	SuspectAfter = 100 * time.Millisecond
	// A probe gets patienceFactor times as long as answers take, but at least leastPatience and at most probeTimeout.
	leastPatience, probeTimeout = 250 * time.Millisecond, time.Second
	patienceFactor              = 4
	probePause                  = leastPatience / 5
	// A gateway that fails is left out for firstCooldown, and for twice as long each time that it fails again.
	// The cooldown is at least cooldownPerWaste times what its failure took, so that trying it again costs little.
	firstCooldown, longestCooldown = time.Second, 2 * time.Minute
	cooldownPerWaste               = 10
)

// health is the state of a gateway's circuit breaker. Less is better.
type health int32

const (
	sound health = iota
	refusing
	silent
)

// Gateway is what a Balancer knows of one gateway.
type Gateway struct {
	Number int

	balancer *Balancer
	inFlight atomic.Int64
	latency  latency
	health   atomic.Int32
	// When a request last succeeded, and when a probe last cleared it of suspicion.
	answeredAt, probedAt atomic.Int64
	checks               singleflight.Group

	mu            sync.Mutex
	cooldown      time.Duration
	cooldownUntil time.Duration
	failedAt      time.Duration
}

// now counts from the Balancer's start, as do all of a Gateway's moments. That makes them monotonic.
func (g *Gateway) now() time.Duration { return time.Since(g.balancer.began) }

// Done ends a request that Pick chose this gateway for.
func (g *Gateway) Done() { g.inFlight.Add(-1) }

// Succeeded reports an answer that was no sign of trouble.
func (g *Gateway) Succeeded() {
	g.answeredAt.Store(int64(g.now()))
	g.health.Store(int32(sound))
}

// Took reports how long a success took. Leave out requests that are slow by their nature.
func (g *Gateway) Took(latency time.Duration) { g.latency.note(latency, time.Now()) }

// Refused reports that the gateway said it is overloaded or unavailable, and how long that took.
func (g *Gateway) Refused(after time.Duration) { g.leaveOut(refusing, after) }

// Failed reports that the gateway gave no answer, and how long it took to know that.
func (g *Gateway) Failed(after time.Duration) { g.leaveOut(silent, after) }

func (g *Gateway) leaveOut(reason health, wasted time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if health(g.health.Swap(int32(reason))) != sound {
		return
	}
	if time.Duration(g.answeredAt.Load()) > g.failedAt {
		g.cooldown = 0
	}
	g.failedAt, g.cooldown = g.now(), min(max(2*g.cooldown, firstCooldown, cooldownPerWaste*wasted), longestCooldown)
	g.cooldownUntil = g.failedAt + g.cooldown
}

// currentHealth starts a probe of a gateway whose cooldown is over. It comes back once it answers that,
// so no request has to find out whether it is still frozen.
func (g *Gateway) currentHealth() health {
	current := health(g.health.Load())
	if current == sound {
		return sound
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if now := g.now(); now > g.cooldownUntil {
		g.cooldownUntil = now + probeTimeout + firstCooldown
		go func() {
			if g.answersProbe() {
				g.health.Store(int32(sound))
			}
		}()
	}
	return current
}

func (g *Gateway) answersProbe() bool {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	return g.balancer.probe(ctx, g.Number)
}

// answersAnyProbe repeats a probe that fails early, because one broken connection says little about a gateway.
func (g *Gateway) answersAnyProbe(ctx context.Context) bool {
	for !g.balancer.probe(ctx, g.Number) {
		select {
		case <-time.After(probePause):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// Frozen reports whether the gateway fails a probe that another gateway passes. That tells one that is frozen or
// cut off from a slow request, and from trouble at this end or in the whole cluster. It takes a quarter of a second,
// or up to one where answers are slow. Callers that ask at the same time share the probes.
func (g *Gateway) Frozen() bool {
	if len(g.balancer.gateways) == 1 || g.heardLately() {
		return false
	}
	result, _, _ := g.checks.Do("", func() (any, error) {
		began := g.now()
		frozen := g.failsAlone() && !g.heardLately()
		if frozen {
			g.Failed(g.now() - began)
		}
		return frozen, nil
	})
	frozen, _ := result.(bool)
	return frozen
}

func (g *Gateway) failsAlone() bool {
	began := g.now()
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	var witnessed atomic.Bool
	go func() {
		took, answered := g.anotherAnswers(ctx)
		if !answered {
			return
		}
		witnessed.Store(true)
		if !lasts(ctx, began+max(leastPatience, patienceFactor*max(took, g.latency.value()))-g.now()) {
			return
		}
		// A gateway repeats its verdict for a quarter of a second. If the whole cluster has a hiccup, only a second probe meets it.
		if took, answered = g.anotherAnswers(ctx); answered && lasts(ctx, patienceFactor*took) {
			cancel()
		}
	}()
	if g.answersAnyProbe(ctx) {
		g.probedAt.Store(int64(g.now()))
		return false
	}
	return witnessed.Load()
}

// lasts waits, and reports whether ctx is still alive then.
func lasts(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
		return false
	}
}

func (g *Gateway) heardLately() bool {
	heard := time.Duration(max(g.answeredAt.Load(), g.probedAt.Load()))
	return heard > 0 && g.now()-heard < SuspectAfter
}

// anotherAnswers probes the soundest of the other gateways. That may be frozen too, so after each pause it adds the next, until ctx ends.
func (g *Gateway) anotherAnswers(ctx context.Context) (took time.Duration, _ bool) {
	others := slices.DeleteFunc(slices.Clone(g.balancer.gateways), func(other *Gateway) bool { return other == g })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	slices.SortStableFunc(others, func(a, b *Gateway) int { return int(a.health.Load() - b.health.Load()) })
	answered := make(chan time.Duration, len(others))
	for i := 0; ctx.Err() == nil; i++ {
		if i < len(others) {
			go func() {
				if began := g.now(); others[i].answersProbe() {
					answered <- g.now() - began
				}
			}()
		}
		select {
		case took := <-answered:
			return took, true
		case <-time.After(probePause):
		case <-ctx.Done():
		}
	}
	return 0, false
}

package chunks

import (
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// A staged write judges its stores against each other: one is late if it is still silent a while after the first has answered.
// What delays all three alike, be it a long batch, a busy gateway or a disk that they share, makes none of them late.
const (
	// That while, the patience, is what another write would take, times a factor from 1 to mostFactor.
	leastPatience, mostFactor = time.Millisecond, 16
	// The factor grows by factorStep with each hedge that was in vain, and falls by it with each that came first. So hedges
	// are quick where they help, and rare where they only add to the load. Each write takes off one part in factorFade.
	factorStep, factorFade = 1.25, 1024

	// A store may keep writes waiting beyond their patience for one part in allowedOdds of the time, and mostExcess more.
	// One wait counts for longestLoss at most, as a single hiccup says nothing about the next.
	allowedOdds, mostExcess, longestLoss = 100, 40 * time.Millisecond, 15 * time.Millisecond
	// Beyond that it is a laggard: staging slabs go elsewhere for shunnedFor, if that spreads their copies as well.
	shunnedFor = time.Minute
	// One store in so many can be a laggard at a time, and always one.
	storesPerLaggard = 4
)

// laggards knows how long staged writes should wait for a store, and which stores keep them waiting.
type laggards struct {
	// usual is the median time of a write's first answer.
	usual *task.Quantile

	mu     sync.Mutex
	factor float64
	losses map[string]loss
	// shunned has the oldest first.
	shunned []laggard
	counts  Hedging
}

// Hedging counts what a Client has done about late stores.
type Hedging struct {
	// Of so many staged writes, some had a late store, some of those went to the standby too, and some of those ended there.
	Writes, Late, Hedged, Won int64
	// Shunned counts the times that a store became a laggard.
	Shunned int64
}

// Hedging returns the counts since the start.
func (c *Client) Hedging() Hedging {
	c.laggards.mu.Lock()
	defer c.laggards.mu.Unlock()
	return c.laggards.counts
}

// loss is the time that writes have lost to a store beyond its allowance, as of the end of the last wait.
type loss struct{ excess, at time.Duration }

func (l loss) excessAt(now time.Duration) time.Duration {
	return max(l.excess-max(now-l.at, 0)/allowedOdds, 0)
}

type laggard struct {
	store string
	until time.Duration
}

func newLaggards() *laggards {
	return &laggards{usual: task.NewQuantile(2, leastPatience), factor: 1, losses: map[string]loss{}}
}

// patience is for a write whose first answer has taken so long.
func (l *laggards) patience(quickest time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Duration(l.factor * float64(max(l.usual.Value(), quickest)))
}

// noteHedge takes in whether a hedge has come first.
func (l *laggards) noteHedge(won bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.counts.Hedged++; won {
		l.counts.Won++
		l.factor = max(l.factor/factorStep, 1)
	} else {
		l.factor = min(l.factor*factorStep, mostFactor)
	}
}

// note takes in a write to a slab's stores, in a cluster of so many. It reports whether one was late.
func (l *laggards) note(seen lag, slab []string, cluster int) (late bool) {
	lateFrom := seen.from + l.patience(seen.quickest)
	l.usual.Note(seen.quickest)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.Writes++
	if l.factor = max(l.factor-l.factor/factorFade, 1); seen.until <= lateFrom {
		return false
	}
	l.counts.Late++
	for _, store := range seen.stores {
		before := l.losses[store]
		// Writes that wait for a store together count once.
		excess := before.excessAt(seen.until) + min(max(seen.until-max(lateFrom, before.at), 0), longestLoss)
		l.losses[store] = loss{excess, max(seen.until, before.at)}
		if excess > mostExcess && excess > l.excessBeside(store, slab, seen.until) {
			l.shun(store, seen.until, cluster)
		}
	}
	return true
}

// excessBeside sums that of a slab's other stores. Where all are late alike, no other store would be better. It needs the mutex.
func (l *laggards) excessBeside(store string, slab []string, now time.Duration) (excess time.Duration) {
	for _, other := range slab {
		if other != store {
			excess += l.losses[other].excessAt(now)
		}
	}
	return excess
}

// shun needs the mutex.
func (l *laggards) shun(store string, now time.Duration, cluster int) {
	l.counts.Shunned++
	delete(l.losses, store)
	l.shunned = slices.DeleteFunc(l.shunned, func(old laggard) bool { return old.store == store })
	l.shunned = append(l.shunned[max(len(l.shunned)+1-max(cluster/storesPerLaggard, 1), 0):], laggard{store, now + shunnedFor})
}

// at returns the stores that are laggards at a time.
func (l *laggards) at(now time.Duration) (stores []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, one := range l.shunned {
		if now < one.until {
			stores = append(stores, one.store)
		}
	}
	return stores
}

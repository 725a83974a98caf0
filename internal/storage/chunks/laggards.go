package chunks

import (
	"math"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A staged write judges its stores against each other: one is late if it is still silent a while after the first has answered.
// What delays all three alike, be it a long batch, a busy gateway or a disk that they share, makes none of them late.
const (
	// That while, the patience, is what another write would take, times a factor from 1 to mostFactor.
	leastPatience, mostFactor = time.Millisecond, 16
	// The factor grows by factorStep with each hedge that was in vain, and falls by it with each that came first. So hedges
	// are quick where they help, and rare where they only add to the load. Each write takes off one part in factorFade.
	factorStep, factorFade = 1.25, 1024

	// Within about lossMemory, a store may keep writes waiting beyond their patience for allowedLoss, which is 1 % of the time,
	// and for standOutFactor times as long as a slab's other stores together. Where all are late alike, no other would be better.
	lossMemory, allowedLoss, standOutFactor = 4 * time.Second, 40 * time.Millisecond, 3
	// One wait counts for longestLoss at most, as a single hiccup says nothing about the next.
	longestLoss = 12 * time.Millisecond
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

// loss is the time that writes have lately lost to a store, as of the end of the last wait.
type loss struct{ lost, at time.Duration }

func (l loss) fadedAt(now time.Duration) time.Duration {
	return time.Duration(float64(l.lost) * math.Exp(-max(now-l.at, 0).Seconds()/lossMemory.Seconds()))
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

// noteHedge takes in whether a hedge has come before the write's first attempt.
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
		lost := before.fadedAt(seen.until) + min(max(seen.until-max(lateFrom, before.at), 0), longestLoss)
		l.losses[store] = loss{lost, max(seen.until, before.at)}
		if lost > allowedLoss+standOutFactor*l.lostBeside(store, slab, seen.until) {
			l.shun(store, seen.until, cluster)
		}
	}
	return true
}

// lostBeside sums the losses to a slab's other stores. It needs the mutex.
func (l *laggards) lostBeside(store string, slab []string, now time.Duration) (lost time.Duration) {
	for _, other := range slab {
		if other != store {
			lost += l.losses[other].fadedAt(now)
		}
	}
	return lost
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

// judge reports whether a store has been late in an attempt, and holds that against it.
func (w *SlabWriter) judge(a *attempt) (late bool) {
	c := w.client
	seen, known := a.lagAt(c.rt.Elapsed())
	return known && c.laggards.note(seen, a.slab.record.Stores(), c.meta.Roster().Count(config.Store))
}

// shunned returns the stores that this writer's slabs had better do without.
func (w *SlabWriter) shunned() []string {
	if w.kind != catalog.SlabKind_SLAB_KIND_STAGING {
		return nil
	}
	return w.client.laggards.at(w.client.rt.Elapsed())
}

// hasNeedlessLaggard reports whether a new slab would do without the laggards, which this one does not.
func (w *SlabWriter) hasNeedlessLaggard(slab *openSlab) bool {
	shunned := w.shunned()
	if !slab.liesOn(shunned...) {
		return false
	}
	isShunned := func(store string) bool { return slices.Contains(shunned, store) }
	stores := w.picker.PickApart(w.code, shunned)
	return stores != nil && !slices.ContainsFunc(w.anchor(stores, w.isAvoided), isShunned)
}

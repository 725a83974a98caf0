package chunks

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// A new slab costs a commit, and its first append some more fsyncs. That is longer than most hiccups of a store last.
// So a busy writer of staging slabs keeps further slabs ready, on other stores: its standbys. A write that a store keeps waiting
// (laggards.go) goes to one of those too, and the writer stays with whichever slab has all three copies first. The other one
// stands by once it has them too. Its copy of the batch is garbage, like that of a refused commit. See journal/late-stores.md.
const (
	// A writer is busy once it has made busyWrites within busyWithin.
	busyWrites, busyWithin = 16, time.Second
	// mostStandbys suffice to do without any one of four stores. From six stores on, one does, unless that is late too.
	mostStandbys = 3
	// standbyAge lets a standby outlast the slab that it stands by, and then be written for as long.
	standbyAge = 2 * stagingSlabAge
	// A slab stands by once a trial write to it was not late, or after mostTrials.
	mostTrials = 4
	// An attempt that no user waits for is given up after asideTimeout.
	asideTimeout = 200 * time.Millisecond

	_ = uint64(LongestSlabAge - standbyAge) // Asserts that a standby is left in time.
)

// standbys are a writer's slabs besides the current one.
type standbys struct {
	// writes and countedFrom belong to whoever has the writer's turn.
	writes      int
	countedFrom time.Duration

	mu sync.Mutex
	// ready has those that have waited longest first.
	ready []standby
	// coming counts the slabs that goroutines are getting ready.
	coming int
}

type standby struct {
	*openSlab
	stopExpiry func()
}

// claim reports whether there is room for one more. The caller must then call put.
func (s *standbys) claim() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	vacant := len(s.ready)+s.coming < mostStandbys
	if vacant {
		s.coming++
	}
	return vacant
}

// put takes nil after a failure.
func (s *standbys) put(slab *openSlab) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.coming--; slab != nil {
		s.ready = append(s.ready, standby{slab, slab.expireWith(func() {
			s.drop(func(ready *openSlab) bool { return ready == slab })
		})})
	}
}

// take returns the first slab that passes a test, or nil.
func (s *standbys) take(wanted func(*openSlab) bool) *openSlab {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.ready, func(ready standby) bool { return wanted(ready.openSlab) })
	if i < 0 {
		return nil
	}
	taken := s.ready[i]
	s.ready = slices.Delete(s.ready, i, i+1)
	taken.stopExpiry()
	return taken.openSlab
}

func (s *standbys) drop(unwanted func(*openSlab) bool) {
	for slab := s.take(unwanted); slab != nil; slab = s.take(unwanted) {
		slab.release()
	}
}

func (s *standbys) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.ready)
}

// inAll returns those of some stores that no standby does without.
func (s *standbys) inAll(stores []string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(stores, func(store string) bool {
		return slices.ContainsFunc(s.ready, func(ready standby) bool { return !ready.liesOn(store) })
	})
}

// liesOn reports whether one of some stores has a copy.
func (s *openSlab) liesOn(stores ...string) bool {
	return slices.ContainsFunc(s.record.Copies, func(held *catalog.Copy) bool { return slices.Contains(stores, held.Store) })
}

// isQuick reports whether a slab is one whose stores are held to the patience of laggards.go.
func (w *SlabWriter) isQuick(slab *openSlab) bool {
	return w.kind == catalog.SlabKind_SLAB_KIND_STAGING && !slices.ContainsFunc(slab.record.Copies, w.client.onHardDisk)
}

// takeStandby returns nil unless there is a sound one without those stores.
func (w *SlabWriter) takeStandby(without ...string) *openSlab {
	return w.standbys.take(func(slab *openSlab) bool {
		return !slab.liesOn(without...) && !slices.ContainsFunc(slab.record.Stores(), w.isAvoided) && !w.shouldRotate(slab)
	})
}

// tendStandbys follows each write that has succeeded. It needs the turn.
func (w *SlabWriter) tendStandbys(now time.Duration) {
	s := &w.standbys
	if s.writes++; s.writes < busyWrites {
		return
	}
	busy := now-s.countedFrom <= busyWithin
	s.writes, s.countedFrom = 0, now
	if s.drop(w.shouldRotate); !busy || !w.isQuick(w.current) {
		return
	}
	if stores, expectedBytes := w.storesForAStandby(), w.lastBytes; stores != nil && s.claim() {
		w.client.rt.Go(func() { w.settleStandby(w.openStandby(stores, expectedBytes)) })
	}
}

// storesForAStandby returns nil if there is one already, and another would do without no further store of the current slab.
func (w *SlabWriter) storesForAStandby() []string {
	needed := w.standbys.inAll(w.current.record.Stores())
	if len(needed) == 0 {
		return nil
	}
	stores := w.picker.PickApart(w.code, w.current.record.Stores(), needed, w.shunned())
	if stores == nil {
		return nil
	}
	stores = w.anchor(stores, w.isAvoided)
	if w.standbys.count() > 0 && !slices.ContainsFunc(needed, func(store string) bool { return !slices.Contains(stores, store) }) {
		return nil
	}
	return stores
}

// openStandby returns the first attempt on a new slab, or nil. That makes its files. From then on they
// refuse a writer as those of any other slab do, if a store restarts or repair fences the slab.
func (w *SlabWriter) openStandby(stores []string, expectedBytes int64) *attempt {
	nodes := w.client.meta.Roster()
	to, err := w.open(context.Background(), stores)
	if err != nil {
		return nil
	}
	to.expectedBytes, to.anchors, to.leaveAt = expectedBytes, w.anchorsAmong(nodes, stores), w.client.rt.Elapsed()+standbyAge
	return w.launchTrial(to)
}

func (w *SlabWriter) launchTrial(to *openSlab) *attempt {
	return w.launch(context.Background(), to, []*Record{{Payload: Payload{Stored: []byte{0}}}}, Full, func(error) {})
}

// settleStandby has an attempt's slab stand by if that proves sound, and otherwise releases it. The caller has a claim.
func (w *SlabWriter) settleStandby(a *attempt) {
	if a != nil && w.awaitAside(a) && w.passesTrial(a.slab) {
		w.standbys.put(a.slab)
		return
	}
	if a != nil {
		a.slab.release()
	}
	w.standbys.put(nil)
}

// passesTrial finds a store that has become slow, before a user's write has to.
func (w *SlabWriter) passesTrial(slab *openSlab) bool {
	for late, trials := true, 0; late && trials < mostTrials; trials++ {
		if w.shouldRotate(slab) {
			return false
		}
		trial := w.launchTrial(slab)
		if !w.awaitAside(trial) {
			return false
		}
		late = w.judge(trial)
	}
	return true
}

// awaitAside reports whether an attempt that no user waits for has succeeded.
func (w *SlabWriter) awaitAside(a *attempt) bool {
	defer a.cancel()
	w.client.up.Wait(context.Background(), a.over, asideTimeout, 0)
	waiting, err := a.state()
	if err != nil {
		return false
	} else if len(waiting) > 0 {
		w.picker.Avoid(waiting...)
		return false
	}
	a.slab.length = a.end
	return true
}

// hedgeEarly adds an attempt on a standby whenever a store is late in the latest one, until that has had
// some time. It returns how much of the time is left.
func (w *hedgedWrite) hedgeEarly(ctx context.Context, limit time.Duration, over func(error)) (left time.Duration) {
	c := w.client
	for left = limit; w.standbys.count() > 0 && len(w.attempts) < usualAttempts; {
		now, latest := c.rt.Elapsed(), w.attempts[len(w.attempts)-1]
		seen, known := latest.lagAt(now)
		wait := c.laggards.patience(seen.quickest)
		if known {
			wait -= now - seen.from
		} else {
			wait += c.laggards.usual.Value()
		}
		if left = max(latest.began+limit-now, 0); wait >= left {
			break
		}
		if wait > 0 {
			if c.rt.Wait(ctx, latest.over, wait) || ctx.Err() != nil {
				break
			}
			continue
		}
		if waiting, _ := latest.state(); len(waiting) == 0 || ctx.Err() != nil {
			break
		}
		to := w.takeStandby(w.stragglers()...)
		if to == nil {
			break
		}
		w.add(ctx, to, over)
		left, w.early = limit, true
	}
	return left
}

// keepLosers lets the other attempts of an early hedge go on, so that a hiccup costs no slab.
func (w *hedgedWrite) keepLosers(winner *attempt) {
	if !w.early || w.timeouts > 0 || w.failure != nil {
		return
	}
	w.client.laggards.noteHedge(winner.slab != w.current)
	for len(w.attempts) > 0 && w.standbys.claim() {
		if w.attempts[0].slab == w.current {
			w.current.users.Add(1) // The writer is about to leave it.
		}
		w.losers, w.attempts = append(w.losers, w.attempts[0]), w.attempts[1:]
	}
}

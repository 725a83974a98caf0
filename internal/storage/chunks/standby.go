package chunks

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A new slab costs a commit, and its first append some more fsyncs. That is longer than most hiccups of a store last.
// So a busy writer of staging slabs keeps its next slab ready, on other stores: the standby. A write that a store keeps waiting
// (laggards.go) goes there too, and the writer stays with whichever slab has all three copies first. The other one is the
// standby once it has them too. Its second copy of the batch is garbage, like that of a refused commit.
const (
	// A writer is busy once it has made busyWrites within busyWithin.
	busyWrites, busyWithin = 16, time.Second
	// standbyAge lets a standby outlast the slab that it stands by, and then be written for as long.
	standbyAge = 2 * stagingSlabAge
	// A slab stands by once a trial write to it was not late, or after mostTrials.
	mostTrials = 4
	// A store may take creationTimeout to make its copy.
	creationTimeout = 200 * time.Millisecond

	_ = uint64(LongestSlabAge - standbyAge) // Asserts that a standby is left in time.
)

// standby holds a writer's next slab.
type standby struct {
	// writes and countedFrom belong to whoever has the writer's turn.
	writes      int
	countedFrom time.Duration

	mu   sync.Mutex
	slab *openSlab
	// stopExpiry stops the timer for releasing it.
	stopExpiry func()
	// coming is set while a goroutine gets a slab ready.
	coming bool
}

// claim reports whether the caller is to get a slab ready. It must then call put.
func (s *standby) claim() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	vacant := s.slab == nil && !s.coming
	s.coming = s.coming || vacant
	return vacant
}

// put takes nil after a failure.
func (s *standby) put(slab *openSlab) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slab, s.coming = slab, false; slab != nil {
		s.stopExpiry = slab.expireWith(func() {
			if s.take(func(standing *openSlab) bool { return standing == slab }) != nil {
				slab.release()
			}
		})
	}
}

func (s *standby) isReady() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.slab != nil
}

// take returns the slab if there is one, and it passes a test.
func (s *standby) take(wanted func(*openSlab) bool) (slab *openSlab) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slab != nil && wanted(s.slab) {
		s.stopExpiry()
		slab, s.slab = s.slab, nil
	}
	return slab
}

// isQuick reports whether a slab is one whose stores are held to the patience of laggards.go.
func (w *SlabWriter) isQuick(slab *openSlab) bool {
	return w.kind == catalog.SlabKind_SLAB_KIND_STAGING && !slices.ContainsFunc(slab.record.Copies, w.client.onHardDisk)
}

// takeStandby returns nil unless there is a sound one without those stores.
func (w *SlabWriter) takeStandby(without ...string) *openSlab {
	unwanted := func(held *catalog.Copy) bool { return slices.Contains(without, held.Store) || w.isAvoided(held.Store) }
	return w.standby.take(func(slab *openSlab) bool {
		return !slices.ContainsFunc(slab.record.Copies, unwanted) && !w.shouldRotate(slab)
	})
}

// tendStandby follows each write that has succeeded. It needs the turn.
func (w *SlabWriter) tendStandby(now time.Duration) {
	s := &w.standby
	if s.writes++; s.writes < busyWrites {
		return
	}
	if outdated := s.take(w.shouldRotate); outdated != nil {
		outdated.release()
	}
	busy := now-s.countedFrom <= busyWithin
	if s.writes, s.countedFrom = 0, now; busy && w.isQuick(w.current) && s.claim() {
		beside, expectedBytes := w.current.record.Stores(), w.lastBytes
		w.client.rt.Go(func() { w.settleStandby(w.openStandby(beside, expectedBytes), creationTimeout) })
	}
}

// openStandby returns the first attempt on a new slab, or nil. That makes its files. From then on they
// refuse a writer as those of any other slab do, if a store restarts or repair fences the slab.
func (w *SlabWriter) openStandby(beside []string, expectedBytes int64) *attempt {
	c := w.client
	stores := w.picker.PickApart(w.code, beside, w.shunned())
	if stores == nil {
		return nil
	}
	stores = w.anchor(stores, w.isAvoided)
	nodes := c.meta.Roster()
	to, err := w.open(context.Background(), stores)
	if err != nil {
		return nil
	}
	to.expectedBytes, to.anchors, to.leaveAt = expectedBytes, w.anchorsAmong(nodes, stores), c.rt.Elapsed()+standbyAge
	return w.launchTrial(to)
}

func (w *SlabWriter) launchTrial(to *openSlab) *attempt {
	return w.launch(to, []*Record{{Payload: Payload{Stored: []byte{0}}}}, Full, func(error) {})
}

// settleStandby makes an attempt's slab the standby if that proves sound, and otherwise releases it. The caller has the claim.
func (w *SlabWriter) settleStandby(a *attempt, timeout time.Duration) {
	if a != nil && w.awaitAside(a, timeout) && w.passesTrial(a.slab) {
		w.standby.put(a.slab)
		return
	}
	if a != nil {
		a.slab.release()
	}
	w.standby.put(nil)
}

// passesTrial finds a store that has become slow, before a user's write has to.
func (w *SlabWriter) passesTrial(slab *openSlab) bool {
	for late, trials := true, 0; late && trials < mostTrials; trials++ {
		if w.shouldRotate(slab) {
			return false
		}
		trial := w.launchTrial(slab)
		if !w.awaitAside(trial, slowAfter(0)) {
			return false
		}
		late = w.judge(trial)
	}
	return true
}

// awaitAside reports whether an attempt that no user waits for has succeeded.
func (w *SlabWriter) awaitAside(a *attempt, timeout time.Duration) bool {
	defer a.cancel()
	w.client.up.wait(context.Background(), a.over, timeout, 0)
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
	isShunned := func(store string) bool { return slices.Contains(shunned, store) }
	if shunned == nil || !slices.ContainsFunc(slab.record.Stores(), isShunned) {
		return false
	}
	stores := w.picker.PickApart(w.code, shunned)
	return stores != nil && !slices.ContainsFunc(w.anchor(stores, w.isAvoided), isShunned)
}

// hedgeToStandby watches a write's first attempt for up to some time, and adds one to the standby if a store is late.
// It returns how much of that time is left for the latest attempt.
func (w *hedgedWrite) hedgeToStandby(ctx context.Context, limit time.Duration, over func(error)) (left time.Duration) {
	c, first := w.client, w.attempts[0]
	if !w.standby.isReady() {
		return limit
	}
	for {
		now := c.rt.Elapsed()
		seen, known := first.lagAt(now)
		wait := c.laggards.patience(seen.quickest)
		if known {
			wait -= now - seen.from
		} else {
			wait += c.laggards.usual.Value()
		}
		if left = max(first.began+limit-now, 0); wait >= left {
			return left
		}
		if wait > 0 && (c.rt.Wait(ctx, first.over, wait) || ctx.Err() != nil) {
			return left
		} else if wait > 0 {
			continue
		}
		if waiting, _ := first.state(); len(waiting) == 0 {
			return left
		}
		if w.early = w.takeStandby(seen.stores...); w.early == nil {
			return left
		}
		w.add(w.early, over)
		return limit
	}
}

package repair

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	checkPause = 500 * time.Millisecond
	// Scans are repeated this often, or up to ten times less often if they are
	// slow. No more: a scan also seems slow when its node was paused.
	troubledScanPause = 3 * time.Second
	quietScanPause    = 30 * time.Second
	// handover is how long a former leader's scan stands in for its successor's.
	handover = 5 * time.Second
	// repairsPerCheck bounds the repairs between two looks at the roster and the suspects.
	repairsPerCheck = 1024
)

// watch is what a node remembers about one shard between checks. Losing it only costs time.
type watch struct {
	*Repairer
	shard uint32

	lastLed, nextSuspects time.Duration
	suspects              suspectQueue

	scannedAt          topology
	scanTook, nextScan time.Duration
	// waiting is what the last scan found to repair, and has not been tried yet.
	waiting     waitingList
	repairedAny bool
	moves       mover
	rackCounts  rackCounts
	// unanchored counts the slabs that rest on marked folders.
	unanchored rackCounts
	// These count the slabs that would be lost with one zone, and those that wait for one.
	zoneBound, awaiting rackCounts
	zones               zoneCheck
}

func (r *Repairer) watchShards(ctx context.Context) {
	watches := make([]watch, r.Meta.Shards())
	for i := range watches {
		watches[i] = watch{Repairer: r, shard: uint32(i + 1), rackCounts: rackCounts{}, unanchored: rackCounts{}, zoneBound: rackCounts{}, awaiting: rackCounts{}}
	}
	task.Poll(ctx, r.Runtime, checkPause, len(watches), func(i int) func() {
		if !watches[i].due() {
			return nil
		}
		return func() { watches[i].check(ctx) }
	})
}

// due reports whether a check would have anything to do. It waits for nothing.
func (w *watch) due() bool {
	stores, now := w.observeStores(), w.Runtime.Elapsed()
	if _, leading := w.local.Leading(w.shard); !leading {
		w.nextScan, w.waiting, w.moves.plan, w.suspects = 0, nil, nil, suspectQueue{}
		if now-w.lastLed > handover {
			w.setHealth(w.shard, Health{})
			clear(w.rackCounts)
			clear(w.unanchored)
			clear(w.zoneBound)
			clear(w.awaiting)
			w.zones = zoneCheck{}
		}
		return false
	}
	w.lastLed = now
	return w.suspectsDue(now) || stores != w.scannedAt || now >= w.nextScan || len(w.waiting) > 0 || w.moves.plan != nil
}

func (w *watch) suspectsDue(now time.Duration) bool {
	return now >= max(w.nextSuspects, w.suspects.pausedUntil)
}

func (w *watch) check(ctx context.Context) {
	now, began := w.observeStores(), w.Runtime.Elapsed()
	if w.suspectsDue(began) {
		w.nextSuspects = began + troubledScanPause
		if (w.suspects.unrepaired() > 0 || w.hasSuspects(w.shard)) && w.examineSuspects(ctx, w.shard, &w.suspects) {
			w.nextScan = 0
		}
		now = w.observeStores() // But not the time: suspects must not use up the pause in which moves are made.
	}
	switch {
	case now != w.scannedAt || began >= w.nextScan:
		if err := w.scanAnew(ctx, now); err != nil {
			w.logger.Debug("the survey failed", "shard", w.shard, "cause", err)
		} else if len(w.waiting) > 0 {
			w.repairNext(ctx)
		}
	case len(w.waiting) > 0:
		w.repairNext(ctx)
	case w.moveNext(ctx):
		w.nextScan = 0
	case w.moves.plan == nil && w.Health(w.shard).ZoneBound > 0: // They were open, or their moves have failed.
		w.nextScan = min(w.nextScan, w.after(troubledScanPause, 10))
	}
}

func (w *watch) scanAnew(ctx context.Context, now topology) error {
	began := w.Runtime.Elapsed()
	if w.zones.follow(w.Meta.Roster()) {
		w.moves.rackScannedTo, w.moves.plan = 0, nil
	}
	found, err := w.scan(ctx, w.shard, w.moves.rackScannedTo)
	if err != nil {
		return err
	}
	sum := func(counts rackCounts, count int64) int64 {
		return counts.record(w.moves.rackScannedTo, found.plan.rackScannedTo, count)
	}
	if !found.plan.zoneAway {
		clear(w.awaiting)
	}
	unanchored, awaiting := sum(w.unanchored, found.unanchored), sum(w.awaiting, found.awaiting)
	w.zones.done = w.zones.done || found.plan.rackScannedTo == 0
	w.setHealth(w.shard, Health{
		Epoch: now.epoch, UnderReplicated: max(found.underReplicated, unanchored, awaiting, w.suspects.unrepaired()), Unreadable: max(found.unreadable, w.suspects.unreadable()),
		RackBound: sum(w.rackCounts, found.rackBound), ZoneBound: sum(w.zoneBound, found.zoneBound), ZonesUnchecked: w.zones.pending(),
		TooWide: found.restripes.count, Unfit: found.restripes.unfit,
		Remainders: found.plan.remainders, RebalancedRound: w.Health(w.shard).RebalancedRound, recounts: now.recounts,
	})
	now.round = found.plan.roster.Rebalance.GetRound()
	if now != w.scannedAt {
		w.suspects.pausedUntil = 0 // The store that they wait for may be back.
	}
	w.scannedAt, w.scanTook = now, w.Runtime.Elapsed()-began
	w.waiting, w.repairedAny, w.moves.plan = found.waiting, false, found.plan
	if len(w.waiting) == 0 && (w.Health(w.shard).UnderReplicated > 0 || found.plan.awaitsSlabs() || w.zones.pending()) {
		w.postpone(troubledScanPause, 10)
	} else {
		w.postpone(quietScanPause, 100)
	}
	return nil
}

// postpone puts off the next scan by a pause, or by so many times what the last one took.
func (w *watch) postpone(pause, scans time.Duration) { w.nextScan = w.after(pause, scans) }

func (w *watch) after(pause, scans time.Duration) time.Duration {
	return w.Runtime.Elapsed() + min(max(pause, scans*w.scanTook), 10*pause)
}

// repairNext repairs the slabs at the head of the waiting list.
func (w *watch) repairNext(ctx context.Context) {
	lostBefore := w.scannedAt.lostStores
	ctx, end := w.untilUrgent(ctx, func(now topology) bool { return now.lostStores > lostBefore })
	defer end()
	// A store that has come back empty may have left other slabs with a single copy, and only a scan puts those first.
	began := w.Runtime.Elapsed()
	outdated := func() bool { return w.Runtime.Elapsed()-began >= stuckAfter && w.observeStores() != w.scannedAt }
	repaired := w.repairAll(ctx, w.waiting.take(repairsPerCheck), outdated)
	w.repairedAny = w.repairedAny || repaired > 0
	switch health := w.Health(w.shard); {
	case len(w.waiting) > 0:
		health.UnderReplicated -= repaired
		w.setHealth(w.shard, health)
	case w.repairedAny:
		w.nextScan = 0
	default:
		// Moves are made between scans, so repairs that failed must not use up the pause.
		w.postpone(troubledScanPause, 10)
	}
}

// moveNext reports whether the moves have just ended, and are worth a new scan. A slow one gives way to any store that comes or goes.
func (w *watch) moveNext(ctx context.Context) bool {
	before := w.scannedAt
	ctx, end := w.untilUrgent(ctx, func(now topology) bool { return now.epoch != before.epoch || now.lostStores > before.lostStores })
	defer end()
	return w.moves.advance(ctx, w.Repairer, w.shard)
}

// Package repair keeps every slab at three good copies. The leader of a slab's
// home shard surveys the stores whenever one has come or gone, scrubs in the
// background, and replaces copies that are lost or rotten. No entry is touched:
// a slab's location stands in its record alone.
package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/census"
	"fernhill.example/quarry/internal/placement"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/task"
)

const (
	// Grace is how long a store may be down before its slabs are copied elsewhere.
	Grace = time.Minute

	checkPause = 500 * time.Millisecond
	// Surveys are repeated this often, or up to ten times less often if they are
	// slow. No more: a survey also seems slow when its node was paused.
	troubledSurveyPause = 3 * time.Second
	quietSurveyPause    = 30 * time.Second
	// handover is how long a former leader's survey stands in for its successor's.
	handover = 5 * time.Second
)

// Health is what the last survey found in one shard.
type Health struct {
	// Epoch is the roster's StoresEpoch when the survey began.
	Epoch uint64
	// Endangered slabs lack a good copy, and unreadable ones have none within reach.
	Endangered, Unreadable int64
	Remainders             []Remainder
	// RebalancedRound is the last round of rebalancing of which the shard has done its part.
	RebalancedRound uint64
}

// Repairer looks after the slabs of the shards that a meta node leads.
type Repairer struct {
	census.Taker
	logger  *slog.Logger
	leading func(shard uint32) (term uint64, ok bool)
	picker  *placement.Picker
	mended  atomic.Int64

	mu        sync.Mutex
	health    map[uint32]Health
	seen      *roster.Roster
	epoch     uint64
	downSince map[string]time.Duration
}

// New returns a Repairer. Leading reports whether this node leads a shard.
func New(taker census.Taker, leading func(shard uint32) (term uint64, ok bool), logger *slog.Logger) *Repairer {
	return &Repairer{
		Taker: taker, logger: logger, leading: leading,
		picker: placement.NewPicker(taker.Runtime, taker.Meta.Roster), health: map[uint32]Health{},
	}
}

// Health returns what is known about a shard that this node leads, or has just led.
func (r *Repairer) Health(shard uint32) Health {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.health[shard]
}

// Mended returns how many slabs this node has mended since it started.
func (r *Repairer) Mended() int64 { return r.mended.Load() }

func (r *Repairer) setHealth(shard uint32, health Health) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.health[shard] = health
}

// Run works until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	task.All(r.Runtime, func() { r.keepBars(ctx) }, func() {
		_ = r.Meta.EachShard(func(shard uint32) error {
			task.All(r.Runtime, func() { r.watch(ctx, shard) }, func() { r.scrub(ctx, shard) })
			return nil
		})
	})
}

func (r *Repairer) watch(ctx context.Context, shard uint32) {
	var nextSurvey, nextSuspects, lastLed time.Duration
	var suspects suspectQueue
	var moves mover
	var plannedRound uint64
	task.Every(ctx, r.Runtime, checkPause, func() {
		epoch, began := r.observeStores(), r.Runtime.Elapsed()
		if _, leading := r.leading(shard); !leading {
			if nextSurvey, moves.plan = 0, nil; began-lastLed > handover {
				r.setHealth(shard, Health{})
			}
			return
		}
		lastLed = began
		if began >= nextSuspects {
			nextSuspects = began + troubledSurveyPause
			if r.examineSuspects(ctx, shard, &suspects) {
				nextSurvey = 0
			}
		}
		if r.Health(shard).Epoch == epoch && began < nextSurvey && r.Meta.Roster().Rebalance.GetRound() == plannedRound {
			if moves.advance(ctx, r, shard) {
				nextSurvey = 0
			}
			return
		}
		found, err := r.survey(ctx, shard)
		if err != nil {
			r.logger.Debug("the survey failed", "shard", shard, "cause", err)
			return
		}
		found.Epoch, found.Endangered = epoch, max(found.Endangered, suspects.unmended)
		found.Remainders, found.RebalancedRound = found.plan.remainders, r.Health(shard).RebalancedRound
		r.setHealth(shard, found.Health)
		moves.plan, plannedRound = found.plan, found.plan.roster.Rebalance.GetRound()
		took := r.Runtime.Elapsed() - began
		switch {
		case r.mendAll(ctx, found.patients) > 0:
			nextSurvey = 0
		case found.Endangered > 0 || found.plan.awaitsSlabs():
			// Moves are made between surveys, so repairs that failed must not use up the pause.
			nextSurvey = r.Runtime.Elapsed() + min(max(troubledSurveyPause, 10*took), 10*troubledSurveyPause)
		default:
			nextSurvey = began + min(max(quietSurveyPause, 100*took), 10*quietSurveyPause)
		}
	})
}

// observeStores notes since when each store has been down, and returns their epoch.
func (r *Repairer) observeStores() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if current := r.Meta.Roster(); current != r.seen {
		downSince := map[string]time.Duration{}
		for _, node := range current.Nodes {
			if since, known := r.downSince[node.Name]; node.Down && known {
				downSince[node.Name] = since
			} else if node.Down {
				downSince[node.Name] = r.Runtime.Elapsed()
			}
		}
		r.seen, r.epoch, r.downSince = current, current.StoresEpoch(), downSince
	}
	return r.epoch
}

// lost reports whether a store's copies are no longer worth waiting for.
func (r *Repairer) lost(store string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	since, down := r.downSince[store]
	node := r.seen.Node(store)
	return down && (r.Runtime.Elapsed()-since >= Grace || node.Draining()) || node.GetDisk() == roster.Disk_DISK_FAILED
}

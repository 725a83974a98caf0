package repair

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	// moveBytesPerSecond is what one draining store gives, or one store that lacks
	// its share takes, over all shards. It leaves most of a disk to users and repair.
	moveBytesPerSecond = 64 << 20
	// leastMoveBytes is what a tiny slab counts for: its move costs two commits.
	leastMoveBytes = 256 << 10
)

// mover carries out one shard's plan, a little at each check, so that a repair
// never waits for more than a few moves.
type mover struct {
	plan    *movePlan
	movedAt time.Duration
	// creditBytes is what the throttle allows to be moved.
	creditBytes float64
	succeeded   bool
	// rackScannedTo is that of the last plan that was carried out whole.
	rackScannedTo uint64
}

// advance reports whether the plan has just ended, and is worth a new scan.
func (m *mover) advance(ctx context.Context, r *Repairer, shard uint32) bool {
	if m.plan == nil {
		return false
	}
	p, now := m.plan, r.Runtime.Elapsed()
	perSecond := float64(moveBytesPerSecond*p.streams()) / float64(r.Meta.Shards())
	m.creditBytes = min(m.creditBytes+perSecond*(now-m.movedAt).Seconds(), perSecond*checkPause.Seconds())
	m.movedAt = now
	var batch []move
	for ; len(p.moves) > 0 && m.creditBytes > 0; p.moves = p.moves[1:] {
		batch = append(batch, p.moves[0])
		m.creditBytes -= float64(max(p.moves[0].slab.Length, leastMoveBytes))
	}
	moved := make([]bool, len(batch))
	task.Each(r.Runtime, len(batch), r.atOnce(), func(i int) { moved[i] = r.move(ctx, shard, batch[i]) })
	if m.succeeded = m.succeeded || slices.Contains(moved, true); len(p.moves) > 0 {
		return false
	}
	if health := r.Health(shard); !p.cutShort || !m.succeeded {
		health.RebalancedRound, m.rackScannedTo = p.roster.Rebalance.GetRound(), p.rackScannedTo
		r.setHealth(shard, health)
	}
	succeeded := m.succeeded
	m.plan, m.succeeded = nil, false
	return succeeded
}

// streams is how many stores' worth of copying may go on: that of the narrower
// side, the stores that give or those that take.
func (p *movePlan) streams() int {
	gives, takes := map[string]bool{}, map[string]bool{}
	for _, m := range p.moves {
		gives[m.from.Store], takes[m.to] = true, true
	}
	return max(1, min(len(gives), len(takes)))
}

func (r *Repairer) move(ctx context.Context, shard uint32, m move) bool {
	if _, leading := r.local.Leading(shard); !leading || !r.picker.Responsive(m.to) || !r.inStanding(m.to) {
		return false
	}
	if _, err := r.replace(ctx, m.slab, m.from, m.to); err != nil {
		r.logger.Warn("a copy could not be moved", "slab", m.slab.Id, "store", m.from.Store, "to", m.to, "cause", err)
		return false
	}
	r.logger.Debug("moved a copy", "slab", m.slab.Id, "store", m.from.Store, "to", m.to)
	return true
}

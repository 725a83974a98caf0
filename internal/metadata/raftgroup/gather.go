package raftgroup

import (
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/health"
)

// The members of a group may disagree about its load. If each leader went by its own view, they would hand the lead to and fro.
// So their answers carry their views, and a group gathers while any member is busy and none is crowded, whoever leads it.

// firstCrowdedFor is how long the groups stay spread the first time that one leader could not keep up.
const firstCrowdedFor = 30 * time.Second

// gathering is a host's own view of whether its groups should have one leader.
type gathering struct {
	// crowded is the cooldown, as of the last tick.
	busy, crowded atomic.Bool
	cooldown      health.Cooldown
	// Until relievedAtTick, its measures may still be those of a crowded leader, as its groups take a while to leave.
	relievedAtTick atomic.Int64
}

// SetBusy says whether the groups would gain by having one leader.
func (h *Host) SetBusy(busy bool) { h.gathering.busy.Store(busy) }

// gathers returns GroupStatus.Gathers.
func (g *group) gathers() bool {
	if g.lead == nil {
		return false
	}
	busy, crowded := g.host.gathering.busy.Load(), g.host.gathering.crowded.Load()
	for _, node := range g.known.members.voters {
		if _, answering := g.lead.answering(node); answering {
			busy, crowded = busy || g.lead.followers[node].busy, crowded || g.lead.followers[node].crowded
		}
	}
	return busy && !crowded
}

// Crowd says that this node cannot keep up as the one leader. The groups are then spread, for longer each time.
func (h *Host) Crowd() {
	g := &h.gathering
	if lasts := g.cooldown.Begin(h.rt.Elapsed()); lasts > 0 {
		h.config.Logger.Info("one leader cannot keep up, so the shards are spread", "for", lasts)
	}
	g.crowded.Store(true)
	g.relievedAtTick.Store(h.ticks.Load() + int64(stallWindow/tickInterval))
}

func (h *Host) awaitsRelief() bool { return h.ticks.Load() < h.gathering.relievedAtTick.Load() }

// blameTheLoad is for a sole leader that stutters as its predecessor did. More likely than two sick machines is
// one load that is too much for either. If it goes on stuttering with its own share of the groups, it is demoted then.
func (h *Host) blameTheLoad() {
	h.Crowd()
	h.stalls.forget()
}

func (l *leadership) hasSlowVoter() bool {
	return slices.ContainsFunc(l.known.members.voters, func(node uint64) bool {
		_, answering := l.answering(node)
		return node != l.self && answering && l.followers[node].slow
	})
}

// rotation turns the order in which a group prefers its voters as successors. Those of a busy host all prefer the same.
func (g *group) rotation() int {
	if g.host.gathering.busy.Load() && !g.host.gathering.crowded.Load() {
		return 0
	}
	return int(g.id)
}

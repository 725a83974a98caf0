package raftgroup

import (
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/health"
)

const (
	// firstCrowdedFor is how long the groups stay spread the first time that one leader could not keep up.
	firstCrowdedFor = 30 * time.Second
	// crowdedTicks is how long a peer counts as crowded after it has said so. It says so only to leaders, and this node may lead nothing for a moment.
	crowdedTicks = 3 * electionTicks
)

// gathering says whether a host's groups are to have one leader.
type gathering struct {
	// crowded is the cooldown, as of the last tick.
	wanted, crowded atomic.Bool
	cooldown        health.Cooldown
	// peerCrowdedUntil is a tick.
	peerCrowdedUntil atomic.Int64
}

// Gather is told whether the groups would gain by having one leader. It reports whether they are to, which is unless a member is crowded.
// While that holds, the groups of a leader that fails or hands over all prefer the same successor. Otherwise they are shared out.
func (h *Host) Gather(gains bool) bool {
	g := &h.gathering
	g.wanted.Store(gains && !g.crowded.Load() && h.tellsLoad.Load() && h.ticks.Load() >= g.peerCrowdedUntil.Load())
	return g.wanted.Load()
}

// Crowd says that this node cannot keep up as the one leader. The groups are then spread, for longer each time.
func (h *Host) Crowd() {
	g := &h.gathering
	if lasts := g.cooldown.Begin(h.rt.Elapsed()); lasts > 0 {
		h.config.Logger.Info("one leader cannot keep up, so the shards are spread", "for", lasts)
	}
	g.crowded.Store(true)
	g.wanted.Store(false)
}

func (h *Host) hearCrowded() { h.gathering.peerCrowdedUntil.Store(h.ticks.Load() + crowdedTicks) }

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

// rotation turns the order in which a group prefers its voters as successors.
func (g *group) rotation() int {
	if g.host.gathering.wanted.Load() {
		return 0
	}
	return int(g.id)
}

package raftgroup

import (
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/metadata/witness"
)

// A leader that is cut off from the stores can answer nothing, though its followers still hear it. If its panel keeps it
// waiting, it probes that with a question that needs no disk. If the probe waits too, it tells its peers, which probe as well.
const (
	probePanelAfter = 150 * time.Millisecond
	// A probe's answer holds for probeLife. Half of that lies between two probes.
	probeLife = time.Second
	// A probe that has waited for cutOffAfter shows that the host is cut off.
	cutOffAfter = time.Second / 2
)

// PanelLink is a host's way to the stores that witness its groups. Its methods neither block nor call the host.
type PanelLink interface {
	// LongestWait is for how long the oldest change or read has waited for them.
	LongestWait() time.Duration
	// Probe has done called with whether a quorum has answered, within some seconds.
	Probe(group uint32, quorum witness.Quorum, done func(reached bool))
	// GiveUp ends all that waits for a group's panel, with an unknown outcome.
	GiveUp(group uint32)
}

// reach is what a host's probes have found.
type reach struct {
	peerDoubts atomic.Bool

	mu                    sync.Mutex
	asking                bool
	askedAt, reachedUntil time.Duration
}

// unanswered returns for how long a probe has been waiting.
func (r *reach) unanswered(now time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.asking {
		return 0
	}
	return now - r.askedAt
}

func (r *reach) hasReached(now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now < r.reachedUntil && (!r.asking || now-r.askedAt < probePanelAfter)
}

// begin reports whether a probe is due.
func (r *reach) begin(now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asking || now-r.askedAt < probeLife/2 {
		return false
	}
	r.asking, r.askedAt = true, now
	return true
}

func (r *reach) end(reached bool, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asking, r.reachedUntil = false, 0; reached {
		r.reachedUntil = now + probeLife
	}
}

// probePanel asks that of the host's last group, as all shards of a cell have the same.
func (h *Host) probePanel(leads bool, now time.Duration) {
	link, groups := h.config.Panels, h.allGroups()
	if link == nil || len(groups) == 0 || !h.reach.peerDoubts.Swap(false) && (!leads || link.LongestWait() < probePanelAfter) {
		return
	}
	group := groups[len(groups)-1].id
	if quorum := h.Quorum(group); len(quorum) > 0 && h.reach.begin(now) {
		link.Probe(group, quorum, func(reached bool) { h.reach.end(reached, h.rt.Elapsed()) })
	}
}

package raftgroup

import "time"

// A leader whose disk is slower than its followers' (quickdisk.go), or whose machine stutters (stutter.go), begins
// a cooldown: it counts as slow, and hands its groups over. That is how any minority of a group's voters is
// demoted. If a further one seems slow, the cause is likely the load, which would follow the lead from node to node.

const (
	firstCooldown = time.Minute
	// A leader must stand out for standOutTicks. If the cause is one that all share, its followers have told of it by then.
	standOutTicks = 5
	// Below judgedWrites group commits a second, their times say too little for a cooldown. The lead still goes to a quicker disk.
	judgedWrites = 10
)

// CoolsDown reports whether the host has been found to be a slow leader, and leaves the leading to others.
func (h *Host) CoolsDown() bool { return h.coolsDown.Load() }

// judgeOwnPace reports whether a leader should hand over, and begins the host's cooldown if one is due.
func (g *group) judgeOwnPace() (handsOver bool) {
	h, l := g.host, g.lead
	slowerDisk, stutters := g.hasSlowerDisk() && !h.awaitsRelief(), g.stutters()
	if slowerDisk && h.LacksCPU() { // Its writes wait for threads. So might those of any successor, which would hand the lead back.
		slowerDisk, stutters = false, true
	}
	if !slowerDisk && !stutters {
		l.soundTick = g.ticks
	}
	if g.ticks-l.soundTick < standOutTicks {
		return h.CoolsDown()
	}
	if stutters && g.gathers() && l.hasSlowVoter() {
		h.blameTheLoad()
	} else if (stutters || h.stalls.lastWrites.Load() >= judgedWrites) && l.othersCanLead() {
		if lasts := h.cooldown.Begin(h.rt.Elapsed()); lasts > 0 {
			h.coolsDown.Store(true)
			h.config.Logger.Warn("this node is slower than its followers, so they will lead", "disk", slowerDisk, "stutters", stutters, "for", lasts)
		}
	}
	return slowerDisk || h.CoolsDown()
}

// othersCanLead reports whether the slow voters would be a minority, with the leader among them.
func (l *leadership) othersCanLead() bool {
	return isMajority(l.known.members.voters, func(node uint64) bool {
		_, answering := l.answering(node)
		return node != l.self && (!answering || !l.followers[node].slow)
	})
}

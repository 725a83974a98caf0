package raftgroup

import (
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/budget"
)

// A follower that is sent a snapshot needs all entries that come after it. Those pile up while the snapshot
// travels and is installed, and if the leader dropped them it would send another snapshot, without end.
// So it keeps them until the follower has caught up, as far as the host's Config.CatchUpBytes allow.

// retainWhileSending multiplies the log that is kept until a follower has taken the first page of its snapshot.
const retainWhileSending = 16

// absentTicks is how long Config.RetainForAbsent waits for a follower. That is time to restart a machine.
const absentTicks = int(90 * time.Second / tickInterval)

// catchUp is how a follower is getting on after a snapshot. It is zero once the follower has caught up.
type catchUp struct {
	snapshotIndex uint64
	// outrun is set if the log that it needed was too large to keep.
	outrun bool
}

func (h *Host) keepLogFor(to uint64, page *Page, snapshotIndex uint64) {
	g := h.group(page.Group)
	g.do(func() {
		if g.leadsIn(page.Term) && g.lead.followers[to] != nil {
			g.lead.followers[to].snapshotIndex = snapshotIndex
		}
	})
}

// A host keeps about as much as retainingGroups would, however many groups it has. Each gets a part by its traffic, so that
// all reach back about equally far, and at least one leastRetained-th of its own bound.
const retainingGroups, leastRetained = 16, 8

// usualRetention returns what a group keeps whose log has so many of the bytes of all logs.
func usualRetention(most, own, all int64) int64 {
	return min(max(int64(float64(retainingGroups*most)*float64(own)/float64(max(all, 1))), most/leastRetained), most)
}

// spareLog is what a host's groups may yet keep beyond their usual log, at one checkpoint.
type spareLog struct{ forAbsent, forCatchUp int64 }

func (h *Host) spareLog() *spareLog {
	return &spareLog{forAbsent: h.config.Memory.Of(budget.AbsentLog), forCatchUp: h.config.CatchUpBytes}
}

// retainBytes returns how much of the flushed log to keep, and takes what is beyond the usual out of spare.
func (g *group) retainBytes(usual int64, spare *spareLog) int64 {
	own := g.host.config.Memory.Scale(budget.KeptLog, usual)
	retain := min(max(g.wantedByAbsent(usual), own), own+spare.forAbsent)
	if spare.forAbsent -= max(min(retain, g.log.bytesBetween(0, g.flushed))-own, 0); g.lead == nil {
		return retain
	}
	var spent int64
	for _, f := range g.lead.followers {
		if f.snapshotIndex == 0 || g.ticks-f.heardTick > abandonTicks {
			continue
		}
		if needed := g.log.bytesBetween(max(f.snapshotIndex, f.appended), g.flushed) - retain; needed > spare.forCatchUp {
			f.catchUp = catchUp{outrun: true}
		} else {
			f.outrun = f.outrun && f.appended < f.snapshotIndex // Past a snapshot, with its log kept, it is on its way.
			spent = max(spent, needed)
		}
	}
	spare.forCatchUp -= spent
	return retain + spent
}

// wantedByAbsent is the log to keep for the followers that lag, are down, or are about to take the first page of a snapshot.
func (g *group) wantedByAbsent(usual int64) (wanted int64) {
	if g.isSending() {
		wanted = g.host.config.RetainBytes * retainWhileSending
	}
	if g.lead == nil {
		return wanted
	}
	for _, f := range g.lead.followers {
		if g.ticks-max(f.heardTick, g.lead.sinceTick) < absentTicks {
			wanted = max(wanted, min(g.log.bytesBetween(f.appended, g.flushed), usual*g.host.config.RetainForAbsent))
		}
	}
	return wanted
}

// isSending leaves out the snapshots that wait for their turn. Those are not taken yet, and all groups may have one.
func (g *group) isSending() bool {
	return slices.Contains(slices.Collect(maps.Values(g.sendingTo)), true)
}

// outrun returns GroupStatus.Outrun.
func (g *group) outrun() (nodes []uint64) {
	for _, node := range g.known.members.all() {
		if g.lead != nil && g.lead.followers[node].outrun {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

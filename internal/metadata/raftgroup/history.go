package raftgroup

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
)

// historyKey lies among the machine's keys, so that snapshots carry it.
var historyKey = []byte{0}

// readHistory returns nil before the group's first timeline.
func readHistory(keys kv.Reader) (history *timeline.History) {
	keys.Get(historyKey, func(value []byte) {
		history = &timeline.History{}
		if err := history.UnmarshalVT(value); err != nil {
			panic(fmt.Errorf("the store holds a damaged history: %w", err))
		}
	})
	return history
}

// proposeTimeline begins a timeline, which is also a recovery if the operator has accepted a loss.
func (g *group) proposeTimeline() {
	recoveries := g.acceptedRecoveries()
	if recoveries > 0 && g.accepted.command != nil && g.node.Propose(encodePayload(commandKind, 0, g.accepted.command)) != nil {
		return
	}
	now, _ := g.host.clocks.tell(g.id, g.known.members.voters)
	command := binary.LittleEndian.AppendUint32(nil, recoveries)
	command = binary.LittleEndian.AppendUint64(command, uint64(cmp.Or(now, g.host.rt.Now().UnixNano())))
	command = binary.LittleEndian.AppendUint64(command, g.accepted.floor)
	if panel := g.panelForTimeline(); panel != nil { // In one entry, so that neither can be committed alone.
		command = append(command, rpc.Marshal(panel)...)
	}
	// A new leader has room for it. One that is overloaded leaves the operator to ask again.
	_ = g.node.Propose(encodePayload(timelineKind, g.host.rt.Random()|1, command))
}

// beginTimeline applies that proposal. Even if nobody has objected, the log may have lost its end.
func (a *applier) beginTimeline(keys kv.Writer, index, term, id uint64, command []byte) {
	before, recoveries, now := a.history, binary.LittleEndian.Uint32(command), int64(binary.LittleEndian.Uint64(command[4:]))
	a.history = before.Begin(id, index, recoveries)
	a.history.Timelines[len(a.history.Timelines)-1].Term = term
	if before != nil {
		a.history.Floor = before.NextFloor(id, recoveries, binary.LittleEndian.Uint64(command[12:]), now)
	}
	keys.Set(historyKey, rpc.Marshal(a.history))
	if a.history.Recoveries > before.GetRecoveries() {
		a.group.logger.Warn("going on from these disks, as the operator has accepted the loss of anything later")
		a.machine.Recover(keys, a.history.Floor)
	} else if before != nil {
		a.machine.Resume(keys, a.history.Floor)
	}
}

// NewLead is notified when this node has begun to lead a group, or a timeline in it.
func (h *Host) NewLead() task.Signal { return h.newLead }

// Timeline returns the id of the timeline that this node's replica is in, or zero.
func (h *Host) Timeline(group uint32) (id uint64) {
	g := h.group(group)
	g.do(func() { id = g.history.Current() })
	return id
}

// LatestPoints returns how far the groups that this node leads have come.
func (h *Host) LatestPoints() (points []*timeline.Point) {
	for _, g := range h.allGroups() {
		g.do(func() {
			if g.established() && g.history != nil {
				points = append(points, g.point(g.applied.Index, g.applied.Term))
			}
		})
	}
	return points
}

// AppliedPoint returns how far this node's replica has come, whether or not it leads. It returns nil before the group's first timeline.
func (h *Host) AppliedPoint(group uint32) (p *timeline.Point) {
	g := h.group(group)
	g.do(func() {
		if g.history != nil {
			p = g.point(g.applied.Index, g.applied.Term)
		}
	})
	return p
}

// PointOf describes the last entry in a view. It returns nil before the group's first timeline.
func (h *Host) PointOf(group uint32, view *View) *timeline.Point {
	history := readHistory(view)
	if history == nil {
		return nil
	}
	g, p := h.group(group), history.Point(group, view.Index, view.Term)
	g.do(func() { p.Stamp = g.stampAt(p.Index) })
	return p
}

// Contains reports whether a group has passed through a point. It asks a quorum first,
// because a leader that has been replaced lacks later points without being outdated.
func (h *Host) Contains(ctx context.Context, p *timeline.Point) (bool, error) {
	g, recovering, forked := h.group(p.Group), false, false
	if g.do(func() { recovering = g.acceptedRecoveries() > 0 }); recovering {
		return false, &NotLeaderError{} // It is about to contain every point.
	}
	view, err := h.Read(ctx, p.Group)
	if err != nil {
		return false, err
	}
	defer view.Close()
	g.do(func() { forked = g.contradicts(p) })
	return readHistory(view).Contains(p, view.Index) && !forked, nil
}

// Holds reports whether this node's replica has a point's entry. It asks nobody.
func (h *Host) Holds(p *timeline.Point) (held bool) {
	g := h.group(p.Group)
	g.look(func() { held = g.holds(p) })
	return held
}

// HasEntry is Holds with a proof: the replica still knows that entry's stamp, and has applied it.
func (h *Host) HasEntry(p *timeline.Point) (has bool) {
	g := h.group(p.GetGroup())
	g.look(func() {
		has = p.GetStamp() != 0 && p.Index <= g.applied.Index && g.stampAt(p.Index) == p.Stamp && g.holds(p)
	})
	return has
}

// StillHas reports whether an entry that this node's replica once had is surely in its log or state. Holds goes by
// the timeline once a snapshot has replaced the log, and so takes any entry in that place for this one.
func (h *Host) StillHas(p *timeline.Point) (has bool) {
	g := h.group(p.Group)
	g.look(func() {
		term, stamp, found := g.entryAt(p.Index)
		has = g.holds(p) && (found && term == p.Term && (p.Stamp == 0 || stamp == p.Stamp) || !found && g.leadsIn(p.Term))
	})
	return has
}

// LeadsIn reports whether this node still leads a group in a term. Its log has then only grown by its own entries.
func (h *Host) LeadsIn(group uint32, term uint64) (leads bool) {
	g := h.group(group)
	g.look(func() { leads = g.leadsIn(term) })
	return leads
}

// point describes an entry that has been applied.
func (g *group) point(index, term uint64) *timeline.Point {
	p := g.history.Point(g.id, index, term)
	p.Stamp = g.stampAt(index)
	return p
}

// contradicts reports whether the log has another entry in a point's place. Replicas that
// resume from snapshots of their memory stay in their timeline, and perhaps in their term.
func (g *group) contradicts(p *timeline.Point) bool {
	if p.Recoveries < g.history.GetRecoveries() {
		return false
	}
	term, stamp, found := g.entryAt(p.Index)
	if !found && !g.logIsReplaced() { // The log still has the term of its base.
		term, found = g.log.termAt(p.Index)
		stamp = p.Stamp
	}
	differs := found && (term != p.Term || p.Stamp != 0 && stamp != p.Stamp)
	if differs && p.Index <= g.applied.Index && g.history.Contains(p, g.applied.Index) {
		g.host.refuted.add(p)
	}
	return differs || g.host.refuted.has(p)
}

// logIsReplaced is true from a snapshot's installation until the log's record of it is written.
// The log then does not lead up to what has been applied, and may have entries that were never committed.
func (g *group) logIsReplaced() bool {
	term, _ := g.log.termAt(g.applied.Index)
	return g.applied.Index >= g.log.baseIndex && term != g.applied.Term
}

// stampAt returns the number in an entry's payload, or zero if that is no longer known.
func (g *group) stampAt(index uint64) uint64 {
	_, stamp, _ := g.entryAt(index)
	return stamp
}

package raftgroup

import (
	"cmp"
	"fmt"

	"fernhill.example/quarry/internal/base/timeline"
)

// A recovery forks a group's log. The history that it gives up may live on, on a disk that turns up later, and has
// the same indexes and the same or higher terms. Raft cannot tell the two apart. So each message names its sender's
// last committed recovery, and only replicas that agree on it hear each other.
//
// A replica that lacks the recovery's entry starts again as an empty one. That loses nothing: whatever it holds has either
// been given up, or lies before a committed entry. The stores must confirm the recovery first, as
// the peer that tells of it may be the one from a history that was abandoned.

// estrangement is the last message that was refused for naming another recovery.
type estrangement struct {
	peer uint64
	tick int
}

// lastRecovery returns nil if a history has had none.
func lastRecovery(history *timeline.History) *Recovery {
	if history.GetRecoveries() == 0 {
		return nil
	}
	return &Recovery{Count: history.Recoveries, Timeline: history.Recovery.GetId(), Index: history.Recovery.GetFirstIndex()}
}

func (r *Recovery) is(other *Recovery) bool {
	return r.GetCount() == other.GetCount() && r.GetTimeline() == other.GetTimeline()
}

// recovery returns the last one that the replica holds and knows to be committed.
func (g *group) recovery() *Recovery {
	if g.heardRecovery.GetCount() > g.history.GetRecoveries() {
		return g.heardRecovery
	}
	return lastRecovery(g.history)
}

// gateRecovery reports whether a peer's message may be heard. If not, the replica may have stopped.
func (g *group) gateRecovery(from uint64, theirs *Recovery) bool {
	own := g.recovery()
	later := theirs.GetCount() > own.GetCount()
	switch {
	case theirs.is(own):
	case g.known.lastIndex == 0, later && g.stampAt(theirs.Index) == theirs.Timeline:
		g.heardRecovery = theirs // An empty replica fits any history.
	default:
		g.estranged = estrangement{from, g.ticks}
		// While it writes, the entry may be on its way into the log. While it applies, it may come to a later recovery.
		if later && g.writes.idle() && g.applied.Index >= g.known.commit && g.storesFollow(theirs) {
			g.logger.Warn("this replica has missed a recovery, so it gives up what it holds, and starts again from the others", "ended", g.known.lastIndex)
			g.droppedFor, g.startsAgain = theirs, true
			g.drop()
		}
		return false
	}
	if g.estranged.peer == from {
		g.estranged = estrangement{}
	}
	return true
}

// storesFollow reports whether most of the stores that answer have seen so many recoveries. If that is not known yet, it has them asked.
func (g *group) storesFollow(r *Recovery) bool {
	t := g.host.freshWitnessReport()
	if t == nil {
		g.host.wantWitnessReport.Notify()
		return false
	}
	lead := 0
	for _, witness := range t.Witnesses {
		switch seen := witness.Seen.Of(g.id); {
		case seen == nil:
		case seen.Recoveries == r.Count && (g.history == nil || seen.Founding == g.history.Founding):
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

// startEmpty follows the drop of a replica that was given up. The write ends the old log, which a crash
// during the installation of a snapshot could otherwise join to that by its terms.
func (h *Host) startEmpty(dropped *group) {
	g := h.groupOrEmpty(dropped.id)
	g.do(func() {
		if dropped.recoveryState != Empty && h.config.Identity != nil { // The marks have kept its term and vote.
			g.unconfirmedIn = dropped.droppedFor
			if dropped.marked && dropped.droppedFor != nil {
				g.formerMark = dropped.foundMark
			}
		}
		if g.known.lastIndex == 0 {
			record := g.newRecord()
			record.Base = &Position{}
			g.writes.submit(write{group: g, record: record}, g.ticks)
		}
	})
}

// stateTowards returns what the replica counts for in a message that names a recovery.
//
// The drop for a missed recovery breaks no promise to those who have been through it. They all hold what lies
// before its entry, and the replica has acknowledged nothing from there on, unless its disk is an old copy, which
// is what Unconfirmed allows for. To any other history, and after a restart, it is as empty as a new disk.
func (g *group) stateTowards(r *Recovery) RecoveryState {
	if g.unconfirmedIn != nil && g.unconfirmedIn.is(r) {
		return max(g.recoveryState, Unconfirmed)
	}
	return g.recoveryState
}

// forgottenTowards returns where the log once ended, as far as that concerns those who have been through a recovery.
//
// A folder that was given up raises the mark if its terms are higher. But the dropped replica has promised them nothing
// that they lack, so only the mark that it found can object to them. The one on disk stays, for any other history.
func (g *group) forgottenTowards(r *Recovery) *Position {
	switch {
	case g.formerMark == nil || !g.unconfirmedIn.is(r) || !g.forgotten.After(g.formerMark):
		return g.forgotten
	case g.formerMark.After(g.log.end()):
		return g.formerMark
	default:
		return nil
	}
}

// isEstranged reports whether the replica has no leader, and hears a peer with another history.
func (g *group) isEstranged() bool {
	return g.known.leader == 0 && g.estranged.peer != 0 && g.ticks-g.estranged.tick <= silentTicks
}

func (g *group) explainEstrangement() string {
	name := func(node uint64) string { return cmp.Or(g.host.config.Name(node), fmt.Sprint("node ", node)) }
	return fmt.Sprintf("the folders of %s and %s have not been through the same recovery; if this lasts, start the one that was given up on an empty folder",
		name(g.self), name(g.estranged.peer))
}

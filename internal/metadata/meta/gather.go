package meta

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Each leader's rounds cost every replica an fsync and some packets, however little they carry. So the shards of a busy
// cell gather at one leader, and share its rounds. An idle cell has nothing to share, and keeps its leaders spread.
//
// No node decides that for the others. All replicas see the same logs grow, and each leader hands its shards to
// whichever replica leads most. A leader that cannot keep up says that it is crowded, and all shards go back to their first replicas.
// That is only for its own want of CPU, or its own link. A slow follower or witness would have more rounds to sync, and be slower still.
const (
	// A cell is busy once its logs have grown by busyEntries a second for busyChecks in a row, and for staysBusy after that.
	// A replica that was briefly cut off gets all that it missed at once, which can fall into two checks.
	busyEntries, busyChecks = 200, 3
	staysBusy               = 10 * time.Minute
	// A call is late after lateCall, or lateWrites times what the log takes for a write. A leader is
	// crowded if it is strained, and one call in crowdedOdds was late, for crowdedChecks in a row.
	lateCall, lateWrites       = 20 * time.Millisecond, 4
	crowdedOdds, crowdedChecks = 4, 3
	// It is strained if it lacks CPU, or no peer answers within longTrip.
	longTrip = lateCall / 4
)

// gathering is what a node knows of its cell's load. Only note is called concurrently.
type gathering struct {
	// calls and late count since the last check. bound is the time from which one is late.
	calls, late, bound atomic.Int64

	entries              uint64
	checkedAt, busyUntil time.Duration
	busyRow, lateRow     int
}

func (g *gathering) note(took time.Duration) {
	if g.calls.Add(1); took > time.Duration(g.bound.Load()) {
		g.late.Add(1)
	}
}

// timeOne has the first of a call's proposals tell how long it took, if a user waits for it.
func (s *Server) timeOne(proposals []proposal) {
	if len(proposals) == 0 || proposals[0].Undated {
		return
	}
	began, done := s.rt.Elapsed(), proposals[0].done
	proposals[0].done = func(response *Response) {
		s.gathering.note(s.rt.Elapsed() - began)
		done(response)
	}
}

// isBusy takes in how many entries the node's replicas have committed so far, or zero while that says nothing about the present.
func (g *gathering) isBusy(entries uint64, now time.Duration) bool {
	if g.busyRow++; g.entries == 0 || entries <= g.entries || float64(entries-g.entries) < busyEntries*(now-g.checkedAt).Seconds() {
		g.busyRow = 0
	}
	if g.entries, g.checkedAt = entries, now; g.busyRow >= busyChecks {
		g.busyUntil = now + staysBusy
	}
	return now < g.busyUntil
}

// fallsBehind judges the calls since the last check.
func (g *gathering) fallsBehind(logTime time.Duration, strained bool) bool {
	calls, late := g.calls.Swap(0), g.late.Swap(0)
	g.bound.Store(int64(max(lateCall, lateWrites*logTime)))
	if g.lateRow++; !strained || late < crowdedOdds || late*crowdedOdds < calls {
		g.lateRow = 0
	}
	return g.lateRow >= crowdedChecks
}

// checkGathering comes about once a second, and tells the host this node's view of the load.
func (s *Server) checkGathering(statuses []raftgroup.GroupStatus) {
	g, now := &s.gathering, s.rt.Elapsed()
	var entries uint64
	var leads int
	for _, status := range statuses {
		if entries += status.Committed; status.Leader == s.id {
			leads++
		}
	}
	if s.host.IsSlow() { // It may be catching up.
		entries = 0
	}
	busy := g.isBusy(entries, now)
	strained := s.host.LacksCPU() || s.host.QuickestTrip() > longTrip
	// Its own view of the load may be missing, as a node that falls behind has none.
	gathers := slices.ContainsFunc(statuses, func(status raftgroup.GroupStatus) bool { return status.Gathers })
	if g.fallsBehind(s.host.LogTime(), strained) && gathers && 2*leads > len(statuses) {
		s.host.Crowd()
	}
	s.host.SetBusy(busy && s.fillsItsCell(statuses))
}

// fillsItsCell reports whether each shard is on most nodes of its cell. Otherwise no few nodes could lead them all.
func (s *Server) fillsItsCell(statuses []raftgroup.GroupStatus) bool {
	current := s.client.Roster()
	return !slices.ContainsFunc(statuses, func(status raftgroup.GroupStatus) bool {
		return status.Group != roster.RootGroup && int(status.Group) < len(current.Groups) &&
			len(cellmates(current, status.Group)) >= 2*len(current.Groups[status.Group].Replicas)
	})
}

// commonLeader returns the one of some replicas that leads most shards.
func commonLeader(fit []uint64, leads map[uint64]int) uint64 {
	return slices.MinFunc(fit, func(a, b uint64) int { return cmp.Or(cmp.Compare(leads[b], leads[a]), cmp.Compare(a, b)) })
}

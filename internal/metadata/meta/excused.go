package meta

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A restart needs a majority of the witnesses, so stores that have died must cease to count. The root
// group's leader excuses them, but only while half of those that count keep up with its log. These
// overlap every majority, so a backup that still counts the dead ones is known to be old.
// Excused stores may return, and make a majority with any one of the others. So a start without a majority needs all of those.

// excuseAfter is far longer than a restart takes, and than repair waits for a store.
const excuseAfter = 5 * time.Minute

// rosterSpreads is far longer than the shards' leaders take to hear of a new panel.
const rosterSpreads = 10 * heartbeatPause

// fewestCounting is how many of the stores are never excused: three, unless two are half of them.
func fewestCounting(stores int) int {
	if stores == 4 {
		return 2
	}
	return config.MinStores
}

// areEnough reports whether some stores are a majority of all, or include all that are not excused.
// In a large cluster a change is told to fewer than a majority, so they must also include one of any five of the panel,
// of its former members that may still be needed, and of the first nine that serve, as some of those may have stood in.
func areEnough(vouching []string, known *roster.Roster) bool {
	stores := witnessesIn(known)
	line, vouches := lineUp(stores, known.ExcusedWitnesses), func(n *roster.Node) bool { return slices.Contains(vouching, n.Name) }
	toldFirst := slices.DeleteFunc(slices.Clone(line), func(n *roster.Node) bool { return !slices.Contains(known.ToldFirst, n.Name) })
	for _, panel := range [][]*roster.Node{panelOf(line), toldFirst, panelOf(serving(line))} {
		if missing := slices.DeleteFunc(slices.Clone(panel), vouches); len(missing) >= mostTold {
			return false
		}
	}
	counting, present := 0, 0
	for _, store := range stores {
		if !slices.Contains(known.ExcusedWitnesses, store.Name) {
			if counting++; slices.Contains(vouching, store.Name) {
				present++
			}
		}
	}
	return 2*len(vouching) > len(stores) || counting >= fewestCounting(len(stores)) && present == counting
}

// reviseWitnesses excuses the dead stores, and counts again those that have caught up.
// It does nothing without root, which is the root group's latest point if this node leads it.
func (s *Server) reviseWitnesses(ctx context.Context, all []*witness, root *timeline.Point) {
	if root == nil {
		return
	}
	current := s.applied.Load()
	var excused, dead []string
	var lastDeath time.Duration
	counting, informed := 0, 0
	for _, w := range all {
		seen, wasExcused := w.seen.Of(roster.RootGroup), slices.Contains(current.ExcusedWitnesses, w.store.Name)
		keepsUp := !w.failed && !w.store.Down && seen.GetTimeline() == root.Timeline && seen.Index >= s.changedAt[roster.RootGroup].Load()
		switch {
		case wasExcused && (!keepsUp || len(w.seen.Points) <= s.cluster.Shards):
			excused = append(excused, w.store.Name)
		case wasExcused:
		case keepsUp:
			counting, informed = counting+1, informed+1
		default:
			if counting++; s.rt.Elapsed()-w.upAt >= excuseAfter {
				dead, lastDeath = append(dead, w.store.Name), max(lastDeath, w.upAt)
			}
		}
	}
	dead = dead[:min(len(dead), max(counting-fewestCounting(len(all)), 0))]
	if len(dead) > 0 && 2*informed >= counting && s.allShardsHaveTold(panelAmong(all, slices.Concat(excused, dead)), lastDeath) {
		excused = append(excused, dead...)
	}
	toldFirst := s.toldFirst(all, current.Roster)
	if slices.Sort(excused); slices.Equal(excused, current.ExcusedWitnesses) && slices.Equal(toldFirst, current.ToldFirst) {
		return
	}
	ctx, cancel := s.rt.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	command := &roster.ExcuseWitnesses{Stores: excused, ToldFirst: toldFirst, Version: current.Version}
	_, _ = s.host.Propose(ctx, roster.RootGroup, rpc.Marshal(&roster.Command{Kind: &roster.Command_ExcuseWitnesses{ExcuseWitnesses: command}})) // The next round tries again.
}

// toldFirst returns the names of the panel. A store that has lost its place to another stays among them until all shards have told the new panel.
func (s *Server) toldFirst(all []*witness, current *roster.Roster) (names []string) {
	if len(all) < panelSize {
		return nil
	}
	var changedAt time.Duration
	panel := panelAmong(all, current.ExcusedWitnesses)
	for _, w := range panel {
		names, changedAt = append(names, w.store.Name), max(changedAt, w.behindAt)
	}
	if !s.allShardsHaveTold(panel, changedAt+rosterSpreads) {
		names = append(names, current.ToldFirst...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// panelAmong returns the panel as it is while some stores are excused.
func panelAmong(all []*witness, excused []string) (panel []*witness) {
	stores := make([]*roster.Node, len(all))
	for i, w := range all {
		stores[i] = w.store
	}
	for _, store := range panelOf(lineUp(stores, excused)) {
		panel = append(panel, all[slices.Index(stores, store)])
	}
	return panel
}

// allShardsHaveTold reports whether each shard has told a majority of a panel since an elapsed time.
// Until then, stores outside it may be the only ones to know of that shard's last change.
func (s *Server) allShardsHaveTold(panel []*witness, since time.Duration) bool {
	for shard := 1; shard <= s.cluster.Shards; shard++ {
		told := 0
		for _, w := range panel {
			if w.toldAfter[uint32(shard)] > since {
				told++
			}
		}
		if told < toBeTold(len(panel)) {
			return false
		}
	}
	return true
}

// noteMoves compares a store's answer to a call, which began at an elapsed time, with the one before.
// A group that runs commits each minute, so its point moves on.
func (w *witness) noteMoves(before *timeline.Points, began time.Duration) {
	if w.seen == before { // It has not answered.
		return
	}
	for _, p := range w.seen.Points {
		if !p.EqualVT(before.Of(p.Group)) {
			w.toldAfter[p.Group] = w.askedAt
		}
	}
	w.askedAt = began
}

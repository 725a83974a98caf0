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

// fewestCounting is how many of the stores are never excused: three, unless two are half of them.
func fewestCounting(stores int) int {
	if stores == 4 {
		return 2
	}
	return config.MinStores
}

// areEnough reports whether some stores are a majority of all, or include all that are not excused.
// In a large cluster a change is told to fewer than a majority, so they must also include one of any five of the panel.
func areEnough(vouching []string, known *roster.Roster) bool {
	stores := witnessesIn(known)
	line := lineUp(stores, known)
	if missing := slices.DeleteFunc(line[:min(len(line), panelSize)], func(n *roster.Node) bool { return slices.Contains(vouching, n.Name) }); len(missing) >= mostTold {
		return false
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
				dead = append(dead, w.store.Name)
			}
		}
	}
	if 2*informed >= counting {
		excused = append(excused, dead[:min(len(dead), max(counting-fewestCounting(len(all)), 0))]...)
	}
	if slices.Sort(excused); slices.Equal(excused, current.ExcusedWitnesses) {
		return
	}
	ctx, cancel := s.rt.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	command := &roster.ExcuseWitnesses{Stores: excused, Version: current.Version}
	_, _ = s.host.Propose(ctx, roster.RootGroup, rpc.Marshal(&roster.Command{Kind: &roster.Command_ExcuseWitnesses{ExcuseWitnesses: command}})) // The next round tries again.
}

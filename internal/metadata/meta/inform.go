package meta

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/commit"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Any store may object to old metadata, and old metadata may ask stores that have left the panel long ago. So each second
// a meta node tells a few of all stores about the groups that it leads, at the same cost in a cluster of any size.
const (
	witnessPause     = time.Second
	witnessesAtATime = 3
	// idleCommitPause is how often a group commits an empty entry, so that the stores can tell an old copy even of an idle one.
	idleCommitPause = time.Minute
)

// informed is how one incarnation of a store has fared in the rounds of each second.
type informed struct {
	commit.Contact
	store *roster.Node
	// failed and took are of the last time that it was told.
	failed bool
	took   time.Duration
	// suspect is set if it failed then, or was slow.
	suspect bool
	// These are the elapsed times at which it last served, and was last as quick as the others. At first they are when this node heard of it.
	servedAt, promptAt time.Duration
}

// informWitnesses keeps the stores' points fresh and the panels fit, until ctx ends.
func (s *Server) informWitnesses(ctx context.Context) {
	known := map[string]*informed{}
	for ; ctx.Err() == nil; s.rt.Wait(ctx, s.host.NewLead(), task.ToGrain(s.rt, witnessPause-task.Jitter(s.rt, witnessPause/4))) {
		before, all := known, []*informed(nil)
		known = map[string]*informed{}
		for _, store := range s.client.Roster().Witnesses() {
			w := before[store.Name]
			if w == nil || w.store.Incarnation != store.Incarnation {
				w = &informed{Contact: commit.Contact{Name: store.Name}, servedAt: s.rt.Elapsed(), promptAt: s.rt.Elapsed()}
				if store.Down { // Or meta nodes that keep restarting would never replace it.
					w.servedAt -= replaceAfter
				}
			}
			w.store, known[store.Name], all = store, w, append(all, w)
			w.Disputed = store.Disk == roster.Disk_DISK_FOREIGN
		}
		latest := s.host.LatestPoints()
		s.probePanels(latest)
		if chosen := s.chooseWitnesses(all, latest); len(chosen) > 0 {
			s.inform(ctx, chosen, s.panels.Spreadable(ctx, latest))
		}
		now := s.rt.Elapsed()
		noteFitness(all, now)
		s.planPanels(ctx, known, now)
		s.movePanels(ctx, latest)
	}
}

func (s *Server) inform(ctx context.Context, stores []*informed, points []*timeline.Point) {
	if len(points) == 0 {
		return
	}
	task.Each(s.rt, len(stores), len(stores), func(i int) {
		w, began := stores[i], s.rt.Elapsed()
		w.failed = s.panels.Inform(ctx, &w.Contact, commit.UpdatesOf(points)) != nil || w.Seen.GetUnsaved()
		w.took = s.rt.Elapsed() - began
	})
}

func (s *Server) commitInIdleGroups(ctx context.Context) {
	ctx, cancel := s.rt.WithTimeout(ctx, retryTimeout)
	defer cancel()
	points := s.host.LatestPoints()
	task.Each(s.rt, len(points), len(points), func(i int) { // At once, so that they share fsyncs.
		s.witnessAll(ctx, points[i].Group) // If it fails, the next one will do as well.
	})
}

// dueIndex is how far a store should know a group. A suspect is told of any entry, or in an idle cluster it could never clear itself.
func (s *Server) dueIndex(w *informed, latest *timeline.Point) uint64 {
	if w.suspect {
		return latest.Index
	}
	return s.changedAt[latest.Group].Load()
}

// mayHeedADeposedLeader is true of a member of the root group's panel that has not heard of the present term, as that group elects
// without seals. If it took an entry that the group has dropped, nobody could tell that from a loss, and the group would stop.
func (s *Server) mayHeedADeposedLeader(w *informed, latest *timeline.Point) bool {
	return latest.Group == roster.RootGroup && w.Seen.Of(latest.Group).GetTerm() < latest.Term && slices.Contains(s.host.Quorum(latest.Group).Stores(), w.Name)
}

// chooseWitnesses returns all that are not known to be on the groups' timelines, and a
// few of those that only lack the latest changes.
func (s *Server) chooseWitnesses(all []*informed, latest []*timeline.Point) (chosen []*informed) {
	var lagging []*informed
	for _, w := range all {
		switch {
		// Others do not serve either, but every leader must hear one that objects, and one that can still be read must know the timeline to be copied from.
		case w.failed && (w.store.Down || w.store.Disk == roster.Disk_DISK_FAILED):
		case w.Seen.GetUnsaved(): // Each update has it try again.
			chosen = append(chosen, w)
		case w.store.Disk == roster.Disk_DISK_FOREIGN: // It may wait to hear that its point is right, also from an idle group.
			chosen = append(chosen, w)
		case slices.ContainsFunc(latest, func(p *timeline.Point) bool { return !commit.Precedes(w.Seen.Of(p.Group), p) }):
			chosen = append(chosen, w)
		case slices.ContainsFunc(latest, func(p *timeline.Point) bool { return s.mayHeedADeposedLeader(w, p) }):
			chosen = append(chosen, w)
		case slices.ContainsFunc(latest, func(p *timeline.Point) bool { return w.Seen.Of(p.Group).Index < s.dueIndex(w, p) }):
			if w.failed { // It is asked again, but takes no place from a store that would answer.
				chosen = append(chosen, w)
			} else {
				lagging = append(lagging, w)
			}
		}
	}
	for range min(witnessesAtATime, len(lagging)) {
		i := int(s.rt.Random() % uint64(len(lagging)))
		chosen = append(chosen, lagging[i])
		lagging = slices.Delete(lagging, i, i+1)
	}
	return chosen
}

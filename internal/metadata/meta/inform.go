package meta

import (
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/metadata/witness"
)

// Any store may object to old metadata, and old metadata may ask stores that have left the panel long ago. So each second
// a meta node tells a few of all stores about the groups that it leads, at the same cost in a cluster of any size.
const (
	witnessPause     = time.Second
	witnessesAtATime = 3
	// informTries allows for learning a store's point, and for its moving on once meanwhile.
	informTries = 3
	// refillPause follows a refill that was refused, or each try at each empty member would ask the whole panel.
	refillPause = time.Second
	// idleCommitPause is how often a group commits an empty entry, so that the stores can tell an old copy even of an idle one.
	idleCommitPause = time.Minute
)

// contact is what a store has last answered.
type contact struct {
	name string
	seen *timeline.Points
	// urgent is set if clients wait for what it is told.
	urgent      bool
	savesSlowly bool
}

// informed is how one incarnation of a store has fared in the rounds of each second.
type informed struct {
	contact
	store *roster.Node
	// failed and took are of the last time that it was told.
	failed bool
	took   time.Duration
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
				w = &informed{contact: contact{name: store.Name}, servedAt: s.rt.Elapsed(), promptAt: s.rt.Elapsed()}
				if store.Down { // Or meta nodes that keep restarting would never replace it.
					w.servedAt -= replaceAfter
				}
			}
			w.store, known[store.Name], all = store, w, append(all, w)
		}
		latest := s.host.LatestPoints()
		s.probePanels(latest)
		chosen := s.chooseWitnesses(all, latest)
		task.Each(s.rt, len(chosen), len(chosen), func(i int) {
			w, began := chosen[i], s.rt.Elapsed()
			w.failed = s.inform(ctx, &w.contact, updatesOf(latest)) != nil || w.seen.GetUnsaved()
			w.took = s.rt.Elapsed() - began
		})
		now := s.rt.Elapsed()
		noteFitness(all, now)
		s.planPanels(ctx, known, now)
		s.movePanels(ctx, latest)
	}
}

func (s *Server) commitInIdleGroups(ctx context.Context) {
	ctx, cancel := s.rt.WithTimeout(ctx, retryTimeout)
	defer cancel()
	points := s.host.LatestPoints()
	task.Each(s.rt, len(points), len(points), func(i int) { // At once, so that they share fsyncs.
		s.witnessAll(ctx, points[i].Group) // If it fails, the next one will do as well.
	})
}

// chooseWitnesses returns all that are not known to be on the groups' timelines, and a
// few of those that only lack the latest changes.
func (s *Server) chooseWitnesses(all []*informed, latest []*timeline.Point) (chosen []*informed) {
	var lagging []*informed
	for _, w := range all {
		switch {
		// Others do not serve either, but every leader must hear one that objects, and one that can still be read must know the timeline to be copied from.
		case w.failed && (w.store.Down || w.store.Disk == roster.Disk_DISK_FAILED):
		case w.seen.GetUnsaved(): // Each update has it try again.
			chosen = append(chosen, w)
		case w.store.Disk == roster.Disk_DISK_FOREIGN: // It may wait to hear that its point is right, also from an idle group.
			chosen = append(chosen, w)
		case slices.ContainsFunc(latest, func(p *timeline.Point) bool { return !precedes(w.seen.Of(p.Group), p) }):
			chosen = append(chosen, w)
		case slices.ContainsFunc(latest, func(p *timeline.Point) bool { return w.seen.Of(p.Group).Index < s.changedAt[p.Group].Load() }):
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

// precedes reports whether a store's point, which may be nil, lies at or before another in the same timeline.
func precedes(seen, latest *timeline.Point) bool {
	return seen.GetTimeline() == latest.Timeline && seen.Index <= latest.Index
}

func updatesOf(points []*timeline.Point) (updates []*timeline.Update) {
	for _, p := range points {
		updates = append(updates, &timeline.Update{Latest: p})
	}
	return updates
}

// inform tells a store the latest points and tails. It moves on only from what has been found in its
// group's log or history, so that nobody overwrites the proof of a loss unseen.
func (s *Server) inform(ctx context.Context, w *contact, latest []*timeline.Update) error {
	updates := slices.Clone(latest)
	for i, u := range latest {
		if seen := w.seen.Of(u.Latest.Group); precedes(seen, u.Latest) && s.host.Holds(seen) {
			updates[i] = s.checked(u, w.seen)
		}
	}
	var unchecked error
	for try := 1; len(updates) > 0; try++ {
		seen, err := s.tell(ctx, w, updates)
		if err != nil {
			return err
		}
		if w.seen = seen; try == informTries || updates[0].LacksChecked || unchecked != nil {
			break
		}
		if updates, unchecked = s.checkPoints(ctx, w, updates); len(updates) > 0 && updates[0].LacksChecked {
			continue
		}
		for _, group := range s.refillable(ctx, seen, (&timeline.Updates{Updates: latest}).Groups()) {
			u := latest[slices.IndexFunc(latest, func(u *timeline.Update) bool { return u.Latest.Group == group })]
			updates = append(updates, &timeline.Update{Latest: u.Latest, Entries: u.Entries, Refill: true})
		}
	}
	return unchecked
}

// checked returns an update that may replace a store's point, and also its tail if that has nothing which this node lacks.
func (s *Server) checked(u *timeline.Update, seen *timeline.Points) *timeline.Update {
	group := u.Latest.Group
	u = &timeline.Update{Latest: u.Latest, Entries: u.Entries, Checked: seen.Of(group)}
	if tail := seen.TailOf(group); s.host.Covers(u.Checked, tail) {
		u.CheckedTail = tail
	}
	return u
}

// refillable returns those of some groups that a store may be given though it has no point of them. It cannot tell old metadata from current, so
// all members of the panel are asked first. A quorum must answer, in which the empty ones count, and none may have seen what this node lacks.
func (s *Server) refillable(ctx context.Context, seen *timeline.Points, groups []uint32) (missing []uint32) {
	var all witness.Quorum
	for _, group := range groups {
		if seen.Of(group) == nil && s.rt.Elapsed() >= time.Duration(s.noRefillUntil[group].Load()) {
			missing, all = append(missing, group), append(all, s.host.Quorum(group)...)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	answers := s.survey(ctx, all.Stores())
	return slices.DeleteFunc(missing, func(group uint32) bool {
		_, leading := s.host.Leading(group) // A candidate has yet to adopt the tails.
		refused := !s.host.Quorum(group).IsAmong(namesOf(answers)) || slices.ContainsFunc(answers, func(w raftgroup.Witness) bool {
			p := w.Seen.Of(group)
			return p != nil && (!s.host.Holds(p) || leading && !s.host.Covers(p, w.Seen.TailOf(group)))
		})
		if refused {
			s.noRefillUntil[group].Store(int64(s.rt.Elapsed() + refillPause))
		}
		return refused
	})
}

// hasReached reports whether a store has this node's log up to an index of a point's term, by its own point or by its tail.
func (s *Server) hasReached(seen *timeline.Points, p *timeline.Point, index uint64) bool {
	own, tail := seen.Of(p.Group), seen.TailOf(p.Group)
	if own == nil || own.Recoveries < p.Recoveries || !s.host.Holds(own) {
		return false
	}
	return own.Index >= index || tail.GetLastIndex() >= index && own.SharesTerm(p) && s.host.HasTail(own, tail)
}

// checkPoints returns the updates that a store has not taken, with what has been found out about its own points.
func (s *Server) checkPoints(ctx context.Context, w *contact, sent []*timeline.Update) (updates []*timeline.Update, _ error) {
	for _, u := range sent {
		group := u.Latest.Group
		if seal := w.seen.SealOf(group); seal.GetTerm() > u.Latest.Term && s.isHeard(w.name) {
			defer s.host.HearSeal(seal) // Only a leader can find out below that it is outdated.
		}
		if w.seen.Of(group) != nil && !s.hasReached(w.seen, u.Latest, u.Stretch().LastIndex()) {
			updates = append(updates, s.checked(u, w.seen))
		}
	}
	errs := make([]error, len(updates))
	task.Each(s.rt, len(updates), len(updates), func(i int) {
		u := updates[i]
		if precedes(u.Checked, u.Latest) && s.host.Holds(u.Checked) {
			return
		}
		var contained bool
		if contained, errs[i] = s.host.Contains(ctx, u.Checked); errs[i] != nil {
			u.Checked = nil
		} else {
			u.LacksChecked = !contained
		}
	})
	if lacking := slices.DeleteFunc(slices.Clone(updates), func(u *timeline.Update) bool { return !u.LacksChecked }); len(lacking) > 0 {
		if s.isHeard(w.name) {
			s.host.Dispute()
		}
		updates = lacking // The store is not to follow the other groups either.
	}
	return updates, errors.Join(errs...)
}

package commit

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/witness"
)

// Each read asks a quorum too, as replicas that resume from memory cannot know that they have gone back.

// Unaffected reports whether a reader gets the same from a view with and without some commands, which are still in flight.
type Unaffected func(view *raftgroup.View, commands [][]byte) bool

// AskPanel has done called once a quorum has no point that this node's replica lacks, or that has failed.
func (s *Panels) AskPanel(group uint32, quorum witness.Quorum, done func(witness.Verdict)) {
	s.Reads.Add(quorum, &timeline.Point{Group: group}, done)
}

// Turn has begin called, once, at a moment of its choice but not before the call. It then has the host flushed.
type Turn func(begin func())

// Read is the host's Read, which asks the panel while it asks the followers. Both questions wait for a turn.
func (s *Panels) Read(ctx context.Context, group uint32, turn Turn, unaffected Unaffected) (*raftgroup.View, error) {
	for {
		var read *raftgroup.PendingRead
		begun, current := make(chan struct{}), NewOutcome()
		turn(func() {
			if read = s.host.BeginRead(group); read.Term != 0 {
				s.Reads.addUnflushed(read.Quorum, &timeline.Point{Group: group, Term: read.Term}, current.Set)
			}
			close(begun)
		})
		if !s.rt.Wait(ctx, begun, task.Forever) {
			return nil, fmt.Errorf("wait for the next round: %w", ctx.Err())
		}
		view, err := s.host.FinishRead(ctx, read)
		if err != nil {
			return nil, err
		}
		if view.Term != read.Term {
			view.Close()
			continue
		}
		witnessed := current.Await(ctx, s.rt, task.Forever)
		// The stores' points were compared with the log. That speaks for the view only if no other leader has added to it.
		if witnessed && (!read.Quorum.Equal(s.host.Quorum(group)) || !s.host.LeadsIn(group, read.Term)) {
			view.Close()
			continue
		}
		// The read is confirmed. A change of the panel from here on is the business of the writes that it waits for.
		if reported := min(s.reported[group].Load(), view.Logged); witnessed && !s.isUnaffected(group, view, reported, unaffected) {
			if reported > view.Index {
				if view, err = s.host.Advance(ctx, group, view, reported); err != nil {
					return nil, err
				}
			}
			witnessed = s.AwaitChanges(ctx, group, view)
		}
		if !witnessed {
			view.Close()
			return nil, s.unwitnessed(group)
		}
		return view, nil
	}
}

// isUnaffected reports whether there are writes in flight, up to a reported index or in the view, and the reader does not depend on them.
func (s *Panels) isUnaffected(group uint32, view *raftgroup.View, reported uint64, unaffected Unaffected) bool {
	const mostEntries = 64
	passed, after, upTo := s.Changes.latestPassed(group), view.Index, max(view.Index, reported)
	if passed.GetTerm() != view.Term {
		return false
	}
	if min(view.Index, s.config.ChangedAt[group].Load()) > passed.Index {
		after = passed.Index
	}
	if after == upTo || upTo-after > mostEntries {
		return false
	}
	commands, ok := s.host.Commands(group, view, after, upTo)
	return ok && unaffected(view, commands)
}

func (s *Panels) unwitnessed(group uint32) error {
	return &raftgroup.NotLeaderError{LacksPanel: s.Reads.LacksQuorum(group)}
}

// AwaitChanges holds a reader back for as long as the writers of what it sees, or that could vanish unnoticed after it was read.
// It polls only for what no writer waits for here, such as the changes of an earlier leader. It reports false if the view must not be used.
func (s *Panels) AwaitChanges(ctx context.Context, group uint32, view *raftgroup.View) bool {
	saved := NewOutcome()
	s.PollUpTo(group, view, s.config.ChangedAt[group].Load(), saved.Set)
	return saved.Await(ctx, s.rt, task.Forever)
}

// PollUpTo has done called once the panel has been told of a view's changes up to an index.
func (s *Panels) PollUpTo(group uint32, view *raftgroup.View, index uint64, done func(witness.Verdict)) {
	if !s.Changes.Join(group, view.Term, min(view.Index, index), done) {
		s.Changes.Add(s.host.Quorum(group), s.host.PointOf(group, view), done)
	}
}

// Compare counts a store without a point only where it could be refilled. A question with a term is a
// leader's, which must also have the store's tail. A candidate adopts that later.
func (s *Panels) Compare(ctx context.Context, w *Contact, questions []*timeline.Point) []witness.Verdict {
	verdicts, groups := make([]witness.Verdict, len(questions)), groupsOf(questions)
	seen, err := s.SeenBy(ctx, w.Name, groups...)
	if err != nil {
		return verdicts
	}
	refillable := s.refillable(ctx, seen, groups)
	for i, q := range questions {
		switch own, tail := seen.Of(q.Group), seen.TailOf(q.Group); {
		case slices.Contains(refillable, q.Group):
			verdicts[i] = witness.Agrees
		case own == nil:
		case !s.host.Holds(own):
			if s.isHeard(w.Name) {
				verdicts[i] = witness.Objects
			}
		case q.Term == 0:
			verdicts[i] = witness.Agrees
		case s.coversForReader(q, own, tail):
			verdicts[i] = witness.Agrees
		}
	}
	if slices.Contains(verdicts, witness.Objects) {
		_ = s.Inform(ctx, w, UpdatesOf(s.host.LatestPoints())) // It stops the groups, unless this node has merely been replaced.
	}
	return verdicts
}

// coversForReader takes a store's point, which this node's replica holds, and its tail. It notes what readers must then wait for.
func (s *Panels) coversForReader(question, own *timeline.Point, tail *timeline.Tail) bool {
	if !s.host.Covers(own, tail) {
		return false
	}
	if own.Term >= question.Term {
		raise(&s.reported[question.Group], max(own.Index, tail.GetLastIndex()))
	}
	return true
}

func raise(number *atomic.Uint64, to uint64) {
	for old := number.Load(); old < to && !number.CompareAndSwap(old, to); {
		old = number.Load()
	}
}

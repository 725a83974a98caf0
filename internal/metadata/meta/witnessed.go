package meta

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// Whole machines can go back, with their identities and even their memory, and nothing on them can tell. So a majority
// of the stores has each change on disk before its client hears of it. Restarted replicas ask
// a majority too. So does each read, as replicas that resume from memory have not restarted.

const (
	// mostTold keeps the cost the same in a cluster of any size.
	mostTold = 5
	// panelSize is how many stores all meta nodes turn to first, so that those asked include one that was told.
	panelSize = 2*mostTold - 1
)

// toBeTold is how many of the stores must have a change.
func toBeTold(stores int) int { return min(stores/2+1, mostTold) }

// toBeAsked is how many must agree with a read: too many to miss those, and a majority where that is cheap.
func toBeAsked(stores int) int {
	return max(min(stores, panelSize)-toBeTold(stores)+1, min(stores/2+1, 3))
}

// proposeWitnessed starts to commit some entries, and holds back the answer to each change until the stores know of it.
func (s *Server) proposeWitnessed(entries []raftgroup.Proposal) {
	for i, entry := range entries {
		entries[i].Done = func(result any, err error) {
			response, _ := result.(*Response)
			if err != nil || response.GetCommitted().GetTimeline() == 0 {
				entry.Done(result, err)
				return
			}
			s.changePolls.add(response.Committed, s.orGateways(response.Committed.Group, func(v verdict) {
				if v == doubts {
					entry.Done(nil, raftgroup.ErrUnknown)
				} else {
					s.published.advance(response.Roster)
					entry.Done(result, nil)
				}
			}))
		}
	}
	s.host.ProposeAll(entries)
}

func (s *Server) tellChanges(ctx context.Context, w *witness, points []*timeline.Point) (verdicts []verdict) {
	err := s.inform(ctx, w, points)
	for _, p := range points {
		switch seen := w.seen.Of(p.Group); {
		case s.hasReached(seen, p) && !w.seen.Unsaved:
			verdicts = append(verdicts, agrees)
		case seen != nil && !s.host.Holds(seen) && s.isHeard(w):
			verdicts = append(verdicts, doubts)
		case err != nil:
			verdicts = append(verdicts, silent)
		default:
			verdicts = append(verdicts, abstains)
		}
	}
	return verdicts
}

// needsWitnesses is false of commands whose loss harms nobody, as no client hears of them and no store is changed because of them.
// A renewal, a report and a writer's last length are hints. The others note that some work is done, which is safe to do again.
func needsWitnesses(c *catalog.Command) bool {
	switch c.GetKind().(type) {
	case *catalog.Command_Renew, *catalog.Command_RepackReport, *catalog.Command_LeaveSlab,
		*catalog.Command_ForgetSlab, *catalog.Command_ForgetTransaction, *catalog.Command_ForgetOutboxMessage, *catalog.Command_ScrubbedTo:
		return false
	default:
		return true
	}
}

// isForClients reports whether a query tells what is in a file or a bucket. The others are about slabs.
func isForClients(q *catalog.Query) bool {
	return q.GetFileQuery() != nil || q.GetList() != nil || q.GetParts() != nil
}

// readWitnessed is the host's Read, which asks the stores while it asks the followers.
func (s *Server) readWitnessed(ctx context.Context, group uint32) (*raftgroup.View, error) {
	view, _, err := s.readWithVerdict(ctx, group)
	return view, err
}

// readWithVerdict also tells whether enough stores have agreed, or the read has gone on without them.
func (s *Server) readWithVerdict(ctx context.Context, group uint32) (*raftgroup.View, verdict, error) {
	polled, stores := make(chan struct{}), silent
	poll := func() {
		s.readPolls.add(&timeline.Point{Group: group}, s.orGateways(group, func(v verdict) {
			stores = v
			close(polled)
		}))
	}
	_, leading := s.host.Leading(group)
	if leading {
		poll()
	}
	view, err := s.host.Read(ctx, group)
	if err != nil {
		return nil, silent, err
	}
	if !leading {
		poll()
	}
	if !s.awaitChanges(ctx, group, view) || !s.rt.Wait(ctx, polled, task.Forever) || stores == doubts {
		view.Close()
		return nil, doubts, &raftgroup.NotLeaderError{}
	}
	return view, stores, nil
}

// awaitChanges holds a reader back for as long as the writers of what it sees, or that could vanish unnoticed after it was read.
// It polls only for what no writer waits for here, such as the changes of an earlier leader. It reports false if the view must not be used.
func (s *Server) awaitChanges(ctx context.Context, group uint32, view *raftgroup.View) bool {
	polled, stores := make(chan struct{}), silent
	done := func(v verdict) {
		stores = v
		close(polled)
	}
	s.pollUpTo(group, view, s.changedAt[group].Load(), done)
	return s.rt.Wait(ctx, polled, task.Forever) && stores != doubts
}

// pollUpTo has done called once the stores have been told of a view's changes up to an index.
func (s *Server) pollUpTo(group uint32, view *raftgroup.View, index uint64, done func(verdict)) {
	if s.changePolls.join(group, view.Term, min(view.Index, index), done) {
		return
	}
	if point := s.host.PointOf(group, view); point != nil {
		s.changePolls.add(point, done)
	} else {
		done(abstains)
	}
}

func (s *Server) compareForReads(ctx context.Context, w *witness, groups []*timeline.Point) []verdict {
	asking, cancel := s.rt.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	seen, err := s.witnesses.Seen(asking, w.store.Target())
	if err != nil {
		return slices.Repeat([]verdict{silent}, len(groups))
	}
	verdicts := make([]verdict, len(groups))
	for i, p := range groups {
		switch own := seen.Of(p.Group); {
		case own != nil && s.host.Holds(own):
			verdicts[i] = agrees
		case own != nil && s.isHeard(w):
			verdicts[i] = doubts
		default:
			verdicts[i] = abstains
		}
	}
	if slices.Contains(verdicts, doubts) {
		_ = s.inform(ctx, w, s.host.LatestPoints()) // It stops the groups, unless this node has merely been replaced.
	}
	return verdicts
}

package meta

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// reconcilePause lies between two steps of a group's move.
	reconcilePause   = 250 * time.Millisecond
	reconcileTimeout = 5 * time.Second
	reconcilesAtOnce = 8
	// calmPause lies between two looks at the replicas, while they and the roster agree.
	calmPause = 2 * time.Second
)

// reconcile follows the roster until ctx ends.
func (s *Server) reconcile(ctx context.Context) {
	var calmUnder *roster.Roster
	var calmUntil time.Duration
	task.Every(ctx, s.rt, reconcilePause, func() {
		s.awaitOtherRoster(ctx, calmUnder, calmUntil)
		if ctx.Err() != nil {
			return
		}
		current, now := s.client.Roster(), s.rt.Elapsed()
		statuses := s.host.Status()
		if slices.ContainsFunc(statuses, func(status raftgroup.GroupStatus) bool { return !s.isInPlace(status, current.Groups) }) {
			s.followRoster(ctx, statuses)
		} else if !slices.ContainsFunc(current.Groups, func(g *roster.Group) bool { return slices.Contains(g.Joining, s.id) }) { // Or its replica is about to appear.
			calmUnder, calmUntil = current, now+task.ToGrain(s.rt, calmPause)
		}
	})
}

// awaitOtherRoster waits until the node's roster is not the known one, or until an elapsed time.
func (s *Server) awaitOtherRoster(ctx context.Context, known *roster.Roster, until time.Duration) {
	for s.client.Roster() == known && ctx.Err() == nil {
		left := until - s.rt.Elapsed()
		if left <= 0 || !s.rt.Wait(ctx, s.client.adopted, left) {
			return
		}
	}
}

func (s *Server) isInPlace(status raftgroup.GroupStatus, groups []*roster.Group) bool {
	if int(status.Group) >= len(groups) {
		return true
	}
	g := groups[status.Group]
	return g.Involves(s.id) && len(g.Joining) == 0 && settled(status, g)
}

// followRoster makes this node's replicas what the roster says: it moves the groups
// that it leads, asks to be admitted to those that it joins, and drops those that it has left.
func (s *Server) followRoster(ctx context.Context, statuses []raftgroup.GroupStatus) {
	known := s.client.Roster().Groups
	astray := slices.DeleteFunc(statuses, func(status raftgroup.GroupStatus) bool {
		return int(status.Group) >= len(known) || !s.isAstray(status, known[status.Group])
	})
	if len(astray) == 0 {
		return
	}
	ctx, cancel := s.rt.WithTimeout(ctx, reconcileTimeout)
	defer cancel()
	// A stale roster may start this, but decides nothing.
	current, err := s.client.RefreshRoster(ctx)
	if err != nil {
		return
	}
	task.Each(s.rt, len(astray), reconcilesAtOnce, func(i int) {
		if err := s.follow(ctx, astray[i], current.Groups[astray[i].Group]); err != nil {
			s.logger.Debug("a move is held up", "group", astray[i].Group, "cause", err)
		}
	})
}

func (s *Server) isAstray(status raftgroup.GroupStatus, g *roster.Group) bool {
	return s.hasLeft(status.Group, g) || len(s.deniedVoters(status, g)) > 0 ||
		s.awaitsAdmission(status, g) || !settled(status, g) && s.host.NeedsReconcile(status.Group, g.Replicas)
}

// follow takes one step for one replica. A node's drops and its requests to be admitted
// take turns here, and a request holds for one generation of the plan. So no replica is
// admitted for what a dropped one had, as it could be on a leader's word.
func (s *Server) follow(ctx context.Context, status raftgroup.GroupStatus, g *roster.Group) error {
	progress := &roster.Progress{Group: status.Group, Generation: g.Generation, Reinstated: s.neededVoter(ctx, status, g)}
	switch {
	case progress.Reinstated != 0:
		s.logger.Warn("the recovery has taken a group back to before a node left it, so the move is made again", "group", status.Group, "voter", s.client.name(progress.Reinstated))
	case s.hasLeft(status.Group, g):
		// A replica whose own log gives it no vote is not needed. The roster may change while the others are asked.
		if !slices.Contains(status.Voters, s.id) || s.livesElsewhere(ctx, status.Group, g) && s.remembersLeaving(status.Group) {
			s.host.Drop(status.Group)
		}
		return nil
	case s.awaitsAdmission(status, g):
		progress.CaughtUp = s.id
	case status.Leader == s.id:
		target := raftgroup.TargetConfig{Term: status.Term, Members: g.Replicas, Unadmitted: g.Joining}
		if arrived, err := s.host.Reconcile(ctx, status.Group, target); !arrived {
			return err
		}
	default:
		return nil
	}
	_, err := s.client.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_Progress{Progress: progress}})
	return err
}

func (s *Server) awaitsAdmission(status raftgroup.GroupStatus, g *roster.Group) bool {
	return status.RecoveryState == raftgroup.Confirmed && slices.Contains(g.Joining, s.id)
}

func (s *Server) hasLeft(group uint32, g *roster.Group) bool {
	return !g.Involves(s.id) && s.remembersLeaving(group)
}

// remembersLeaving reports whether mayVote would say no even after a crash. Until then
// the replica must stay: an empty one in its place would vote for any candidate.
// The memory of an earlier leaving will not do, as a write under way may replace it.
func (s *Server) remembersLeaving(group uint32) bool {
	kept, known := s.client.kept.Load().GetGroups(), s.client.Roster().Groups
	return int(group) < len(kept) && !kept[group].Involves(s.id) && kept[group].Generation == known[group].Generation
}

func settled(status raftgroup.GroupStatus, g *roster.Group) bool {
	return !g.Moving && len(status.Learners) == 0 && slices.Equal(status.Voters, slices.Sorted(slices.Values(g.Replicas)))
}

func (s *Server) plannedReplicas(group uint32) []uint64 {
	if groups := s.client.Roster().Groups; int(group) < len(groups) {
		return groups[group].Replicas
	}
	return nil
}

// mayVote keeps a node that has left a group, or has yet to join it, from counting
// there as a member whose disk is old or empty.
//
// In a recovery the root group goes on with the members that it had at the time of its backup. Its roster
// of that time then says who votes in the shards.
func (s *Server) mayVote(group uint32) bool {
	if group == roster.RootGroup && s.awaitsRecoveredRoster() {
		return true
	}
	groups := s.client.Roster().Groups
	return int(group) < len(groups) && slices.Contains(groups[group].Holders(), s.id)
}

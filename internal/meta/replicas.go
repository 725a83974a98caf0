package meta

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/raftgroup"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/task"
)

const (
	// steerPause lies between two steps of a group's move.
	steerPause   = 250 * time.Millisecond
	steerTimeout = 5 * time.Second
	steersAtOnce = 8
)

// followRoster makes this node's replicas what the roster says: it moves the groups
// that it leads, and drops those that it has left.
func (s *Server) followRoster(ctx context.Context) {
	var astray []raftgroup.GroupStatus
	groups := s.client.Roster().Groups
	for _, status := range s.host.Status() {
		if int(status.Group) >= len(groups) {
			continue
		}
		g := groups[status.Group]
		if !settled(status, g) && s.host.Steerable(status.Group, course(status, g)) || !g.Involves(s.id) && s.remembersLeaving(status.Group) {
			astray = append(astray, status)
		}
	}
	if len(astray) == 0 {
		return
	}
	ctx, cancel := s.rt.WithTimeout(ctx, steerTimeout)
	defer cancel()
	// A stale roster may start this, but decides nothing.
	current, err := s.client.RefreshRoster(ctx)
	if err != nil {
		return
	}
	for _, status := range astray {
		if !current.Groups[status.Group].Involves(s.id) && s.remembersLeaving(status.Group) && s.host.DropUnchanged(status) {
			s.logger.Info("dropped a replica", "group", status.Group)
		}
	}
	task.Each(s.rt, len(astray), steersAtOnce, func(i int) {
		if status := astray[i]; status.Leader == s.id {
			if err := s.steer(ctx, status, current.Groups[status.Group]); err != nil {
				s.logger.Debug("a move is held up", "group", status.Group, "cause", err)
			}
		}
	})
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

func course(status raftgroup.GroupStatus, g *roster.Group) raftgroup.Course {
	return raftgroup.Course{Term: status.Term, Members: g.Replicas, Unadmitted: g.Joining}
}

// steer takes one step of a move, and tells the root group what it must know.
func (s *Server) steer(ctx context.Context, status raftgroup.GroupStatus, g *roster.Group) error {
	bearing, err := s.host.Steer(ctx, status.Group, course(status, g))
	if err != nil || !bearing.Arrived && bearing.Ready == 0 {
		return err
	}
	progress := &roster.Progress{Group: status.Group, Generation: g.Generation, CaughtUp: bearing.Ready}
	_, err = s.client.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_Progress{Progress: progress}})
	return err
}

// mayVote keeps a node that has left a group, or has yet to join it, from counting
// there as a member whose disk is old or empty.
func (s *Server) mayVote(group uint32) bool {
	groups := s.client.Roster().Groups
	return int(group) < len(groups) && slices.Contains(groups[group].Holders(), s.id)
}

package meta

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/commit"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// After a recovery from folders of different ages, the roster may tell of a move that a shard has not made. The shard's
// replicas are then stranded on nodes that seem to have left it. So the roster's word alone deletes no
// replica, and in a recovery a stranded one is written back into the roster, from where the move is made again.

// memberships describes this node's replicas, but for the empty ones.
func (s *Server) memberships() (all []*Membership) {
	for _, status := range s.host.Status() {
		if status.Founded {
			leads := status.Leader == s.id && status.RecoveryState == raftgroup.Confirmed
			all = append(all, &Membership{Group: status.Group, Voters: status.Voters, Applied: status.Applied, Leads: leads})
		}
	}
	return all
}

// askMemberships returns an entry for each of the nodes that answers. It is nil if the node has nothing of the group.
func (s *Server) askMemberships(ctx context.Context, group uint32, nodes []uint64) map[uint64]*Membership {
	ctx, cancel := s.rt.WithTimeout(ctx, commit.CallTimeout)
	defer cancel()
	answers, errs := make([]Comparison, len(nodes)), make([]error, len(nodes))
	task.Each(s.rt, len(nodes), len(nodes), func(i int) {
		errs[i] = s.client.network.Call(ctx, s.address(nodes[i]), compareRoute, &CompareRequest{}, &answers[i])
	})
	heard := map[uint64]*Membership{}
	for i, node := range nodes {
		if errs[i] != nil {
			continue
		}
		heard[node] = nil
		for _, m := range answers[i].Memberships {
			if m.Group == group {
				heard[node] = m
			}
		}
	}
	return heard
}

// livesElsewhere reports whether one of a group's holders leads it, and does so without this node's vote.
func (s *Server) livesElsewhere(ctx context.Context, group uint32, g *roster.Group) bool {
	for _, m := range s.askMemberships(ctx, group, g.Holders()) {
		if m.GetLeads() && !slices.Contains(m.Voters, s.id) {
			return true
		}
	}
	return false
}

// deniedVoters returns, in a recovery, those whom a shard's replica takes for voters, and to whom the roster denies a vote.
func (s *Server) deniedVoters(status raftgroup.GroupStatus, g *roster.Group) []uint64 {
	if s.rt.Elapsed() >= time.Duration(s.recoveringUntil.Load()) || status.Group == roster.RootGroup || !status.Founded {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(status.Voters), func(node uint64) bool { return slices.Contains(g.Holders(), node) })
}

// neededVoter returns one of those that is to have its vote again, or zero. A replica speaks
// for itself, and for a node whose folder is from after the drop, and so knows nothing of the shard.
func (s *Server) neededVoter(ctx context.Context, status raftgroup.GroupStatus, g *roster.Group) uint64 {
	denied := s.deniedVoters(status, g)
	if len(denied) == 0 {
		return 0
	}
	var others []uint64
	for _, node := range s.client.Roster().WithRole(config.Meta) {
		if node.Id != s.id {
			others = append(others, node.Id)
		}
	}
	heard := s.askMemberships(ctx, status.Group, others)
	for _, voter := range denied {
		if m, answered := heard[voter]; voter != s.id && (!answered || m != nil) {
			continue
		}
		// This replica may only not have been dropped yet, and its voters could then start a second group beside the true one.
		// So all holders must answer, and neither they nor any replica that is ahead of this one may know the group without the voter.
		if !slices.ContainsFunc(others, func(node uint64) bool {
			m, answered := heard[node]
			holds := slices.Contains(g.Holders(), node)
			return holds && !answered || m != nil && !slices.Contains(m.Voters, voter) && (holds || m.Applied > status.Applied)
		}) {
			return voter
		}
	}
	return 0
}

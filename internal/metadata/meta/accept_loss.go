package meta

import (
	"context"
	"errors"
	"slices"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

func (s *Server) acceptLoss(ctx context.Context, request *AcceptLossRequest) (*Response, error) {
	if request.Incarnation != 0 && request.Incarnation != s.incarnation {
		return &Response{Lateness: catalog.Outcome_OUTCOME_TOO_LATE}, nil
	}
	known, commands := s.client.Roster(), map[uint32][]byte{roster.RootGroup: s.keepOutCommand(ctx, request.Nodes)}
	if !s.host.AcceptLoss(ctx, commands) {
		s.rt.Go(func() { s.namePanelsOfNewcomers(known, commands) })
	}
	s.recoveringUntil.Store(int64(s.rt.Elapsed() + raftgroup.AcceptanceLife))
	return &Response{}, nil
}

// namePanelsOfNewcomers ends a recovery to before all stores that are left had joined. Only the recovered root group can
// tell the meta nodes of those, so the panels are named in a second step, while the operator's word still holds.
func (s *Server) namePanelsOfNewcomers(old *roster.Roster, commands map[uint32][]byte) {
	ctx, cancel := s.rt.WithTimeout(s.lifetime, raftgroup.AcceptanceLife)
	defer cancel()
	isNew := func(store *roster.Node) bool { return old.Node(store.Name) == nil }
	for task.Sleep(ctx, s.rt, witnessPause) {
		if slices.ContainsFunc(s.client.Roster().Witnesses(), isNew) && s.host.AcceptLossOfPanels(ctx, commands) {
			return
		}
	}
}

// AcceptLoss tells a meta node that its groups are to go on from what they have.
// It holds only for the incarnation that has reported the loss.
func (c *Client) AcceptLoss(ctx context.Context, node *roster.Node, incarnation uint64) error {
	ctx, cancel := c.rt.WithTimeout(ctx, retryTimeout)
	defer cancel()
	request, response := &AcceptLossRequest{Incarnation: incarnation}, &Response{}
	for _, n := range c.Roster().Nodes {
		request.Nodes = append(request.Nodes, n.Target())
	}
	// The answer is not vetted: nothing is learned from it, and the meta nodes may agree on their members only after the recovery.
	err := c.redirects.Call(ctx, node.Target(), acceptLossRoute, request, response)
	if err == nil && IsLate(response.Lateness) {
		return errors.New(node.Name + " has restarted since it reported its loss, and may have lost more")
	}
	return err
}

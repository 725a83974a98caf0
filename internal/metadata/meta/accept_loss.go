package meta

import (
	"context"
	"errors"
	"fmt"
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
	known, commands := s.client.Roster(), map[uint32][]byte{}
	if e := s.gatherEvidence(ctx, request.Nodes, request.Confirmed); e != nil {
		if unfounded := e.confirm(request.Confirmed); unfounded != "" {
			return &Response{Unfounded: unfounded}, nil
		} else if request.OnlyAsk {
			return &Response{Doubts: e.questions(slices.Concat(request.Confirmed, request.Denied))}, nil
		}
		commands[roster.RootGroup] = s.keepOutCommand(e)
	} else if request.OnlyAsk {
		return &Response{}, nil
	}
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

// Verdicts are the operator's answers to a recovery's doubts, by their subjects.
type Verdicts struct{ Confirmed, Denied []string }

// ErrUnfounded refuses the confirmation of a removal that is not in doubt.
var ErrUnfounded = errors.New("no store that answers speaks of the removal")

// Doubts changes nothing. It asks a meta node what the operator must still decide before [Client.AcceptLoss].
func (c *Client) Doubts(ctx context.Context, node *roster.Node, incarnation uint64, verdicts Verdicts) ([]*Doubt, error) {
	return c.askToAcceptLoss(ctx, node, &AcceptLossRequest{Incarnation: incarnation, OnlyAsk: true, Confirmed: verdicts.Confirmed, Denied: verdicts.Denied})
}

// AcceptLoss tells a meta node that its groups are to go on from what they have.
// It holds only for the incarnation that has reported the loss.
func (c *Client) AcceptLoss(ctx context.Context, node *roster.Node, incarnation uint64, confirmed ...string) error {
	_, err := c.askToAcceptLoss(ctx, node, &AcceptLossRequest{Incarnation: incarnation, Confirmed: confirmed})
	return err
}

func (c *Client) askToAcceptLoss(ctx context.Context, node *roster.Node, request *AcceptLossRequest) ([]*Doubt, error) {
	ctx, cancel := c.rt.WithTimeout(ctx, retryTimeout)
	defer cancel()
	response := &Response{}
	for _, n := range c.Roster().Nodes {
		request.Nodes = append(request.Nodes, n.Target())
	}
	// The answer is not vetted: it can only cause a question, and the meta nodes may agree on their members only after the recovery.
	err := c.redirects.Call(ctx, node.Target(), acceptLossRoute, request, response)
	if err == nil && IsLate(response.Lateness) {
		return nil, errors.New(node.Name + " has restarted since it reported its loss, and may have lost more")
	} else if err == nil && response.Unfounded != "" {
		return nil, fmt.Errorf("%w of %.80q", ErrUnfounded, response.Unfounded)
	}
	return response.Doubts, err
}

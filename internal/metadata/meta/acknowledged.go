package meta

import (
	"context"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/roster"
)

// The stores hear of a change up to a second after its client does. The gateway that passed the
// answer on knows sooner, so it is a witness too, for as long as it runs. It keeps nothing on
// a disk, and so can only object to metadata, and never vouch for it.

var acknowledgedRoute = rpc.Route{Name: "gateway.acknowledged"}

// SetPoint fills in where a change stands in its group's log.
func (r *Response) SetPoint(p *timeline.Point) {
	if r.Committed != nil {
		r.Committed = p
	}
}

// noteCommitted keeps the latest point that a group has acknowledged to this process. The point may be nil.
func (g *groupClient) noteCommitted(p *timeline.Point) {
	for p.GetTimeline() != 0 {
		known := g.committed.Load()
		if known.GetTimeline() == p.Timeline && known.Index >= p.Index || g.committed.CompareAndSwap(known, p) {
			return
		}
	}
}

// GiveAcknowledged lets the meta nodes ask what they have acknowledged to this process.
func (c *Client) GiveAcknowledged(mux rpc.Mux) {
	rpc.Handle(mux, acknowledgedRoute, func(context.Context, *AcknowledgedRequest) (*timeline.Points, error) {
		points := &timeline.Points{}
		for i := range c.groups {
			if p := c.groups[i].committed.Load(); p != nil {
				points.Set(p)
			}
		}
		return points, nil
	})
}

func (c *Client) askAcknowledged(ctx context.Context, gateway string) (*timeline.Points, error) {
	points := &timeline.Points{}
	return points, c.network.Call(ctx, gateway, acknowledgedRoute, &AcknowledgedRequest{}, points)
}

func gatewaysIn(known *roster.Roster) []*roster.Node { return known.WithRole(config.Gateway) }

// orGateways takes the stores' verdict on a request. If too few of them have answered, the gateways
// are asked before it is passed on, as the replicas may have resumed from memory out of the stores' reach.
func (s *Server) orGateways(group uint32, done func(verdict)) func(verdict) {
	return func(stores verdict) {
		if stores == agrees || stores == doubts {
			done(stores)
			return
		}
		s.gatewayPolls.add(&timeline.Point{Group: group}, func(gateways verdict) {
			if gateways == doubts {
				done(doubts)
			} else {
				done(stores)
			}
		})
	}
}

// lacks reports whether this node's replica lacks a change that was acknowledged, which may be nil. It ignores
// the points of earlier timelines, which have lower floors. Their loss was a matter for the election that began this one.
func (s *Server) lacks(acknowledged *timeline.Point) bool {
	if acknowledged == nil || s.host.Holds(acknowledged) {
		return false
	}
	here := s.host.AppliedPoint(acknowledged.Group)
	return acknowledged.Founding == here.GetFounding() && acknowledged.Floor >= here.GetFloor()
}

// isBehindSender reports whether this node leads a group without a change that a request's sender has had acknowledged.
// Only that request is refused. If its word stopped the groups, a stolen gateway could prevent its own removal.
func (s *Server) isBehindSender(group uint32, acknowledged *timeline.Point) bool {
	if _, leading := s.host.Leading(group); !leading || acknowledged.GetGroup() != group || !s.lacks(acknowledged) {
		return false
	}
	if !s.refusedSender.Swap(true) {
		s.logger.Warn("refusing a node that knows of a later change; unless this leader has just been replaced, restart the meta nodes, and see the status", "group", group)
	}
	return true
}

func (s *Server) compareWithGateway(ctx context.Context, w *witness, groups []*timeline.Point) (verdicts []verdict) {
	ctx, cancel := s.rt.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	seen, err := s.client.askAcknowledged(ctx, w.store.Target())
	for _, p := range groups {
		switch {
		case err != nil:
			verdicts = append(verdicts, silent)
		case s.lacks(seen.Of(p.Group)):
			verdicts = append(verdicts, doubts)
		default:
			verdicts = append(verdicts, agrees)
		}
	}
	return verdicts
}

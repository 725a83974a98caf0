package meta

import (
	"cmp"
	"context"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// The replicas replace a frozen leader well before an attempt there times out. So a client
// whose probe gets no answer asks the group's other replicas to tell it of a successor. It
// leaves the node only when there is one, so a slow leader is not sent its requests again.
const (
	// probeGrace is how long a probe may take before the client asks.
	probeGrace = 50 * time.Millisecond
	// unheardFor is how long the node must have answered nothing at all.
	unheardFor = attemptTimeout - probeTime - 2*probeGrace
)

// awaitSuccessor ends all attempts at a node if it stays silent until another leads one of its groups.
func (c *Client) awaitSuccessor(node uint64) {
	if !c.breakers.IsSilent(node, unheardFor) {
		return
	}
	c.successorWaits.Start(node, func() {
		ctx, cancel := c.rt.WithTimeout(context.Background(), probeTime)
		defer cancel()
		group, leads := c.anyGroupOf(node)
		if task.Sleep(ctx, c.rt, probeGrace); !leads || !c.breakers.IsSilent(node, unheardFor) {
			return
		}
		c.searchWay(group, node)
		others := c.otherHolders(group, node)
		task.Each(c.rt, len(others), len(others), func(i int) {
			response := &Response{}
			err := c.network.Call(ctx, c.address(others[i]), successorRoute, &SuccessorRequest{Group: group, Leader: node}, response)
			if err == nil && response.Leader != 0 {
				c.breakers.TripIfSilent(node, unheardFor)
				cancel()
			}
		})
	})
}

// anyGroupOf returns a group that a node is believed to lead.
func (c *Client) anyGroupOf(node uint64) (group uint32, found bool) {
	for group, members := range c.Roster().Groups {
		if cmp.Or(c.groups[group].leader.Load(), members.Holders()[0]) == node {
			return uint32(group), true
		}
	}
	return 0, false
}

func (s *Server) successor(ctx context.Context, request *SuccessorRequest) (*Response, error) {
	ctx, cancel := s.rt.WithTimeout(ctx, probeTime)
	defer cancel()
	return &Response{Leader: s.host.AwaitSuccessor(ctx, request.Group, request.Leader)}, nil
}

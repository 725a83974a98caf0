package meta

import (
	"context"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/roster"
)

// After a rollback that nobody has noticed, the roster's version skips ahead by the clock. If that is wrong,
// or was, a node's roster from the lost part of the log may still be ahead. Only then does a node take a lower version.
// The leader could raise its own instead, but one lying node could then use up all versions.

// giveUpIfLost looks at the answer to a heartbeat that was sent with a roster.
func (c *Client) giveUpIfLost(ctx context.Context, known *roster.Roster, heartbeat *Response) {
	if heartbeat.RosterVersion == 0 || heartbeat.RosterVersion >= known.Version {
		return
	}
	response, _, err := c.call(ctx, roster.RootGroup, rosterRoute, &RosterRequest{Version: known.Version, MaybeLost: true}, attemptTimeout)
	if err == nil && response.ReplacesLostRoster && response.wholeRoster() != nil { // Otherwise the next heartbeat tries again.
		c.adopting.Lock()
		defer c.adopting.Unlock()
		c.roster.CompareAndSwap(known, response.Roster.CloneVT())
		c.adopted.Notify()
	}
}

// replaceLostRoster hands out a lower version only if the followers and the stores confirm that it is the latest.
// In a group's first timeline it does not, as the cluster may have been founded again by mistake.
func (s *Server) replaceLostRoster(ctx context.Context, version uint64) (*Response, error) {
	view, stores, err := s.readWithVerdict(ctx, roster.RootGroup)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	current, latest := s.applied.Load().Roster, &timeline.Points{Points: s.host.LatestPoints()}
	if stores != agrees || current.Version >= version || latest.Of(roster.RootGroup).GetFloor() == 0 {
		return &Response{}, nil
	}
	published, err := s.awaitPublished(ctx)
	if err != nil || published.Version >= version {
		return &Response{}, err
	}
	return &Response{Roster: published.Roster, ReplacesLostRoster: true}, nil
}

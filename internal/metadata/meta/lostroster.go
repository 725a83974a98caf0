package meta

import (
	"context"

	"fernhill.example/quarry/internal/metadata/roster"
)

// After a rollback that nobody has noticed, the roster's version skips ahead by the clock. If that is wrong,
// or was, a node's roster from the lost part of the log may still be ahead. Only then does a node take a lower version.
// The leader could raise its own instead, but one lying node could then use up all versions.
//
// A root group that has resumed from old memory records nodes without its panel, so its versions can overtake
// the lost ones. It can make no edit, though. So no node takes a roster whose last edit is older than
// that of its own, or a revoked key would work again. Only the panel can overrule that.

// giveUpIfLost looks at the answer to a heartbeat that was sent with a roster.
func (c *Client) giveUpIfLost(ctx context.Context, known *roster.Roster, heartbeat *Response) {
	behind := heartbeat.RosterVersion != 0 && heartbeat.RosterVersion < known.Version
	if !behind && (heartbeat.Roster == nil || heartbeat.Roster.EditedAt >= known.EditedAt) {
		return
	}
	ctx, cancel := c.rt.WithTimeout(ctx, attemptTimeout) // The next heartbeat must not wait for a panel.
	defer cancel()
	response, _, err := c.call(ctx, roster.RootGroup, rosterRoute, &RosterRequest{Version: known.Version, EditedAt: known.EditedAt, MaybeLost: true}, attemptTimeout)
	if err == nil && response.ReplacesLostRoster && response.wholeRoster() != nil { // Otherwise the next heartbeat tries again.
		c.adopting.Lock()
		defer c.adopting.Unlock()
		if c.Roster() == known {
			c.replaceRoster(response.Roster)
		}
	}
}

// giveUpUnkept is for a meta node whose replica of the root group has replaced its state. The roster that the node has from the former
// state may have edits which the group has dropped. Unless those were kept, and so witnessed, it goes on as it would after a restart.
func (c *Client) giveUpUnkept(former, next *roster.Roster) {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	known, kept := c.Roster(), c.CachedRoster()
	if kept == nil || known.Version != former.Version || known.EditedAt <= kept.EditedAt {
		return
	}
	if !follows(next, kept) {
		next = kept
	}
	c.replaceRoster(next)
}

// replaceLostRoster hands out an earlier roster only if the followers and the panel confirm that it is the latest.
// In a group's first timeline it hands out no lower version, as the cluster may have been founded again by mistake.
func (s *Server) replaceLostRoster(ctx context.Context, sender *RosterRequest) (*Response, error) {
	view, err := s.readWitnessed(ctx, roster.RootGroup)
	if err != nil {
		return nil, err
	}
	view.Close()
	published, err := s.awaitPublished(ctx)
	if err != nil {
		return nil, err
	}
	lower := published.Version < sender.Version
	if lower && s.host.AppliedPoint(roster.RootGroup).GetFloor() == 0 || !lower && published.EditedAt >= sender.EditedAt {
		return &Response{}, nil
	}
	return &Response{Roster: published.Roster, ReplacesLostRoster: true}, nil
}

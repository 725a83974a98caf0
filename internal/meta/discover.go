package meta

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/task"
)

const (
	discoverPause   = 500 * time.Millisecond
	discoverTimeout = time.Second
	// A root group that stays away is more likely down than elsewhere, and a
	// thousand nodes must not keep calling each other meanwhile.
	longestDiscoverPause = 8 * time.Second
)

var hearsayRoute = rpc.Route{Name: "node.roster"}

// ShareRoster lets any node ask this one for its roster. Every roster was once
// committed, so the newer of two is the better, wherever it comes from.
func (c *Client) ShareRoster(mux rpc.Mux) {
	rpc.Handle(mux, hearsayRoute, func(_ context.Context, request *RosterRequest) (*Response, error) {
		if current := c.Roster(); current.Version > request.Version {
			return &Response{Roster: current}, nil
		}
		return &Response{}, nil
	})
}

// Discover asks around for a newer roster whenever the root group is not where
// this one says, until ctx ends. So a node finds its cluster as long as one of
// its contacts, or any one node that it has ever known, is still there.
func (c *Client) Discover(ctx context.Context, contacts []string) {
	task.Every(ctx, c.rt, discoverPause, func() {
		missedFor := c.missedFor(roster.RootGroup)
		if missedFor < discoverPause/2 {
			return
		}
		defer task.Sleep(ctx, c.rt, min(missedFor/8, longestDiscoverPause))
		known := c.Roster()
		var addresses []string
		if len(contacts) > 0 {
			addresses = append(addresses, contacts[c.rt.Random()%uint64(len(contacts))])
		}
		metas := known.WithRole(config.Meta)
		addresses = append(addresses, metas[c.rt.Random()%uint64(len(metas))].Address)
		if missedFor > longOutage {
			addresses = append(addresses, known.Nodes[c.rt.Random()%uint64(len(known.Nodes))].Address)
		}
		addresses = slices.Compact(addresses)
		ctx, cancel := c.rt.WithTimeout(ctx, discoverTimeout)
		defer cancel()
		task.Each(c.rt, len(addresses), len(addresses), func(i int) {
			if response := (&Response{}); c.network.Call(ctx, addresses[i], hearsayRoute, &RosterRequest{Version: known.Version}, response) == nil {
				c.adopt(response.Roster)
			}
		})
	})
}

package meta

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/task"
)

const (
	// doubtAfter without an answer from the root group, a node doubts its roster.
	doubtAfter  = 250 * time.Millisecond
	seekTimeout = time.Second
	// A root group that stays away is more likely down than elsewhere, and a
	// thousand nodes must not keep calling each other meanwhile.
	longestSeekPause = 8 * time.Second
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

// Seeker finds a node's cluster as long as one of its contacts, or any one node
// that it has ever known, is still there.
type Seeker struct {
	Client   *Client
	Contacts []string

	notBefore time.Duration
}

// Seek asks around for a newer roster, if the root group is not where this one says.
func (s *Seeker) Seek(ctx context.Context) {
	c := s.Client
	known, missedFor := c.Roster(), c.missedFor(roster.RootGroup)
	if missedFor < doubtAfter || c.rt.Elapsed() < s.notBefore {
		return
	}
	s.notBefore = c.rt.Elapsed() + min(missedFor/8, longestSeekPause)
	addresses := []string{anyOf(c.rt, known.WithRole(config.Meta)).Address}
	if len(s.Contacts) > 0 {
		addresses = append(addresses, anyOf(c.rt, s.Contacts))
	}
	if missedFor > longOutage {
		addresses = append(addresses, anyOf(c.rt, known.Nodes).Address)
	}
	task.Each(c.rt, len(addresses), len(addresses), func(i int) { c.borrowRoster(ctx, addresses[i]) })
}

// borrowRoster adopts a node's roster, if that is newer.
func (c *Client) borrowRoster(ctx context.Context, address string) {
	ctx, cancel := c.rt.WithTimeout(ctx, seekTimeout)
	defer cancel()
	if response := (&Response{}); c.network.Call(ctx, address, hearsayRoute, &RosterRequest{Version: c.Roster().Version}, response) == nil {
		c.adopt(response.Roster)
	}
}

// InTouch reports whether the root group answered when it was last asked.
func (c *Client) InTouch() bool { return c.missedFor(roster.RootGroup) == 0 }

func anyOf[T any](rt task.Runtime, choices []T) T { return choices[rt.Random()%uint64(len(choices))] }

package meta

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// doubtAfter is how long the root group may be silent before a node doubts its roster.
	doubtAfter  = 250 * time.Millisecond
	seekTimeout = time.Second
	// A root group that stays away is more likely down than elsewhere, and a
	// thousand nodes must not keep calling each other meanwhile.
	longestSeekPause = 8 * time.Second
)

// A roster says who is a member and which keys are valid, so it is taken only from a
// meta node. Any other node is asked only where the meta nodes are.
var (
	knownRosterRoute   = rpc.Route{Name: "meta.known_roster"}
	metaAddressesRoute = rpc.Route{Name: "node.directions"}
)

// knownRoster answers even without a leader. Every roster was once committed, so
// the newer of two is the better.
func (s *Server) knownRoster(ctx context.Context, request *RosterRequest) (*Response, error) {
	current := s.client.Roster()
	if current.Version <= request.Version {
		return &Response{}, nil
	}
	if isWitness(rpc.CallerOf(ctx).Role) || s.awaitLoan(ctx, current) {
		return &Response{Roster: current}, nil
	}
	// That one has waited before it was kept, and a gateway may need its keys to take the operator's word for a recovery.
	if kept := s.client.CachedRoster(); kept.GetVersion() > request.Version && kept.Version <= current.Version {
		return &Response{Roster: kept}, nil
	}
	return nil, ErrUnavailable
}

// GiveMetaAddresses lets any node ask this one where the meta nodes are.
func (c *Client) GiveMetaAddresses(mux rpc.Mux, role config.Role) {
	rpc.Handle(mux, metaAddressesRoute, func(ctx context.Context, request *MetaAddressesRequest) (*MetaAddresses, error) {
		if caller := rpc.CallerOf(ctx); request.RevivedAddress != "" {
			c.redirectTo(ctx, rpc.Target{Role: caller.Role, Name: caller.Name, RevivedAt: caller.RevivedAt, Address: request.RevivedAddress}.String())
		}
		known := c.Roster()
		answer := metaAddressesIn(known)
		answer.Revived = c.redirects.inUse(known)
		if answer.VettedForNs = int64(c.vetting.firstHandFor()); request.WithEndedKeys {
			answer.EndedKeys = proofsToPassOn(known, role)
		}
		return answer, nil
	})
}

// metaAddressesIn returns what a node tells others. Before its first roster it keeps back the removals and revivals that its identity
// names. It could hand out no roster that has them, and polls would take it for a node that has missed a recovery, and not count it.
func metaAddressesIn(known *roster.Roster) *MetaAddresses {
	said := &MetaAddresses{Version: known.Version}
	if known.Version == 0 {
		for _, n := range known.WithRole(config.Meta) {
			said.Targets = append(said.Targets, rpc.Target{Role: n.Role, Name: n.Name, Address: n.Address}.String())
		}
		return said
	}
	said.Targets = metaTargets(known)
	for _, n := range known.Removed {
		if n.Role == string(config.Meta) {
			said.Removed = append(said.Removed, n.Name)
		}
	}
	return said
}

func metaTargets(known *roster.Roster) (targets []string) {
	for _, n := range known.WithRole(config.Meta) {
		targets = append(targets, n.Target())
	}
	return targets
}

// Discovery finds a node's cluster as long as one of its contacts, or any one node
// that it has ever known, is still there.
type Discovery struct {
	Client   *Client
	Contacts []string

	notBefore time.Duration
}

// Discover asks around for a newer roster, if the root group is not where this one says.
func (d *Discovery) Discover(ctx context.Context) {
	c := d.Client
	known, missedFor := c.Roster(), c.missedFor(roster.RootGroup)
	if missedFor < doubtAfter || c.rt.Elapsed() < d.notBefore {
		return
	}
	d.notBefore = c.rt.Elapsed() + min(missedFor/8, longestSeekPause)
	task.All(c.rt, func() {
		c.borrowRoster(ctx, anyOf(c.rt, known.WithRole(config.Meta)).Target())
	}, func() {
		c.followAny(ctx, d.Contacts)
	}, func() {
		if missedFor > longOutage {
			said := c.askMetaAddresses(ctx, anyOf(c.rt, known.Nodes))
			leads := slices.Concat(c.redirects.inUse(known), d.Contacts, said.Revived[:min(len(said.Revived), maxLeads)])
			task.All(c.rt, func() { c.followAny(ctx, said.Targets) }, func() { c.redirectTo(ctx, leads...) })
		}
	})
}

func (c *Client) askMetaAddresses(ctx context.Context, of *roster.Node) *MetaAddresses {
	ctx, cancel := c.rt.WithTimeout(ctx, seekTimeout)
	defer cancel()
	if metaAddresses := (&MetaAddresses{}); c.network.Call(ctx, of.Target(), metaAddressesRoute, &MetaAddressesRequest{}, metaAddresses) == nil {
		return metaAddresses
	}
	return &MetaAddresses{}
}

// followAny asks one of the targets that are new to this node for its roster. They may be
// out of date or made up, so only a meta node whose certificate is not known to have ended will do.
func (c *Client) followAny(ctx context.Context, targets []string) {
	known := c.Roster()
	var leads []string
	for _, text := range targets {
		target, err := rpc.ParseTarget(text)
		member := known.Node(target.Name)
		target.RevivedAt = max(target.RevivedAt, member.GetRevivedAt())
		if err == nil && target.Role == string(config.Meta) && !known.WasRemoved(target.Name) && target.String() != member.Target() {
			leads = append(leads, target.String())
		}
	}
	if len(leads) > 0 {
		c.borrowRoster(ctx, anyOf(c.rt, leads))
	}
}

// borrowRoster adopts a meta node's roster, if that is newer.
func (c *Client) borrowRoster(ctx context.Context, target string) {
	ctx, cancel := c.rt.WithTimeout(ctx, seekTimeout)
	defer cancel()
	if response := (&Response{}); c.network.Call(ctx, target, knownRosterRoute, &RosterRequest{Version: c.Roster().Version}, response) == nil {
		c.adopt(response.wholeRoster())
	}
}

// InTouch reports whether the root group answered when it was last asked.
func (c *Client) InTouch() bool { return c.missedFor(roster.RootGroup) == 0 }

func anyOf[T any](rt task.Runtime, choices []T) T { return choices[rt.Random()%uint64(len(choices))] }

// awaitsRecoveredRoster reports whether the operator has just accepted a loss, and the root group has yet to answer.
func (s *Server) awaitsRecoveredRoster() bool {
	return s.rt.Elapsed() < time.Duration(s.recoveringUntil.Load()) && !s.client.InTouch()
}

// seekRecoveredRoster asks all meta nodes in a recovery. The root group may be back on other nodes,
// and the shards need its roster before the operator's word lapses.
func (s *Server) seekRecoveredRoster(ctx context.Context) {
	if s.awaitsRecoveredRoster() {
		metas := s.client.Roster().WithRole(config.Meta)
		task.Each(s.rt, len(metas), len(metas), func(i int) { s.client.borrowRoster(ctx, metas[i].Target()) })
	}
}

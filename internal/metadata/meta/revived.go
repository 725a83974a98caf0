package meta

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Only a running root group can record where a meta node was revived. If all have moved, none starts before they have found
// each other and the operator's gateway. So they announce themselves, and each node passes its calls on to the new address.
// That ends no certificate and changes no roster: the node is believed no more than if it had taken over its old address.

const (
	announcePause = 2 * time.Second
	// redirectLife outlasts the pause between two attempts at discovery, each of which renews it.
	redirectLife = 2*longestSeekPause + 4*seekTimeout
)

// redirects is a network that finds revived meta nodes under their old targets.
type redirects struct {
	rpc.Network
	rt task.Runtime

	changing sync.Mutex
	// byOldTarget is nil on nearly all nodes. A map is never changed once it is here.
	byOldTarget atomic.Pointer[map[string]redirect]
}

type redirect struct {
	to    rpc.Target
	until time.Duration
}

// RedirectedNetwork returns the client's network for the node's other calls.
func (c *Client) RedirectedNetwork() rpc.Network { return c.redirects }

func (r *redirects) Call(ctx context.Context, target string, route rpc.Route, request, response rpc.Message) error {
	return r.Network.Call(ctx, r.resolve(target), route, request, response)
}

func (r *redirects) Send(target string, route rpc.Route, message rpc.Message) error {
	return r.Network.Send(r.resolve(target), route, message)
}

func (r *redirects) resolve(target string) string {
	if all := r.byOldTarget.Load(); all != nil {
		if found, ok := (*all)[target]; ok && r.rt.Elapsed() < found.until {
			return found.to.String()
		}
	}
	return target
}

// add prefers the later of two certificates.
func (r *redirects) add(from string, to rpc.Target) {
	r.changing.Lock()
	defer r.changing.Unlock()
	next, now := map[string]redirect{}, r.rt.Elapsed()
	if all := r.byOldTarget.Load(); all != nil {
		maps.Copy(next, *all)
	}
	maps.DeleteFunc(next, func(_ string, found redirect) bool { return found.until <= now })
	if next[from].to.RevivedAt <= to.RevivedAt {
		next[from] = redirect{to, now + redirectLife}
	}
	r.byOldTarget.Store(&next)
}

// inUse returns the new targets of a roster's meta nodes.
func (r *redirects) inUse(known *roster.Roster) (targets []string) {
	if r.byOldTarget.Load() == nil {
		return nil
	}
	for _, n := range known.WithRole(config.Meta) {
		if target := r.resolve(n.Target()); target != n.Target() {
			targets = append(targets, target)
		}
	}
	return targets
}

// redirectTo checks leads, which may be made up. One counts if a later certificate than the
// roster's answers there, and none at the old address, so that a thief draws no calls from a node that runs.
func (c *Client) redirectTo(ctx context.Context, leads ...string) {
	ctx, cancel := c.rt.WithTimeout(ctx, seekTimeout)
	defer cancel()
	answers := func(target string) bool {
		return c.redirects.Network.Call(ctx, target, metaAddressesRoute, &MetaAddressesRequest{}, &MetaAddresses{}) == nil
	}
	known := c.Roster()
	leads = slices.Compact(slices.Sorted(slices.Values(leads)))
	task.Each(c.rt, len(leads), len(leads), func(i int) {
		lead, err := rpc.ParseTarget(leads[i])
		member := known.Node(lead.Name)
		if err != nil || member.GetRole() != string(config.Meta) || lead.Role != member.Role ||
			known.WasRemoved(lead.Name) || lead.RevivedAt <= member.RevivedAt || lead.Address == member.Address {
			return
		}
		var there, atOld bool
		task.All(c.rt, func() { there = answers(leads[i]) }, func() { atOld = answers(member.Target()) })
		if there && !atOld {
			c.redirects.add(member.Target(), lead)
		}
	})
}

// AnnounceRevival has a revived meta node say where it is, until ctx ends: to all nodes
// while the root group is away, and otherwise to those that do not reach it.
func (c *Client) AnnounceRevival(ctx context.Context, self config.Node) {
	task.Every(ctx, c.rt, announcePause, func() {
		known, away := c.Roster(), c.missedFor(roster.RootGroup) > longOutage
		var targets []string
		if away {
			targets = slices.Clone(self.Contacts) // Those revived before this one, and itself.
		}
		for _, n := range known.Nodes {
			if (away || n.Down) && !known.WasRemoved(n.Name) {
				targets = append(targets, n.Target())
			}
		}
		ctx, cancel := c.rt.WithTimeout(ctx, 2*seekTimeout)
		defer cancel()
		task.Each(c.rt, len(targets), len(targets), func(i int) { // The next round is the retry.
			_ = c.network.Call(ctx, targets[i], metaAddressesRoute, &MetaAddressesRequest{RevivedAddress: self.Address}, &MetaAddresses{})
		})
	})
}

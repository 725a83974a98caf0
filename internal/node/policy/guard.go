package policy

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
)

// startupWait is how long after its start a store makes callers wait for its first
// roster, since one of them may have been removed while the store was down. After that
// it goes by the roster that it kept, so that reads and writes do not need the root group.
const startupWait = time.Second

// Members is a node's knowledge of its cluster.
type Members interface {
	Roster() *roster.Roster
	// Informed is closed once the roster is newer than the start of this process.
	Informed() <-chan struct{}
	// Vetted returns nil once the roster can be trusted to say which meta nodes are members.
	Vetted(context.Context) error
	// Confirmed is Vetted that two removed meta nodes cannot satisfy by themselves.
	Confirmed(context.Context) error
}

// Guard holds one node's peers to the rules.
type Guard struct {
	// Members must be set before the first call arrives, and on a store Granted too.
	Members Members
	Granted func(reader string, id *store.CopyID) bool
	// Speaks is this program's range, unless a simulation sets another.
	Speaks protocol.Range

	rt        task.Runtime
	self      config.Node
	waitUntil time.Duration
	refusals  refusals
	exclusion exclusion
}

// NewGuard returns the guard of a node that is starting.
func NewGuard(rt task.Runtime, self config.Node, logger *slog.Logger) *Guard {
	return &Guard{Speaks: protocol.Spoken(), rt: rt, self: self, waitUntil: rt.Elapsed() + startupWait, refusals: refusals{rt: rt, logger: logger}}
}

// Protect returns handlers that first check each call. They do so every time, so a
// connection that was opened before its node's removal is of no use after it.
func (g *Guard) Protect(mux rpc.Mux) rpc.Mux {
	protected := rpc.Mux{}
	for name, serve := range mux {
		rule, ruled := routes[name]
		if !ruled {
			rule.check = func(*call, protocol.Field) error { return lacksRule(name) }
		}
		protected[name] = func(ctx context.Context, request []byte) (rpc.Message, error) {
			caller := rpc.CallerOf(ctx)
			c := &call{Guard: g, caller: caller, role: roleOf(caller)}
			if !rule.immediate {
				g.awaitRoster(ctx)
				if err := c.awaitVetting(ctx, rule); err != nil {
					return nil, err
				}
			}
			if refusal := c.judge(name, rule, request); refusal != nil {
				g.refusals.note("refused a call from another node", caller.Name, refusal)
				return nil, refusal
			}
			response, err := serve(ctx, request)
			c.withholdKeys(response)
			return response, err
		}
	}
	return protected
}

func (g *Guard) awaitRoster(ctx context.Context) {
	if g.self.Role != config.Store {
		return
	}
	if left := g.waitUntil - g.rt.Elapsed(); left > 0 {
		g.rt.Wait(ctx, g.Members.Informed(), left)
	}
}

// awaitVetting keeps a node from obeying a meta node whose removal it has missed. A store rather
// does nothing. A meta node only waits a moment after its start, as the others may need its vote to answer at all.
func (c *call) awaitVetting(ctx context.Context, rule route) error {
	switch left := c.waitUntil - c.rt.Elapsed(); {
	case c.role != metas:
	case c.self.Role == config.Store && c.checkMembership(c.caller.Identity) == nil:
		if rule.destructive {
			return c.Members.Confirmed(ctx)
		}
		return c.Members.Vetted(ctx)
	case c.self.Role == config.Meta && left > 0:
		ctx, cancel := c.rt.WithTimeout(ctx, left)
		defer cancel()
		_ = c.Members.Vetted(ctx)
	}
	return nil
}

func (c *call) judge(name string, rule route, request []byte) *rpc.Refusal {
	if version := c.Speaks.InForce(c.Members.Roster().ClusterVersion); !c.caller.Speaks.Contains(version) {
		return refuse(rpc.Incompatible, "%s speaks %v of the protocol between nodes, and %s speaks version %d",
			c.caller.Name, c.caller.Speaks, c.self.Name, version)
	}
	if refusal := c.checkMembership(c.caller.Identity); refusal != nil && !rule.open {
		return refusal
	}
	var err error
	if rule.schema != nil {
		err = rule.schema.Check(request)
	}
	if err == nil {
		err = rule.check(c, protocol.Field{Bytes: request})
	}
	if err != nil {
		return refuse(rpc.Forbidden, "%s refuses %s from %s: %v", c.self.Name, name, c.caller.Name, err)
	}
	return nil
}

// checkMembership lets a node pass that the roster has never heard of. The authority has
// certified it, and it may have joined a moment ago.
func (g *Guard) checkMembership(who rpc.Identity) *rpc.Refusal {
	current := g.Members.Roster()
	switch conflicting := current.ConflictingNode(&roster.Node{Id: who.ID, Name: who.Name, Serial: who.Serial, RevivedAt: who.RevivedAt}); {
	case conflicting == nil:
		return nil
	case current.WasRemoved(who.Name):
		return refuse(rpc.Removed, "%s is no longer a member", who.Name)
	case conflicting.Name == who.Name && conflicting.RevivedAt > who.RevivedAt:
		return refuse(rpc.Removed, "%s was revived at %s", conflicting.Name, conflicting.Address)
	default:
		return refuse(rpc.Duplicate, "the cluster gave this node's name or id to %s at %s", conflicting.Name, conflicting.Address)
	}
}

// Restricts reports whether the transport must keep a peer from using much of this node. The
// rights of any other member let it do worse than that.
func (g *Guard) Restricts(who rpc.Identity) bool {
	return roleOf(rpc.Caller{Identity: who})&(writers|metas) == 0 || g.checkMembership(who) != nil
}

// withholdKeys takes out of a roster what the caller may not know. A node that serves no users gets the keys only under seal.
func (c *call) withholdKeys(message rpc.Message) {
	response, ok := message.(*meta.Response)
	if !ok || response.GetRoster() == nil || c.role == metas && !c.hasJustEnded(response.Roster) {
		return
	}
	whole := response.Roster
	response.Roster = whole.WithNodes(whole.Nodes)
	if response.Roster.SealSalt = ""; c.role&(stores|repackers) != 0 {
		response.Roster.Keys, response.Roster.ClusterKeys = nil, nil
		response.Roster.SealedAccess = whole.WithNodes(c.Members.Roster().Nodes).SealAccess(c.self.WitnessKey) // An answer may lack nodes.
		response.Roster.SealedKeyIds = whole.SealKeyIDs(c.self.WitnessKey)
	}
}

// hasJustEnded reports whether the caller's certificate was ended while its call was under way.
func (c *call) hasJustEnded(answer *roster.Roster) bool {
	who := c.caller.Identity
	return answer.WasRemoved(who.Name) || answer.Node(who.Name).GetRevivedAt() > who.RevivedAt || c.checkMembership(who) != nil
}

func refuse(reason rpc.Reason, format string, args ...any) *rpc.Refusal {
	return &rpc.Refusal{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

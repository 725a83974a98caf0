package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/health"
	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// attemptTimeout is about the longest that the others take to replace a silent leader.
	attemptTimeout = 1500 * time.Millisecond
	// A node's circuit breaker opens if an attempt times out there, and it has answered nothing for
	// silentAfter. avoidFor outlasts the election that follows, and a second one.
	silentAfter, avoidFor = time.Second, 5 * time.Second
	// retryTimeout is how long new attempts at one request are made.
	retryTimeout = 10 * time.Second
	// A group that has not answered for longer than any election is asked less often,
	// or all the cluster's retries would add up to a storm.
	longOutage  = 4 * time.Second
	outagePause = 250 * time.Millisecond
)

var (
	// ErrOverloaded means that a request was turned away, and had no effect.
	ErrOverloaded = errors.New("the metadata service is overloaded")
	// ErrUnavailable means that no answer came. A command may still take effect.
	ErrUnavailable = errors.New("the metadata service did not answer")
	// ErrTimeUnknown refuses what rests on the time, while a group cannot tell it.
	ErrTimeUnknown = errors.New("the clocks of the meta nodes disagree")
)

// Client talks to the leaders of all groups.
type Client struct {
	// Phases times the changes of the whole process.
	Phases metrics.Phases

	rt       task.Runtime
	network  rpc.Network
	groups   []groupClient
	breakers *health.Breakers[uint64]
	outliers *health.Outliers
	// successorWaits are the waits for a successor, by the node that is silent.
	successorWaits *task.Jobs[uint64]
	detours        detours
	redirects      *redirects

	// process tells this process's Elapsed from that of all others. It is zero until Identify.
	process atomic.Uint64

	// heard is about the last time that any shard has told, and wallLead how far the wall clock was ahead of Elapsed at the last reading.
	heard, wallLead atomic.Int64
	// usualCommit is a moving mean of the times that commits take.
	usualCommit atomic.Int64

	// notices is the number of the last one.
	notices atomic.Uint64
	grid    gridClock

	// vetting is nil unless VetMetaNodes was called.
	vetting *vetting

	adopting sync.Mutex
	roster   atomic.Pointer[roster.Roster]
	// adopted is notified after each change of the roster.
	adopted task.Signal
	// kept is the roster that the process would start with, as its RosterCache has it.
	kept atomic.Pointer[roster.Roster]
	// witnessed is set on a store, and former may be. See access_former.go.
	witnessed func() *timeline.Point
	former    atomic.Pointer[roster.FormerAccess]
	lost      atomic.Pointer[[]*roster.FormerAccess]
	// informed is closed once the root group has answered.
	informed     chan struct{}
	informedOnce sync.Once
	// refreshes bounds the calls under way that may be answered with a copy of the roster.
	refreshes *flow.Limit

	lastRootAnswer atomic.Pointer[rootAnswer]
	// rootMissed is notified after each failed attempt at the root group.
	rootMissed task.Signal
}

type groupClient struct {
	// leader is the node to try first.
	leader atomic.Uint64
	// missedAt is when the first attempt since the last answer failed, or zero.
	missedAt atomic.Int64
	// lastMissedAt is when the latest attempt failed.
	lastMissedAt atomic.Int64
	// foundAt is when the group last answered after such a failure.
	foundAt atomic.Int64
	// refusedAt is when a request was last turned away for overload, or zero.
	refusedAt atomic.Int64

	time shardTime

	commands, essentials commandQueue
	lookups, listings    queryQueue
}

// NewClient returns a client that knows the cluster's founders. Heartbeat teaches it the rest.
func NewClient(rt task.Runtime, network rpc.Network, cluster config.Cluster) *Client {
	redirected := &redirects{Network: network, rt: rt}
	c := &Client{rt: rt, network: redirected, redirects: redirected, groups: make([]groupClient, cluster.Shards+1), outliers: health.NewOutliers()}
	c.breakers = health.NewBreakers[uint64](rt, avoidFor, avoidFor)
	c.informed, c.successorWaits = make(chan struct{}), task.NewJobs[uint64](rt)
	c.adopted, c.rootMissed = task.NewSignal(), task.NewSignal()
	c.detours.unreached, c.detours.checks, c.detours.searches = map[uint64]detour{}, task.NewJobs[uint64](rt), task.NewJobs[uint64](rt)
	c.refreshes = flow.NewLimit(rt, flow.Config{Capacity: refreshesAtOnce, OperatorRoom: refreshesAtOnce, Queue: flow.Unbounded, Wait: retryTimeout})
	c.roster.Store(roster.Founding(cluster))
	for shard := uint32(1); int(shard) <= cluster.Shards; shard++ {
		g := &c.groups[shard]
		g.commands.serve(c, shard, commandLimits)
		g.essentials.serve(c, shard, essentialLimits)
		g.lookups.serve(c, shard, lookupLimits)
		g.listings.serve(c, shard, listingLimits)
	}
	return c
}

// Roster returns the newest roster that this process has seen.
func (c *Client) Roster() *roster.Roster { return c.roster.Load() }

// Informed is closed once the roster is newer than the start of this process.
func (c *Client) Informed() <-chan struct{} { return c.informed }

// Shards is how many shards there are. They count from 1.
func (c *Client) Shards() int { return len(c.groups) - 1 }

// LateCommit is a time that few of this process's commits have lately exceeded.
func (c *Client) LateCommit() time.Duration { return c.outliers.Threshold() }

// UsualCommit is about how long this process's last few commits took.
func (c *Client) UsualCommit() time.Duration { return time.Duration(c.usualCommit.Load()) }

// noteCommit lets one commit no more than double the mean. Of two at the same moment, one may be overlooked.
func (c *Client) noteCommit(took time.Duration) {
	const weight = 8
	usual := max(c.UsualCommit(), 10*time.Millisecond)
	c.usualCommit.Store(int64(usual + min((took-usual)/weight, usual)))
}

// EachShard calls work for all shards at once, and joins their errors.
func (c *Client) EachShard(work func(shard uint32) error) error {
	errs := make([]error, c.Shards())
	task.Each(c.rt, len(errs), len(errs), func(i int) { errs[i] = work(uint32(i + 1)) })
	return errors.Join(errs...)
}

func (c *Client) adopt(newer *roster.Roster) {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	if follows(newer, c.Roster()) {
		c.replaceRoster(newer)
	}
}

// follows reports whether a roster, which may be nil, may take a known one's place. See lostroster.go.
func follows(next, known *roster.Roster) bool {
	return next.GetVersion() > known.Version && next.EditedAt >= known.EditedAt
}

// replaceRoster needs c.adopting.
func (c *Client) replaceRoster(next *roster.Roster) {
	c.keepFormerAccess(c.Roster(), next)
	c.keepLostAccess(c.Roster(), next)
	c.roster.Store(next.CloneVT())
	c.adopted.Notify()
}

func (c *Client) address(node uint64) string { return c.Roster().NodeByID(node).Target() }
func (c *Client) name(node uint64) string    { return c.Roster().NodeByID(node).GetName() }

// call finds a group's leader and gets its answer. It also reports whether the
// request was repeated after an attempt of unknown outcome.
func (c *Client) call(ctx context.Context, group uint32, route rpc.Route, request rpc.Message, timeout time.Duration) (response *Response, repeated bool, err error) {
	return c.callAfter(ctx, nil, group, route, request, timeout)
}

// choose returns the node to try next: the believed leader if a replica has just named it,
// and otherwise the first from there on whose circuit breaker is closed.
func (c *Client) choose(group uint32, named uint64) uint64 {
	replicas := c.Roster().Groups[group].Holders()
	believed := cmp.Or(c.groups[group].leader.Load(), replicas[0])
	node := believed
	for range len(replicas) + 1 {
		if believed == named || !c.breakers.IsOpen(node) {
			return node
		}
		node = after(node, replicas)
	}
	return believed
}

func after(node uint64, replicas []uint64) uint64 {
	return replicas[(slices.Index(replicas, node)+1)%len(replicas)]
}

// callAfter is call for a request whose first attempt may have been made already.
func (c *Client) callAfter(ctx context.Context, first *attempt, group uint32, route rpc.Route, request rpc.Message, timeout time.Duration) (response *Response, repeated bool, err error) {
	leader, began := &c.groups[group].leader, c.rt.Elapsed()
	if first != nil {
		began = first.sent
	}
	deadline, lacksPanel, unanswered := began+retryTimeout, false, 0
	backoff := task.Backoff{First: 2 * time.Millisecond, Longest: 50 * time.Millisecond}
	_, mayStep := request.(*ProposeRequest)
	for named := uint64(0); first != nil || ctx.Err() == nil && c.rt.Elapsed() < deadline; first, named, mayStep = nil, response.Leader, false {
		believed := leader.Load()
		if unanswered >= len(c.Roster().Groups[group].Holders()) {
			named = believed // No other replica can name a node that is being avoided, so that has its turn too.
		}
		if first == nil {
			first = new(c.attempt(ctx, c.choose(group, named), route, request, timeout))
		} else if believed != first.node && believed != 0 && first.response.Status != Status_STATUS_ANSWERED {
			believed = first.node // Another request has moved on from that node, and may have found the leader.
		}
		if proposal, ok := request.(*ProposeRequest); ok {
			proposal.Late = 0 // A repeat would count the same commits again, perhaps against another node.
		}
		node, sent, err := first.node, first.sent, first.err
		response, lacksPanel = first.response, lacksPanel || first.response.LacksPanel
		if unanswered++; err == nil {
			unanswered = 0
		}
		if extended := c.rt.Elapsed() - sent - timeout; extended > 0 {
			deadline = min(deadline+extended, began+longestCall) // The node was working on it for so much longer.
		}
		switch {
		case err == nil && response.Status == Status_STATUS_ANSWERED:
			c.found(group, believed, node)
			if err := catalog.UnpackAll(response.Answers); err != nil {
				return nil, repeated, fmt.Errorf("%w: %w", unavailable(group), err)
			}
			return response, repeated, nil
		case err == nil && response.Status == Status_STATUS_OVERLOADED && !repeated:
			c.found(group, believed, node)
			return nil, false, c.refuse(group)
		case rpc.ReasonOf(err) == rpc.Forbidden:
			return nil, repeated, fmt.Errorf("%w: %w", unavailable(group), err)
		case err == nil && response.Status == Status_STATUS_UNKNOWN, err != nil && !errors.Is(err, rpc.ErrNotSent):
			repeated = true
		case response.Leader != 0 && c.address(response.Leader) == "":
			c.borrowRoster(ctx, c.address(node)) // Whoever names a leader knows where it is.
		case response.Leader != 0:
			if c.heardOfLeader(group, response.Leader); mayStep {
				sender.From(ctx).Progress() // One redirect takes no fault. More of them are a search for a leader, which stalls a request.
			}
		}
		// A caller that has left says nothing about a shard. Heartbeats give up sooner than an
		// attempt does, and must still count against the root group; the next one clears that.
		if ctx.Err() == nil || group == roster.RootGroup {
			c.noteMiss(group)
		}
		if c.IsDown(group) || c.isRoutineHeartbeat(request) {
			backoff.Longest = outagePause
		}
		if ctx.Err() == nil {
			leader.CompareAndSwap(believed, cmp.Or(response.Leader, after(node, c.Roster().Groups[group].Holders())))
		}
		if c.IsDown(group) && ctx.Value(onlyWhileUp{}) != nil {
			break
		}
		backoff.Sleep(ctx, c.rt)
	}
	if lacksPanel {
		return nil, repeated, fmt.Errorf("%w, which waits for a majority of the stores in its panel", unavailable(group))
	}
	return nil, repeated, unavailable(group)
}

func (c *Client) noteMiss(group uint32) {
	g, now := &c.groups[group], c.rt.Elapsed()
	g.lastMissedAt.Store(int64(now))
	g.missedAt.CompareAndSwap(0, int64(now))
	if group == roster.RootGroup {
		c.rootMissed.Notify()
	}
}

// found notes that a node has answered as a group's leader.
func (c *Client) found(group uint32, believed, node uint64) {
	g := &c.groups[group]
	if node != believed {
		g.leader.CompareAndSwap(believed, node)
	}
	if g.missedAt.Load() != 0 {
		g.foundAt.Store(int64(c.rt.Elapsed()))
		g.missedAt.Store(0)
	}
}

// attempt is one call to one node, and what came of it.
type attempt struct {
	node     uint64
	sent     time.Duration
	response *Response
	err      error
}

func (c *Client) attempt(ctx context.Context, node uint64, route rpc.Route, request rpc.Message, timeout time.Duration) attempt {
	sent, response := c.rt.Elapsed(), &Response{}
	limited, cancel := c.withProbes(ctx, node, request, timeout)
	defer cancel()
	begun := c.breakers.Begin(node, cancel)
	err := c.callNode(limited, node, route, request, response)
	if err == nil {
		begun.Answered(c.rt.Elapsed())
	} else if cancelled := begun.Failed(); !cancelled && limited.Err() != nil && ctx.Err() == nil {
		c.breakers.TripIfSilent(node, silentAfter) // The attempt has timed out.
	}
	return attempt{node, sent, response, err}
}

// missedFor is how long attempts at a group have been failing.
func (c *Client) missedFor(group uint32) time.Duration {
	if at := c.groups[group].missedAt.Load(); at != 0 {
		return c.rt.Elapsed() - time.Duration(at)
	}
	return 0
}

// IsDown reports whether this process's attempts at a shard have gone on failing for longer than
// any election takes. A failure after which nobody has asked again does not show that.
func (c *Client) IsDown(shard uint32) bool {
	if int(shard) >= len(c.groups) {
		return false // A writer has made up a slab's id.
	}
	g := &c.groups[shard]
	first := g.missedAt.Load()
	return first != 0 && time.Duration(g.lastMissedAt.Load()-first) > longOutage
}

// CheckUp returns an ErrUnavailable for a shard that is down.
func (c *Client) CheckUp(shard uint32) error {
	if c.IsDown(shard) {
		return unavailable(shard)
	}
	return nil
}

func unavailable(group uint32) error { return fmt.Errorf("%w for shard %d", ErrUnavailable, group) }

package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A broken route or a firewall may keep a client from a leader that its followers still hear. No election helps
// then. So if a leader falls silent, or a replica names one that the client has failed to reach, the client probes it
// through each of the other replicas. If only such a probe is answered, the client sends that leader's requests
// the same way, until it can be reached again. The replica checks each as if it were its own.

// searchPause lies between the searches for a way to one node.
const searchPause = 250 * time.Millisecond

// detours are a client's ways to the meta nodes whose last call got no answer.
type detours struct {
	mu        sync.RWMutex
	unreached map[uint64]detour
	// checks are the probes of the direct way, and searches those of all ways.
	checks, searches *task.Jobs[uint64]
}

type detour struct {
	// through is the node that forwards, or zero. failed is the last one through which a call has failed.
	through, failed uint64
}

func (d *detours) to(node uint64) (way detour, unreached bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	way, unreached = d.unreached[node]
	return way, unreached
}

// take reports whether the way is a new one.
func (d *detours) take(node, through uint64) (isNew bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	way := d.unreached[node]
	d.unreached[node] = detour{through, way.failed}
	return way.through != through
}

// failed takes in a call to a node that was sent to a target. It ends a detour through that, as either may have died.
func (d *detours) failed(node, target uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	way := d.unreached[node]
	if way.through == target {
		way = detour{failed: target}
	}
	d.unreached[node] = way
}

func (d *detours) reached(node uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.unreached, node)
}

// heardOfLeader takes note that a replica has named a group's leader.
func (c *Client) heardOfLeader(group uint32, leader uint64) {
	if way, unreached := c.detours.to(leader); unreached && way.through == 0 {
		c.searchWay(group, leader)
	}
}

// searchWay probes a node directly. If that is not answered at once, it does so again, and through the other replicas
// of a group, so one lost message costs one probe and no detour. The way that has failed last comes last.
func (c *Client) searchWay(group uint32, node uint64) {
	c.detours.searches.Start(node, func() {
		ctx, cancel := c.rt.WithTimeout(context.Background(), probeTime)
		defer cancel()
		began, ways := c.rt.Elapsed(), append([]uint64{node, node}, c.otherHolders(group, node)...)
		before, _ := c.detours.to(node)
		task.Each(c.rt, len(ways), len(ways), func(i int) {
			if i > 0 && !task.Sleep(ctx, c.rt, probeGrace) {
				return
			}
			request, response, sent := &ProbeRequest{}, &Response{}, c.rt.Elapsed()
			if ways[i] != node {
				request.ForwardTo = node
			}
			if c.network.Call(ctx, c.address(ways[i]), probeRoute, request, response) != nil || response.Status == Status_STATUS_NOT_FORWARDED {
				return
			}
			lead := max(probeGrace, c.rt.Elapsed()-sent)
			if ways[i] == before.failed {
				lead *= 2
			}
			switch {
			case ways[i] == node:
				c.detours.reached(node)
			case !task.Sleep(ctx, c.rt, lead):
			case c.detours.take(node, ways[i]):
				c.breakers.TripIfSilent(node, 0) // That ends the attempts which have gone the old way.
			}
			cancel()
		})
		task.Sleep(context.Background(), c.rt, began+searchPause-c.rt.Elapsed())
	})
}

func (c *Client) otherHolders(group uint32, node uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(c.Roster().Groups[group].Holders()), func(id uint64) bool { return id == node })
}

// callNode makes one call to a meta node, by a detour if there is one.
func (c *Client) callNode(ctx context.Context, node uint64, route rpc.Route, request rpc.Message, response *Response) error {
	way, unreached := c.detours.to(node)
	target, forwardTo := node, forwardingOf(request)
	if way.through != 0 && forwardTo != nil {
		target, *forwardTo = way.through, node
		defer func() { *forwardTo = 0 }()
		c.checkDirectWay(node)
	}
	sent := c.rt.Elapsed()
	err := c.network.Call(ctx, c.address(target), route, request, response)
	switch {
	case err == nil && target == node && unreached:
		c.detours.reached(node)
	case err == nil && response.Status == Status_STATUS_NOT_FORWARDED:
		c.detours.failed(node, target)
		return fmt.Errorf("%w by %s", rpc.ErrNotSent, c.name(target))
	case err != nil && (ctx.Err() == nil || c.rt.Elapsed()-sent >= heartbeatTimeout): // Not if its caller has just left.
		c.detours.failed(node, target)
	}
	return err
}

func (c *Client) checkDirectWay(node uint64) {
	c.detours.checks.Start(node, func() {
		ctx, cancel := c.rt.WithTimeout(context.Background(), probeTime)
		defer cancel()
		if c.network.Call(ctx, c.address(node), probeRoute, &ProbeRequest{}, &Response{}) == nil {
			c.detours.reached(node)
		} else {
			c.rt.Wait(ctx, nil, task.Forever) // A refusal comes at once, and must not be asked for with every request.
		}
	})
}

// forwardingOf returns the field that names the node for which a request is meant, or nil if it has none.
func forwardingOf(request rpc.Message) *uint64 {
	switch r := request.(type) {
	case *ProposeRequest:
		return &r.ForwardTo
	case *ProposeAllRequest:
		return &r.ForwardTo
	case *AskRequest:
		return &r.ForwardTo
	case *ProbeRequest:
		return &r.ForwardTo
	case *WatchRequest:
		return &r.ForwardTo
	case *ScanRequest:
		return &r.ForwardTo
	case *ClaimRequest:
		return &r.ForwardTo
	case *RosterRequest:
		return &r.ForwardTo
	case *UsageRequest:
		return &r.ForwardTo
	case *RefreshCordonsRequest:
		return &r.ForwardTo
	default:
		return nil
	}
}

// handleOrForward registers a handler for the requests that are meant for this node.
func handleOrForward[R any, Request interface {
	*R
	rpc.Message
}](s *Server, mux rpc.Mux, route rpc.Route, serve func(context.Context, Request) (*Response, error)) {
	if forwardingOf(Request(new(R))) == nil {
		rpc.Handle(mux, route, serve)
		return
	}
	rpc.Handle(s.forwardable, route, serve)
	rpc.Handle(mux, route, func(ctx context.Context, request Request) (*Response, error) {
		if node := *forwardingOf(request); node != 0 {
			return s.forward(ctx, node, route, request)
		}
		return serve(ctx, request)
	})
}

func (s *Server) forward(ctx context.Context, node uint64, route rpc.Route, request rpc.Message) (*Response, error) {
	if s.client.Roster().NodeByID(node).GetRole() != string(config.Meta) {
		return &Response{Status: Status_STATUS_NOT_FORWARDED}, nil
	}
	ctx, cancel := s.rt.WithTimeout(ctx, longestCall)
	defer cancel()
	caller := rpc.CallerOf(ctx)
	sender := &roster.Node{Id: caller.ID, Name: caller.Name, Serial: caller.Serial, RevivedAt: caller.RevivedAt}
	response, forwarded := &Response{}, &ForwardedRequest{Route: route.Name, Request: rpc.Marshal(request), Sender: sender}
	err := s.client.network.Call(ctx, s.address(node), rpc.Route{Name: forwardedRoute.Name, Class: route.Class}, forwarded, response)
	switch {
	case errors.Is(err, rpc.ErrNotSent):
		return &Response{Status: Status_STATUS_NOT_FORWARDED}, nil
	case err != nil:
		return nil, errUnanswered // The cause might pass for a refusal of the sender, or for proof that nothing was done.
	}
	return response, nil
}

var errUnanswered = errors.New("the meta node that the request was forwarded to did not answer")

func (s *Server) takeForwarded(ctx context.Context, forwarded *ForwardedRequest) (rpc.Message, error) {
	serve := s.forwardable[forwarded.Route]
	if serve == nil {
		return nil, fmt.Errorf("%q cannot be forwarded", forwarded.Route)
	}
	return serve(ctx, forwarded.Request)
}

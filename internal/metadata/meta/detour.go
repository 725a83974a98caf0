package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A broken route or a firewall may keep a client from a leader that its followers still hear. No election helps
// then. So if a replica names a leader that the client has been failing to reach, the client sends that leader's
// requests through the replica, until it can be reached again. The replica checks each as if it were its own.

// detourAfter is longer than followers go on naming a leader that has died.
const detourAfter = time.Second

// detours are a client's ways to the meta nodes whose last call got no answer.
type detours struct {
	mu        sync.RWMutex
	unreached map[uint64]detour
	// checks are the probes of the direct way.
	checks *task.Jobs[uint64]
}

type detour struct {
	// since is when the first of the unanswered calls failed.
	since time.Duration
	// through is the node that forwards, or zero.
	through uint64
}

// consider takes note that a replica, asked at some moment, has named a leader.
func (d *detours) consider(leader, replica uint64, asked time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	through := cmp.Or(d.unreached[replica].through, replica) // No request is forwarded twice.
	if way, ok := d.unreached[leader]; ok && replica != leader && through != leader && asked-way.since >= detourAfter {
		d.unreached[leader] = detour{way.since, through}
	}
}

func (d *detours) to(node uint64) (way detour, unreached bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	way, unreached = d.unreached[node]
	return way, unreached
}

// failed also ends a detour, as the node may have died. If it has not, some replica will soon name it again.
func (d *detours) failed(node uint64, now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if way, ok := d.unreached[node]; ok {
		now = way.since
	}
	d.unreached[node] = detour{since: now}
}

func (d *detours) reached(node uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.unreached, node)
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
		c.detours.failed(node, c.rt.Elapsed())
		return fmt.Errorf("%w by %s", rpc.ErrNotSent, c.name(target))
	case err != nil && (ctx.Err() == nil || c.rt.Elapsed()-sent >= heartbeatTimeout): // Not if its caller has just left.
		c.detours.failed(node, c.rt.Elapsed())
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

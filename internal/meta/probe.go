package meta

import (
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/task"
)

// A timeout cannot tell a leader that is dead from one that is slow, and to send a slow
// leader the same request again makes it slower. So a client whose answer is late probes:
// it asks the node whether it is still working on the request. Each yes restarts the
// timeout. A node that is dead, cut off or has lost the request says no yes, and is
// given up as soon as it would be without probes. One that is too starved even to answer a
// probe in time gets the request again, but recognizes it by its number and does not redo it.
const (
	// The first probe leaves probeTime before the attempt would time out.
	probeTime  = time.Second
	probePause = 200 * time.Millisecond
	// longestCall bounds an attempt on both sides, however often the node says yes.
	longestCall = 30 * time.Second

	_ = uint(attemptTimeout - probeTime - probePause) // Asserts that a later probe has as long as the first.
)

// numbered is a request that can be probed for, unless its number is zero.
type numbered interface{ GetCall() uint64 }

func callOf(request any) uint64 {
	if r, ok := request.(numbered); ok {
		return r.GetCall()
	}
	return 0
}

func (c *Client) newCall() uint64 { return c.rt.Random() | 1 }

// withProbes returns a context for one attempt at a node. It ends once the timeout has
// passed, and the node has not said for an attemptTimeout that it is working on the request.
func (c *Client) withProbes(ctx context.Context, node uint64, request rpc.Message, timeout time.Duration) (context.Context, context.CancelFunc) {
	call := callOf(request)
	if call == 0 {
		return c.rt.WithTimeout(ctx, timeout)
	}
	ctx, cancel := context.WithCancel(ctx)
	began := c.rt.Elapsed()
	deadline := began + timeout
	disarm := c.alarms.set(c.rt, deadline-probeTime, func() {
		defer cancel()
		for next := deadline - probeTime; task.Sleep(ctx, c.rt, next-c.rt.Elapsed()) && c.rt.Elapsed() < deadline; {
			if c.probe(ctx, node, call, deadline-c.rt.Elapsed()) {
				deadline = min(c.rt.Elapsed()+attemptTimeout, began+longestCall)
			}
			next = min(c.rt.Elapsed()+probePause, deadline)
		}
	})
	return ctx, func() {
		disarm()
		cancel()
	}
}

func (c *Client) probe(ctx context.Context, node, call uint64, timeout time.Duration) (working bool) {
	ctx, cancel := c.rt.WithTimeout(ctx, timeout)
	defer cancel()
	response := &Response{}
	if c.network.Call(ctx, c.address(node), probeRoute, &ProbeRequest{Call: call}, response) != nil {
		return false
	}
	c.silent.heard(node, c.rt.Elapsed())
	return response.Status == Status_STATUS_ANSWERED
}

// callsInProgress are the requests that a node is working on, by their numbers.
type callsInProgress struct {
	mu    sync.Mutex
	calls map[uint64]*callInProgress
}

type callInProgress struct {
	// done is made when the request comes a second time.
	done     chan struct{}
	response *Response
}

// once serves a request, unless it is being served already. Then both get the same response.
func (p *callsInProgress) once(ctx context.Context, rt task.Runtime, call uint64, serve func() *Response) *Response {
	if call == 0 {
		return serve()
	}
	p.mu.Lock()
	if first := p.calls[call]; first != nil {
		if first.done == nil {
			first.done = make(chan struct{})
		}
		p.mu.Unlock()
		if !rt.Wait(ctx, first.done, task.Forever) {
			return &Response{Status: Status_STATUS_UNKNOWN}
		}
		return first.response
	}
	if p.calls == nil {
		p.calls = map[uint64]*callInProgress{}
	}
	first := &callInProgress{}
	p.calls[call] = first
	p.mu.Unlock()

	first.response = serve()
	p.mu.Lock()
	defer p.mu.Unlock()
	if delete(p.calls, call); first.done != nil {
		close(first.done)
	}
	return first.response
}

func (p *callsInProgress) answerProbe(_ context.Context, request *ProbeRequest) (*Response, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls[request.Call] == nil {
		return &Response{Status: Status_STATUS_UNKNOWN}, nil
	}
	return &Response{}, nil
}

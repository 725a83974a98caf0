package meta

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
)

// A timeout cannot tell a leader that is dead from one that is slow, and to send a slow
// leader the same request again makes it slower. So a client whose answer is late probes:
// it asks the node whether it is still working on the request. Each yes restarts the
// timeout. A node that is dead, cut off or has lost the request never says yes, and is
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
	disarm := c.rt.AfterFunc(timeout-probeTime, func() {
		defer cancel()
		for next := deadline - probeTime; task.Sleep(ctx, c.rt, next-c.rt.Elapsed()) && c.rt.Elapsed() < deadline; {
			if c.awaitSuccessor(node); c.probe(ctx, node, call, deadline-c.rt.Elapsed()) {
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
	if c.callNode(ctx, node, probeRoute, &ProbeRequest{Call: call}, response) != nil {
		return false
	}
	c.breakers.Heard(node)
	return response.Status == Status_STATUS_ANSWERED
}

// callsInProgress are the requests that a node is working on, by their numbers.
type callsInProgress struct {
	mu    sync.Mutex
	calls map[uint64]*callInProgress
}

type callInProgress struct {
	done     chan struct{}
	response atomic.Pointer[Response]
	// keptUntil is set on a call that outlasts its request, as its sender will come back for it.
	keptUntil time.Duration
}

func newCallInProgress() *callInProgress { return &callInProgress{done: make(chan struct{})} }

func (c *callInProgress) finish(response *Response) {
	c.response.Store(response)
	close(c.done)
}

func (c *callInProgress) await(ctx context.Context, rt task.Runtime) *Response {
	if c == nil || !rt.Wait(ctx, c.done, task.Forever) {
		return &Response{Status: Status_STATUS_UNKNOWN}
	}
	return c.response.Load()
}

// once serves a request, unless it is being served already. Then both get the same response.
func (p *callsInProgress) once(ctx context.Context, rt task.Runtime, call uint64, serve func() *Response) *Response {
	if call == 0 {
		return serve()
	}
	c := newCallInProgress()
	if first := p.keep(call, c, 0); first != c {
		response := first.await(ctx, rt)
		if ctx.Err() == nil {
			p.forget(call) // If that attempt has failed, the next must be a new one.
		}
		return response
	}
	defer p.forget(call)
	c.finish(serve())
	return c.response.Load()
}

// keep notes a call unless there is one of that number, and returns the one that there is then.
func (p *callsInProgress) keep(call uint64, c *callInProgress, until time.Duration) *callInProgress {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls == nil {
		p.calls = map[uint64]*callInProgress{}
	}
	if p.calls[call] == nil {
		p.calls[call], c.keptUntil = c, until
	}
	return p.calls[call]
}

func (p *callsInProgress) find(call uint64) *callInProgress {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.calls[call]
}

func (p *callsInProgress) forget(call uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.calls, call)
}

// forgetUnclaimed drops the calls whose senders have not come back.
func (p *callsInProgress) forgetUnclaimed(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.calls, func(_ uint64, c *callInProgress) bool { return c.keptUntil != 0 && c.keptUntil < now })
}

func (p *callsInProgress) answerProbe(_ context.Context, request *ProbeRequest) (*Response, error) {
	if p.find(request.Call) == nil {
		return &Response{Status: Status_STATUS_UNKNOWN}, nil
	}
	return &Response{}, nil
}

// awaitPending answers for a proposal that its round has left pending.
func (s *Server) awaitPending(ctx context.Context, request *ProbeRequest) (*Response, error) {
	ctx, cancel := s.rt.WithTimeout(ctx, longestCall)
	defer cancel()
	response := s.inProgress.find(request.Call).await(ctx, s.rt)
	if ctx.Err() == nil {
		s.inProgress.forget(request.Call)
	}
	return response, nil
}

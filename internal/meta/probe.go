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
// given up as soon as it would be without probes.
const (
	// The first probe leaves probeTime before the attempt would time out.
	probeTime  = time.Second
	probePause = 200 * time.Millisecond
	// longestCall bounds a call on both sides, however often the node says yes.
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
	c.rt.Go(func() {
		defer cancel()
		deadline := began + timeout
		for pause := timeout - probeTime; task.Sleep(ctx, c.rt, min(pause, deadline-c.rt.Elapsed())) && c.rt.Elapsed() < deadline; pause = probePause {
			if c.probe(ctx, node, call, deadline-c.rt.Elapsed()) {
				deadline = min(c.rt.Elapsed()+attemptTimeout, began+longestCall)
			}
		}
	})
	return ctx, cancel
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

// callsInProgress counts the requests that a node is working on, by their numbers.
type callsInProgress struct {
	mu    sync.Mutex
	count map[uint64]int
}

func (p *callsInProgress) add(call uint64, change int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count == nil {
		p.count = map[uint64]int{}
	}
	if p.count[call] += change; p.count[call] == 0 {
		delete(p.count, call)
	}
}

func (p *callsInProgress) answerProbe(_ context.Context, request *ProbeRequest) (*Response, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count[request.Call] == 0 {
		return &Response{Status: Status_STATUS_UNKNOWN}, nil
	}
	return &Response{}, nil
}

package rpc

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	"fernhill.example/quarry/internal/flow"
	"fernhill.example/quarry/internal/task"
)

// These bound one peer's calls in progress, long polls among them. Further
// calls are turned away: making them wait would hold up the messages behind them.
const (
	maxExpressCalls = 16 << 10
	maxExpressBytes = 256 << 20
)

// caller is the server's end of one Express stream.
type caller struct {
	server *server
	ctx    context.Context
	outbox *outbox
	calls  *flow.Limit
}

func (s *server) serveExpress(_ any, stream grpc.ServerStream) error {
	ctx, err := authenticated(stream.Context())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	c := &caller{server: s, ctx: ctx, outbox: newOutbox(&s.buffers), calls: flow.NewLimit(task.System(), flow.Config{Capacity: maxExpressBytes})}
	context.AfterFunc(ctx, func() { c.outbox.close() })
	var sender sync.WaitGroup
	sender.Go(func() { c.outbox.sendAll(stream) })
	defer sender.Wait()
	defer cancel()
	return receiveRecords(stream, c.take)
}

func (c *caller) take(record incoming) error {
	switch {
	case record.kind == kindMessage:
		_, _ = c.server.handle(c.ctx, record) // Nobody waits to hear of a failure.
	case record.kind != kindCall:
		return errMalformed
	default:
		if claim, ok := c.calls.TryAcquire(flow.NoKey, int64(max(len(record.body), maxExpressBytes/maxExpressCalls))); ok {
			c.server.workers.start(expressCall{caller: c, record: record, claim: claim})
		} else {
			c.outbox.put(outgoing{kind: kindBusy, id: record.id})
		}
	}
	return nil
}

type expressCall struct {
	caller *caller
	record incoming
	claim  flow.Claim
}

func (e expressCall) serve() {
	c := e.caller
	reply := c.server.answer(c.ctx, e.record)
	if c.ctx.Err() == nil { // Else the caller should see a broken connection, not the handler's report of it.
		c.outbox.put(reply)
	}
	reply.recycle()
	e.claim.Release()
}

package rpc

import (
	"context"
	"errors"
	"sync"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

// These bound the calls of one connection. Further calls are turned away, because making
// them wait would hold up the messages and cancellations behind them.
const (
	// The small calls that count are those in progress, long polls among them.
	maxSmallCalls = 16 << 10
	maxSmallBytes = 256 << 20
	// The bulk calls that count are those that wait to be among the server's maxBulkCalls.
	maxWaitingBulkBytes = 2 * MaxMessageBytes
)

// weigh is what a call counts as, so that a limit on bytes also bounds the number of small calls.
func weigh(bytes int) int64 { return int64(max(bytes, maxSmallBytes/maxSmallCalls)) }

// caller is the server's end of one connection.
type caller struct {
	server  *server
	ctx     context.Context
	class   TrafficClass
	account *account
	// key is the peer's in the server's memory.
	key flow.Key
	// end breaks the connection.
	end    context.CancelFunc
	outbox *outbox
	calls  *flow.Limit
	// replies bounds the replies that wait for the outbox without a turn.
	replies *flow.Limit
	// cancels holds the context.CancelFunc of each bulk call by its id.
	cancels sync.Map
}

func newCaller(ctx context.Context, s *server, class TrafficClass, a *account, end context.CancelFunc) *caller {
	c := &caller{server: s, ctx: ctx, class: class, account: a, key: flow.Key(CallerOf(ctx).Name), end: end, outbox: newOutbox(&s.buffers), calls: a.calls, replies: a.replies}
	if !a.restricted {
		limit := flow.Config{Capacity: maxSmallBytes}
		if class == Bulk {
			limit.Capacity = maxWaitingBulkBytes
		}
		c.calls, c.replies = flow.NewLimit(task.System(), limit), flow.NewLimit(task.System(), limit)
	}
	return c
}

// put queues a record for the peer. For a restricted one, the outbox holds as little as it does of bulk.
func (c *caller) put(ctx context.Context, class TrafficClass, record outgoing) error {
	if c.account.restricted {
		class = Bulk
	}
	_, err := c.outbox.put(ctx, class, record)
	return err
}

// take runs on the reading goroutine.
func (c *caller) take(record incoming) error {
	switch record.kind {
	case kindMessage:
		if !c.account.restricted { // Such a peer has no use for messages, which nothing would bound.
			_, _ = c.server.handler(record.route)(c.ctx, record.body) // Nobody waits to hear of a failure.
		}
	case kindCall:
		return c.start(record)
	case kindCancel:
		c.cancel(record.id)
	default:
		return errMalformed
	}
	return nil
}

func (c *caller) start(request incoming) error {
	claim, memory := c.calls.Claim(flow.NoKey), c.server.memory.Claim(c.key)
	if request.skipped || !claim.TryGrow(c.account.weigh(len(request.body))) || !takeIfLong(&memory, cap(request.body)) {
		claim.Release()
		return c.put(c.ctx, Small, outgoing{kind: kindBusy, id: request.id})
	}
	ctx := c.ctx
	if c.class == Bulk {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		if _, taken := c.cancels.LoadOrStore(request.id, cancel); taken {
			cancel()
			claim.Release()
			memory.Release()
			return errMalformed // One of the two contexts would never be released.
		}
	}
	c.server.workers.Start(call{caller: c, ctx: ctx, handler: c.server.handler(request.route), request: request, claim: claim, memory: memory})
	return nil
}

func takeIfLong(memory *flow.Claim, bytes int) bool {
	return bytes < longBytes || memory.TryGrow(int64(bytes))
}

func (c *caller) cancel(id uint64) {
	if cancel, ok := c.cancels.LoadAndDelete(id); ok {
		cancel.(context.CancelFunc)()
	}
}

// call is a call that has been admitted.
type call struct {
	caller  *caller
	ctx     context.Context
	handler Handler
	request incoming
	claim   flow.Claim
	// memory is for its request and its answer, until that has been sent.
	memory flow.Claim
}

// serve runs on a worker, which also writes the answer. While it waits for the peer, it holds nothing but what is the peer's own.
func (c call) serve() {
	defer c.claim.Release()
	defer c.memory.Release()
	switch {
	case c.caller.class == Bulk:
		c.serveBulk()
	case c.caller.account.restricted:
		reply := c.answer()
		room, ok := c.caller.replies.TryAcquire(flow.NoKey, int64(reply.bodyBytes))
		defer room.Release()
		if !ok {
			c.caller.end() // It asks for more than it reads.
		}
		c.send(reply)
	default:
		c.send(c.answer())
	}
}

func (c *call) serveBulk() {
	defer c.caller.cancel(c.request.id)
	turn, err := c.caller.account.turns.Acquire(c.ctx, flow.NoKey, 1)
	if err != nil {
		return
	}
	defer turn.Release()
	if c.caller.account.restricted {
		c.send(c.answer())
		return
	}
	shared, err := c.caller.server.bulkCalls.Acquire(c.ctx, flow.NoKey, 1)
	if err != nil {
		return
	}
	c.claim.Release()
	reply := c.answer()
	shared.Release()
	if room, ok := c.caller.replies.TryAcquire(flow.NoKey, weigh(len(c.request.body)+reply.bodyBytes)); ok {
		defer room.Release()
		turn.Release() // So one slow connection does not hold up the peer's others.
	}
	c.send(reply)
}

func (c call) send(reply outgoing) {
	if c.ctx.Err() == nil { // Else the caller should see a broken connection, not the handler's report of it.
		_ = c.caller.put(c.ctx, c.caller.class, reply) // It fails only if nobody waits for it any more.
	}
	reply.recycle()
	if _, returned := reply.body.(RequestReleaser); returned && c.request.pooled != nil {
		c.caller.server.buffers.Put(c.request.pooled)
	}
}

var errNoMemory = errors.New("the node has no memory for the answer, as its peers have yet to take earlier ones")

// answer runs the handler.
func (c *call) answer() outgoing {
	var reply outgoing
	response, err := c.handler(c.ctx, c.request.body)
	if err == nil {
		reply, err = newOutgoing(kindReply, "", response)
	}
	if err == nil && !takeIfLong(&c.memory, reply.bodyBytes) {
		reply.recycle()
		err = errNoMemory
	}
	if err != nil {
		kind, text := kindFailure, errorText(err.Error())
		if refusal, ok := err.(*Refusal); ok { //nolint:errorlint // One that is wrapped is of a call that the handler made.
			kind, text = kindRefusal, errorText([]byte{byte(refusal.Reason)})+text
		}
		text = text[:min(len(text), maxErrorBytes)]
		reply = outgoing{kind: kind, body: text, bodyBytes: len(text)}
	}
	reply.id = c.request.id
	return reply
}

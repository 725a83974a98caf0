package meta

import (
	"context"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/task"
)

// Concurrent commands to a shard share one log entry, and concurrent queries one
// confirmation of its leader. A command weighs its bytes, and a query one. Listings
// have a queue of their own, so that no lookup waits for them, and weigh the names that they may visit.
var (
	commandLimits = task.BatchLimits{Workers: 3, BatchWeight: 256 << 10, QueueWeight: 4 << 20}
	queryLimits   = task.BatchLimits{Workers: 4, BatchWeight: 64, QueueWeight: 16 << 10}
	listingLimits = task.BatchLimits{Workers: 1, BatchWeight: catalog.MaxListPage, QueueWeight: 1 << 20}
)

// Reply is what became of some commands or queries.
type Reply[T any] struct {
	Each []T
	// Uncertain is set if an attempt got no answer and may yet be applied. Neither
	// an error nor a refusal then proves that nothing changes.
	Uncertain bool
	Err       error
}

// waiter is a caller's share of a batch.
type waiter[Request, T any] struct {
	ctx      context.Context
	queuedAt time.Duration
	requests []Request
	done     func(Reply[T])
}

type (
	commandCall = waiter[*catalog.Command, *catalog.Result]
	queryCall   = waiter[*catalog.Query, *catalog.Answer]
)

// exchange sends the requests of all who still wait, and deals out the replies.
func exchange[Request, T any](c *Client, shard uint32, all []*waiter[Request, T], send func([]Request) Reply[T]) {
	waiters, requests, now := all[:0], []Request(nil), c.rt.Elapsed()
	for _, w := range all {
		if w.ctx.Err() != nil || now-w.queuedAt > patience {
			w.done(Reply[T]{Err: unavailable(shard)})
		} else {
			waiters, requests = append(waiters, w), append(requests, w.requests...)
		}
	}
	if len(waiters) == 0 {
		return
	}
	reply := send(requests)
	if reply.Err == nil && len(reply.Each) != len(requests) {
		reply = Reply[T]{Uncertain: true, Err: fmt.Errorf("%w: %d replies to %d requests", ErrUnavailable, len(reply.Each), len(requests))}
	}
	for _, w := range waiters {
		share := reply
		if reply.Err == nil {
			share.Each, reply.Each = reply.Each[:len(w.requests)], reply.Each[len(w.requests):]
		}
		w.done(share)
	}
}

func (c *Client) sendCommands(shard uint32, calls []*commandCall) {
	exchange(c, shard, calls, func(commands []*catalog.Command) Reply[*catalog.Result] {
		leader, began := &c.groups[shard].leader, c.rt.Elapsed()
		late := c.lateness.takeComplaints(leader.Load())
		request := &ProposeRequest{Group: shard, Command: rpc.Marshal(&catalog.Batch{Commands: commands}), Commands: uint32(len(commands)), Late: late}
		response, repeated, err := c.call(context.Background(), shard, proposeRoute, request, attemptTimeout)
		if now := c.rt.Elapsed(); err == nil {
			c.lateness.note(leader.Load(), now-began, now)
		}
		return Reply[*catalog.Result]{response.GetResults(), repeated, err}
	})
}

func (c *Client) sendQueries(shard uint32, calls []*queryCall) {
	exchange(c, shard, calls, func(queries []*catalog.Query) Reply[*catalog.Answer] {
		response, _, err := c.call(context.Background(), shard, askRoute, &AskRequest{Shard: shard, Queries: queries}, attemptTimeout)
		return Reply[*catalog.Answer]{Each: response.GetAnswers(), Err: err}
	})
}

// Submit applies commands in one log entry, at least once. It does not block, and
// calls done, which must not either, once and in bounded time.
func (c *Client) Submit(ctx context.Context, shard uint32, commands []*catalog.Command, done func(Reply[*catalog.Result])) {
	weight := 0
	for _, command := range commands {
		weight += command.SizeVT()
	}
	if !c.groups[shard].commands.Add(&commandCall{ctx, c.rt.Elapsed(), commands, done}, weight) {
		done(Reply[*catalog.Result]{Err: ErrOverloaded})
	}
}

// await waits for the reply to whatever submit submits.
func await[T any](ctx context.Context, c *Client, shard uint32, submit func(done func(Reply[T]))) Reply[T] {
	var reply Reply[T]
	replied := make(chan struct{})
	submit(func(r Reply[T]) {
		reply = r
		close(replied)
	})
	if !c.rt.Wait(ctx, replied, task.Forever) {
		return Reply[T]{Uncertain: true, Err: unavailable(shard)}
	}
	return reply
}

// Commit is Submit that waits.
func (c *Client) Commit(ctx context.Context, shard uint32, commands ...*catalog.Command) Reply[*catalog.Result] {
	if len(commands) == 0 {
		return Reply[*catalog.Result]{}
	}
	return await(ctx, c, shard, func(done func(Reply[*catalog.Result])) { c.Submit(ctx, shard, commands, done) })
}

// One returns the reply to a single request.
func (r Reply[T]) One() (only T, err error) {
	if r.Err != nil {
		return only, r.Err
	}
	return r.Each[0], nil
}

// Do applies a command, at least once.
func (c *Client) Do(ctx context.Context, shard uint32, command *catalog.Command) (*catalog.Result, error) {
	return c.Commit(ctx, shard, command).One()
}

// DoAll applies commands in one log entry, at least once.
func (c *Client) DoAll(ctx context.Context, shard uint32, commands []*catalog.Command) ([]*catalog.Result, error) {
	reply := c.Commit(ctx, shard, commands...)
	return reply.Each, reply.Err
}

// DoEverywhere applies a command in every shard, at least once.
func (c *Client) DoEverywhere(ctx context.Context, command *catalog.Command) error {
	return c.EachShard(func(shard uint32) error {
		_, err := c.Do(ctx, shard, command)
		return err
	})
}

// Ask answers a query, linearizably.
func (c *Client) Ask(ctx context.Context, shard uint32, query *catalog.Query) (*catalog.Answer, error) {
	answers, err := c.AskAll(ctx, shard, []*catalog.Query{query})
	return Reply[*catalog.Answer]{Each: answers, Err: err}.One()
}

// AskAll answers a few queries in one round.
func (c *Client) AskAll(ctx context.Context, shard uint32, queries []*catalog.Query) ([]*catalog.Answer, error) {
	if len(queries) == 0 {
		return nil, nil
	}
	reply := await(ctx, c, shard, func(done func(Reply[*catalog.Answer])) {
		queue, weight := c.groups[shard].queries, len(queries)
		if list := queries[0].GetList(); list != nil {
			queue, weight = c.groups[shard].listings, list.Visits()
		}
		if !queue.Add(&queryCall{ctx, c.rt.Elapsed(), queries, done}, weight) {
			done(Reply[*catalog.Answer]{Err: ErrOverloaded})
		}
	})
	return reply.Each, reply.Err
}

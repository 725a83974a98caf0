package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/task"
)

// Concurrent commands to a shard share one log entry, and concurrent queries one
// confirmation of its leader. A command weighs its bytes, and a query one.
var (
	commandLimits = task.BatchLimits{Workers: 2, BatchWeight: 256 << 10, QueueWeight: 4 << 20}
	queryLimits   = task.BatchLimits{Workers: 4, BatchWeight: 64, QueueWeight: 16 << 10}
)

// waiter is a caller's share of a batch.
type waiter[Request, Reply any] struct {
	ctx      context.Context
	requests []Request
	done     chan struct{}

	replies  []Reply
	repeated bool
	err      error
}

type (
	commandCall = waiter[*catalog.Command, *catalog.Result]
	queryCall   = waiter[*catalog.Query, *catalog.Answer]
)

func submit[Request, Reply any](ctx context.Context, c *Client, shard uint32, to *task.Batcher[*waiter[Request, Reply]], weight int, requests []Request) (*waiter[Request, Reply], error) {
	w := &waiter[Request, Reply]{ctx: ctx, requests: requests, done: make(chan struct{})}
	if !to.Add(w, weight) {
		return nil, ErrOverloaded
	}
	if !c.rt.Wait(ctx, w.done, task.Forever) {
		return nil, unavailable(shard)
	}
	return w, w.err
}

// exchange sends the requests of all who still wait, and deals out the replies.
func exchange[Request, Reply any](waiters []*waiter[Request, Reply], send func([]Request) ([]Reply, bool, error)) {
	waiters = slices.DeleteFunc(waiters, func(w *waiter[Request, Reply]) bool { return w.ctx.Err() != nil })
	if len(waiters) == 0 {
		return
	}
	requests := make([]Request, 0, len(waiters))
	for _, w := range waiters {
		requests = append(requests, w.requests...)
	}
	replies, repeated, err := send(requests)
	if err == nil && len(replies) != len(requests) {
		err = fmt.Errorf("%w: %d replies to %d requests", ErrUnavailable, len(replies), len(requests))
	}
	for _, w := range waiters {
		if w.repeated, w.err = repeated, err; err == nil {
			w.replies, replies = replies[:len(w.requests)], replies[len(w.requests):]
		}
		close(w.done)
	}
}

func (c *Client) sendCommands(shard uint32, calls []*commandCall) {
	exchange(calls, func(commands []*catalog.Command) ([]*catalog.Result, bool, error) {
		request := &ProposeRequest{Group: shard, Command: rpc.Marshal(&catalog.Batch{Commands: commands})}
		response, repeated, err := c.call(context.Background(), shard, proposeRoute, request, attemptTimeout)
		return response.GetResults(), repeated, err
	})
}

func (c *Client) sendQueries(shard uint32, calls []*queryCall) {
	exchange(calls, func(queries []*catalog.Query) ([]*catalog.Answer, bool, error) {
		response, _, err := c.call(context.Background(), shard, askRoute, &AskRequest{Shard: shard, Queries: queries}, attemptTimeout)
		return response.GetAnswers(), false, err
	})
}

func (c *Client) commit(ctx context.Context, shard uint32, commands []*catalog.Command) (*commandCall, error) {
	weight := 0
	for _, command := range commands {
		weight += command.SizeVT()
	}
	return submit(ctx, c, shard, c.groups[shard].commands, weight, commands)
}

// Commit applies a user's change. If repeated is set, an earlier attempt may yet
// be applied, so a refusal does not prove that nothing changes.
func (c *Client) Commit(ctx context.Context, shard uint32, command *catalog.Command) (result *catalog.Result, repeated bool, err error) {
	call, err := c.commit(ctx, shard, []*catalog.Command{command})
	if err != nil {
		return nil, !errors.Is(err, ErrOverloaded), err
	}
	return call.replies[0], call.repeated, nil
}

// Do applies a command, at least once.
func (c *Client) Do(ctx context.Context, shard uint32, command *catalog.Command) (*catalog.Result, error) {
	result, _, err := c.Commit(ctx, shard, command)
	return result, err
}

// DoAll applies commands in one log entry, at least once.
func (c *Client) DoAll(ctx context.Context, shard uint32, commands []*catalog.Command) ([]*catalog.Result, error) {
	if len(commands) == 0 {
		return nil, nil
	}
	call, err := c.commit(ctx, shard, commands)
	if err != nil {
		return nil, err
	}
	return call.replies, nil
}

// Ask answers a query, linearizably.
func (c *Client) Ask(ctx context.Context, shard uint32, query *catalog.Query) (*catalog.Answer, error) {
	answers, err := c.AskAll(ctx, shard, []*catalog.Query{query})
	if err != nil {
		return nil, err
	}
	return answers[0], nil
}

// AskAll answers a few queries in one round.
func (c *Client) AskAll(ctx context.Context, shard uint32, queries []*catalog.Query) ([]*catalog.Answer, error) {
	if len(queries) == 0 {
		return nil, nil
	}
	call, err := submit(ctx, c, shard, c.groups[shard].queries, len(queries), queries)
	if err != nil {
		return nil, err
	}
	return call.replies, nil
}

package meta

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/task"
)

// A shard that is offered more than it can do sheds the excess, by the time that requests
// wait. Its leader takes no more commands while one has waited for longestWait. In each
// client, a queue in which a request has waited so long does not hold a burst any more, but
// a standing backlog. From then on requests may wait only for shortWait, as in CoDel: the
// excess is refused quickly, and what does get through has not grown old.
const (
	// longestWait is more than a change of leader takes.
	longestWait = 3 * time.Second
	shortWait   = 100 * time.Millisecond
	// overloadShownFor bridges the gaps between refusals, in which an overloaded shard has caught up for a moment.
	overloadShownFor = 2 * longestWait
)

// refuse notes that a group is overloaded, and returns the error that says so.
func (c *Client) refuse(group uint32) error {
	c.groups[group].refusedAt.Store(int64(c.rt.Elapsed()))
	return ErrOverloaded
}

// Overloaded returns the groups for which this client has lately had requests turned away.
func (c *Client) Overloaded() (groups []uint32) {
	for group := range c.groups {
		if at := c.groups[group].refusedAt.Load(); at != 0 && c.rt.Elapsed()-time.Duration(at) < overloadShownFor {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}

// waiter is a caller's share of a batch.
type waiter[Request, T any] struct {
	ctx      context.Context
	queuedAt time.Duration
	requests []Request
	done     func(Reply[T])
}

// queue gathers a client's requests of one kind for one shard into batches.
type queue[Request, T any] struct {
	client  *Client
	shard   uint32
	send    func(shard uint32, requests []Request) Reply[T]
	batcher *task.Batcher[*waiter[Request, T]]
	// neverSheds is set before the queue is used.
	neverSheds bool
	// sheddingUntil is longestWait after the last request that was shed, here or by the leader.
	sheddingUntil atomic.Int64
}

func newQueue[Request, T any](c *Client, shard uint32, limits task.BatchLimits, send func(uint32, []Request) Reply[T]) *queue[Request, T] {
	q := &queue[Request, T]{client: c, shard: shard, send: send}
	q.batcher = task.NewBatcher(c.rt, limits, func(_ int, waiters []*waiter[Request, T]) { q.exchange(waiters) })
	return q
}

// add does not block. It calls done once and in bounded time.
func (q *queue[Request, T]) add(ctx context.Context, requests []Request, weight int, done func(Reply[T])) {
	now := q.client.rt.Elapsed()
	for _, w := range q.batcher.Shed(func(w *waiter[Request, T]) bool {
		if now < time.Duration(q.sheddingUntil.Load()) {
			return q.overdue(w, now, shortWait)
		}
		return q.overdue(w, now, longestWait)
	}) {
		w.done(Reply[T]{Err: q.client.refuse(q.shard)})
	}
	if !q.batcher.Add(&waiter[Request, T]{ctx, now, requests, done}, weight) {
		done(Reply[T]{Err: q.client.refuse(q.shard)})
	}
}

// overdue reports whether a waiter is to be shed. The time that the shard was without a
// leader does not count, as that is no sign of too much load.
func (q *queue[Request, T]) overdue(w *waiter[Request, T], now, allowed time.Duration) bool {
	g := &q.client.groups[q.shard]
	if q.neverSheds || g.missedAt.Load() != 0 || now-max(w.queuedAt, time.Duration(g.foundAt.Load())) <= allowed {
		return false
	}
	q.sheddingUntil.Store(int64(now + longestWait))
	return true
}

// exchange sends the requests of all who still wait, and deals out the replies.
func (q *queue[Request, T]) exchange(all []*waiter[Request, T]) {
	waiters, requests, now := all[:0], []Request(nil), q.client.rt.Elapsed()
	for _, w := range all {
		switch {
		case q.overdue(w, now, longestWait):
			w.done(Reply[T]{Err: q.client.refuse(q.shard)})
		case w.ctx.Err() != nil || now-w.queuedAt > patience:
			w.done(Reply[T]{Err: unavailable(q.shard)})
		default:
			waiters, requests = append(waiters, w), append(requests, w.requests...)
		}
	}
	if len(waiters) == 0 {
		return
	}
	reply := q.send(q.shard, requests)
	if errors.Is(reply.Err, ErrOverloaded) {
		// Refusals keep the queue empty. Once they end, it must not gather one huge batch all over again.
		q.sheddingUntil.Store(int64(q.client.rt.Elapsed() + longestWait))
	}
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

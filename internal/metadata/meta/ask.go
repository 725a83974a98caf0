package meta

import (
	"context"
	"errors"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Concurrent lookups in a shard share one confirmation of its leader, and each weighs one.
// So do listings, which weigh the names that they may visit. Any other long query goes alone.
var (
	lookupLimits  = queueLimits{batchesAtOnce: 4, batchWeight: 64, queueWeight: 16 << 10}
	listingLimits = queueLimits{batchesAtOnce: 1, batchWeight: catalog.MaxListPage, queueWeight: 1 << 20}
)

// longQueriesAtOnce bounds the long queries that one AskAll has under way.
const longQueriesAtOnce = 4

// Ask answers a query, linearizably.
func (c *Client) Ask(ctx context.Context, shard uint32, query *catalog.Query) (*catalog.Answer, error) {
	switch list := query.GetList(); {
	case list != nil:
		return c.askInTurn(ctx, &c.groups[shard].listings, list.Visits(), query).One()
	case query.IsLookup():
		answers, err := c.AskAll(ctx, shard, []*catalog.Query{query})
		return Reply[*catalog.Answer]{Each: answers, Err: err}.One()
	default:
		return c.askLong(ctx, shard, query)
	}
}

// AskAll answers a few queries, each linearizably. Lookups take one round together.
func (c *Client) AskAll(ctx context.Context, shard uint32, queries []*catalog.Query) ([]*catalog.Answer, error) {
	if len(queries) == 0 {
		return nil, nil
	}
	reply := c.askInTurn(ctx, &c.groups[shard].lookups, len(queries), queries...)
	var deferred []int
	for i, answer := range reply.Each {
		if answer.Deferred {
			deferred = append(deferred, i)
		}
	}
	if len(deferred) == 0 {
		return reply.Each, reply.Err
	}
	errs := make([]error, len(deferred))
	task.Each(c.rt, len(deferred), longQueriesAtOnce, func(i int) {
		reply.Each[deferred[i]], errs[i] = c.askLong(ctx, shard, queries[deferred[i]])
	})
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return reply.Each, nil
}

type queryQueue = queue[*catalog.Query, *catalog.Answer]

func (c *Client) askInTurn(ctx context.Context, q *queryQueue, weight int, queries ...*catalog.Query) Reply[*catalog.Answer] {
	return await(ctx, c, q.shard, func(done func(Reply[*catalog.Answer])) {
		q.add(ctx, queries, weight, 0, done)
		c.dispatchQueries(q)
	})
}

// dispatchQueries sends all that may leave a queue now.
func (c *Client) dispatchQueries(q *queryQueue) {
	for b := q.take(); b != nil; b = q.take() {
		c.rt.Go(func() {
			long := q == &c.groups[q.shard].listings
			b.finish(c.sendQueries(context.Background(), &AskRequest{Shard: q.shard, Queries: b.requests, Long: long}))
			c.dispatchQueries(q)
		})
	}
}

func (c *Client) askLong(ctx context.Context, shard uint32, query *catalog.Query) (*catalog.Answer, error) {
	return c.AskTogether(ctx, shard, query).One()
}

// AskTogether answers a few long queries of one kind in one round. Their answers must fit one message.
func (c *Client) AskTogether(ctx context.Context, shard uint32, queries ...*catalog.Query) Reply[*catalog.Answer] {
	return c.sendQueries(ctx, &AskRequest{Shard: shard, Queries: queries, Long: true})
}

func (c *Client) sendQueries(ctx context.Context, request *AskRequest) Reply[*catalog.Answer] {
	request.Call = c.newCall()
	response, _, err := c.call(ctx, request.Shard, askRoute, request, attemptTimeout)
	return Reply[*catalog.Answer]{Each: response.GetAnswers(), Err: err}
}

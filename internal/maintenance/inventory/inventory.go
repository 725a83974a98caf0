// Package inventory is anti-entropy: it compares slab records with what shards and stores really hold.
// It changes nothing: reclaim, repair and fsck draw the conclusions.
package inventory

import (
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
)

const storeTimeout = 5 * time.Second

// Checker asks shards and stores about slabs.
type Checker struct {
	Runtime task.Runtime
	Meta    *meta.Client
	Stores  store.Client
}

// ErrEnough is how a visit ends a walk through the records early, and without an error.
var ErrEnough = errors.New("no more records are wanted")

// EachPage visits a shard's slab records, a page at a time.
func (t Checker) EachPage(ctx context.Context, shard uint32, visit func([]*catalog.Slab) error) error {
	return t.EachPageAfter(ctx, shard, 0, visit)
}

// EachPageAfter is EachPage for the slabs that are younger than one.
func (t Checker) EachPageAfter(ctx context.Context, shard uint32, slab uint64, visit func([]*catalog.Slab) error) error {
	return t.eachPage(ctx, shard, slab, visit, func(after uint64) *catalog.Query {
		return &catalog.Query{Kind: &catalog.Query_AllSlabs{AllSlabs: &catalog.Page{After: after}}}
	})
}

// EachPageOn is EachPage for the slabs that a shard has in some bins of one store.
func (t Checker) EachPageOn(ctx context.Context, shard uint32, name string, bins entry.BinSet, visit func([]*catalog.Slab) error) error {
	return t.EachPageIn(ctx, shard, []StoreBins{{name, bins}}, func(_ StoreBins, slabs []*catalog.Slab) error { return visit(slabs) })
}

// StoreBins are some bins of one store.
type StoreBins struct {
	Store string
	Bins  entry.BinSet
}

func (b StoreBins) pageAfter(slab uint64) *catalog.Query {
	return &catalog.Query{Kind: &catalog.Query_SlabsOn{SlabsOn: &catalog.SlabsOn{Store: b.Store, Bins: b.Bins[:], After: slab}}}
}

// firstPagesAtOnce keeps an answer to a few megabytes.
const firstPagesAtOnce = 6

// EachPageIn is EachPageOn for several stores in turn. Their first pages share rounds, as after a
// power cut every store differs from the records in a few slabs, and each round asks the panel.
func (t Checker) EachPageIn(ctx context.Context, shard uint32, wanted []StoreBins, visit func(StoreBins, []*catalog.Slab) error) error {
	for some := range slices.Chunk(wanted, firstPagesAtOnce) {
		queries := make([]*catalog.Query, len(some))
		for i, bins := range some {
			queries[i] = bins.pageAfter(0)
		}
		reply := t.Meta.AskTogether(ctx, shard, queries...)
		if reply.Err != nil {
			return reply.Err
		}
		for i, first := range reply.Each {
			visitStore := func(slabs []*catalog.Slab) error { return visit(some[i], slabs) }
			if err := t.eachPageFrom(ctx, shard, first, visitStore, some[i].pageAfter); err != nil {
				return err
			}
		}
	}
	return nil
}

// EachPageOfSuspects is EachPage for the slabs of which a copy was reported damaged or missing.
func (t Checker) EachPageOfSuspects(ctx context.Context, shard uint32, visit func([]*catalog.Slab) error) error {
	return t.eachPage(ctx, shard, 0, visit, func(after uint64) *catalog.Query {
		return &catalog.Query{Kind: &catalog.Query_Suspects{Suspects: &catalog.Page{After: after}}}
	})
}

// EachPageOfKeeping is EachPage for the slabs that have kept copies.
func (t Checker) EachPageOfKeeping(ctx context.Context, shard uint32, visit func([]*catalog.Slab) error) error {
	return t.eachPage(ctx, shard, 0, visit, func(after uint64) *catalog.Query {
		return &catalog.Query{Kind: &catalog.Query_Keeping{Keeping: &catalog.Page{After: after}}}
	})
}

// EachPageOfPending is EachPage for the slabs that await being closed, sealed or deleted.
func (t Checker) EachPageOfPending(ctx context.Context, shard uint32, visit func([]*catalog.Slab) error) error {
	return t.eachPage(ctx, shard, 0, visit, func(after uint64) *catalog.Query {
		return &catalog.Query{Kind: &catalog.Query_PendingGc{PendingGc: &catalog.Page{After: after}}}
	})
}

func (t Checker) eachPage(ctx context.Context, shard uint32, after uint64, visit func([]*catalog.Slab) error, page func(after uint64) *catalog.Query) error {
	first, err := t.Meta.Ask(ctx, shard, page(after))
	if err != nil {
		return err
	}
	return t.eachPageFrom(ctx, shard, first, visit, page)
}

func (t Checker) eachPageFrom(ctx context.Context, shard uint32, answer *catalog.Answer, visit func([]*catalog.Slab) error, page func(after uint64) *catalog.Query) error {
	for {
		err := visit(answer.Slabs)
		if errors.Is(err, ErrEnough) {
			return nil
		} else if err != nil || !answer.More {
			return err
		}
		if answer, err = t.Meta.Ask(ctx, shard, page(answer.LastId)); err != nil {
			return err
		}
	}
}

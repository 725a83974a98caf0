// Package inventory is anti-entropy: it compares slab records with what shards and stores really hold.
// It changes nothing: reclaim, repair and fsck draw the conclusions.
package inventory

import (
	"context"
	"errors"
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
	return t.eachPage(ctx, shard, 0, visit, func(after uint64) *catalog.Query {
		return &catalog.Query{Kind: &catalog.Query_SlabsOn{SlabsOn: &catalog.SlabsOn{Store: name, Bins: bins[:], After: after}}}
	})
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

func (t Checker) eachPage(ctx context.Context, shard uint32, after uint64, visit func([]*catalog.Slab) error, page func(after uint64) *catalog.Query) error {
	for {
		answer, err := t.Meta.Ask(ctx, shard, page(after))
		if err != nil {
			return err
		}
		if err := visit(answer.Slabs); errors.Is(err, ErrEnough) {
			return nil
		} else if err != nil || !answer.More {
			return err
		}
		after = answer.LastId
	}
}

package inventory

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
)

// inventoryDigestsAtOnce is how many stores are compared with a shard at a time.
const inventoryDigestsAtOnce = 128

// Comparison is how a store differs from a shard's records.
type Comparison struct {
	// DifferingBins holds the bins in which it may lack something. In the others it has
	// each copy that the records list, at its length.
	DifferingBins entry.BinSet
	// Damaged are the copies that it says are.
	Damaged []*store.CopyID
}

// Compare checks a shard's inventory digests against those of the stores on which it has
// something. A store that does not answer is taken to have nothing.
func (t Checker) Compare(ctx context.Context, shard uint32, stores []*roster.Node) (comparisons []Comparison, err error) {
	for stores := range slices.Chunk(stores, inventoryDigestsAtOnce) {
		queries, found := make([]*catalog.Query, len(stores)), make([]Comparison, len(stores))
		for i, node := range stores {
			queries[i] = catalog.InventoryDigestQuery(node.Name)
		}
		answers, err := t.Meta.AskAll(ctx, shard, queries)
		if err != nil {
			return nil, err
		}
		task.Each(t.Runtime, len(stores), len(stores), func(i int) {
			if recorded := entry.InventoryDigestOf(answers[i].InventoryDigest.GetSums()); !recorded.Empty() {
				found[i] = t.compare(ctx, shard, stores[i], &recorded)
			}
		})
		comparisons = append(comparisons, found...)
	}
	return comparisons, nil
}

func (t Checker) compare(ctx context.Context, shard uint32, node *roster.Node, recorded *entry.InventoryDigest) (c Comparison) {
	var held entry.InventoryDigest
	if node.Serving() {
		ctx, cancel := t.Runtime.WithTimeout(ctx, storeTimeout)
		defer cancel()
		if answer, err := t.Stores.InventoryDigest(ctx, node.Target(), shard); err == nil {
			held = entry.InventoryDigestOf(answer.Sums)
			c.Damaged = answer.Damaged[:min(len(answer.Damaged), store.MostDamagedCopies)]
		}
	}
	c.DifferingBins = recorded.Differences(&held)
	return c
}

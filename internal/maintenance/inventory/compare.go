package inventory

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/base/task"
)

// talliesAtOnce is how many stores are compared with a shard at a time.
const talliesAtOnce = 128

// Comparison is how a store stands to a shard's records.
type Comparison struct {
	// Doubtful holds the bins in which it may lack something. In the others it has
	// each copy that the records list, at its length.
	Doubtful entry.BinSet
	// Cramped says that less than a fifth of its disk is free.
	Cramped bool
}

// Compare sets a shard's tallies against those of the stores on which it has
// something. A store that does not answer is taken to have nothing.
func (t Taker) Compare(ctx context.Context, shard uint32, stores []*roster.Node) (comparisons []Comparison, err error) {
	for stores := range slices.Chunk(stores, talliesAtOnce) {
		queries, found := make([]*catalog.Query, len(stores)), make([]Comparison, len(stores))
		for i, node := range stores {
			queries[i] = catalog.TallyQuery(node.Name)
		}
		answers, err := t.Meta.AskAll(ctx, shard, queries)
		if err != nil {
			return nil, err
		}
		task.Each(t.Runtime, len(stores), len(stores), func(i int) {
			if recorded := entry.TallyOf(answers[i].Tally.GetSums()); !recorded.Empty() {
				found[i] = t.compare(ctx, shard, stores[i], &recorded)
			}
		})
		comparisons = append(comparisons, found...)
	}
	return comparisons, nil
}

func (t Taker) compare(ctx context.Context, shard uint32, node *roster.Node, recorded *entry.Tally) (c Comparison) {
	var held entry.Tally
	if node.Serving() {
		ctx, cancel := t.Runtime.WithTimeout(ctx, storeTimeout)
		defer cancel()
		if answer, err := t.Stores.Tally(ctx, node.Target(), shard); err == nil {
			held, c.Cramped = entry.TallyOf(answer.Sums), answer.FreeBytes < answer.TotalBytes/5
		}
	}
	c.Doubtful = recorded.Differences(&held)
	return c
}

package inventory

import (
	"context"
	"slices"
	"strings"
	"sync"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Summaries returns each shard's answer to a SummaryQuery, in their order.
func (t Checker) Summaries(ctx context.Context) ([]*catalog.Answer, error) {
	answers := make([]*catalog.Answer, t.Meta.Shards())
	return answers, t.Meta.EachShard(func(shard uint32) (err error) {
		answers[shard-1], err = t.Meta.Ask(ctx, shard, catalog.SummaryQuery())
		return err
	})
}

// EachHoldToReclaim visits the holds whose slabs may have bytes that the last reclaim is to remove. The visits take turns.
func (t Checker) EachHoldToReclaim(ctx context.Context, visit func(hold *catalog.Hold, pinned bool)) error {
	var mu sync.Mutex
	return t.Meta.EachShard(func(shard uint32) error {
		for after, more := uint64(0), true; more; {
			answer, err := t.Meta.Ask(ctx, shard, catalog.PartlyDeadQuery(after))
			if err != nil {
				return err
			}
			mu.Lock()
			for _, hold := range answer.Holds {
				if hold.Staged || answer.Summary.Reclaims(hold) {
					visit(hold, answer.Pins(hold))
				}
			}
			mu.Unlock()
			after, more = answer.LastId, answer.More
		}
		return nil
	})
}

// ReadersOf names the long reads that keep some of up to catalog.MaxPage slabs, or returns "" if it finds none.
func (t Checker) ReadersOf(ctx context.Context, slabs []uint64) string {
	if len(slabs) == 0 {
		return ""
	}
	answers := make([]*catalog.Answer, t.Meta.Shards())
	_ = t.Meta.EachShard(func(shard uint32) (err error) { // The next look asks again.
		answers[shard-1], err = t.Meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Holds{Holds: &catalog.SlabIDs{Ids: slabs}}})
		return err
	})
	var pinned bool
	var holders []uint64
	for _, answer := range answers {
		pinned, holders = pinned || len(answer.GetPinned()) > 0, append(holders, answer.GetPinners()...)
	}
	var names []string
	for _, n := range t.Meta.Roster().Nodes {
		if slices.ContainsFunc(holders, func(holder uint64) bool { return entry.HolderIsOn(holder, n.Id) }) {
			names = append(names, n.Name)
		}
	}
	const readers = "the end of a download, a backup or another long read"
	switch {
	case len(names) > 0:
		return readers + " through " + ListNames(names)
	case pinned:
		return readers
	}
	return ""
}

// ListNames keeps a list of nodes short enough for a sentence.
func ListNames(names []string) string {
	const most = 8
	if len(names) > most {
		return strings.Join(names[:most], ", ") + " and others"
	}
	return strings.Join(names, ", ")
}

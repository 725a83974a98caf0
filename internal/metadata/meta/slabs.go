package meta

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// SlabRecords is what the home shards say about some slabs.
type SlabRecords struct {
	Found map[uint64]*catalog.Slab
	// Deleted holds the slabs whose deletion is final.
	Deleted map[uint64]bool
	// Forgotten lists those that have no record and were not deleted: it was lost with the end of a log. Their copies stay.
	Forgotten []uint64
	// Suspect holds those with a copy that was reported damaged or missing.
	Suspect map[uint64]bool
	// Timelines holds the timeline from which each shard answered.
	Timelines map[uint32]uint64
}

// Slabs looks slabs up. With an error it still returns what some shards answered.
func (c *Client) Slabs(ctx context.Context, ids []uint64) (SlabRecords, error) {
	byHome := map[uint32][]uint64{}
	for _, id := range ids {
		if home := entry.ShardOf(id); home >= 1 && int(home) <= c.Shards() {
			byHome[home] = append(byHome[home], id)
		}
	}
	homes := slices.Sorted(maps.Keys(byHome))
	answers, errs := make([][]*catalog.Answer, len(homes)), make([]error, len(homes))
	task.Each(c.rt, len(homes), len(homes), func(i int) {
		for page := range slices.Chunk(byHome[homes[i]], catalog.MaxPage) {
			query := &catalog.Query{Kind: &catalog.Query_Slabs{Slabs: &catalog.SlabIDs{Ids: page}}}
			var answer *catalog.Answer
			if answer, errs[i] = c.Ask(ctx, homes[i], query); errs[i] != nil {
				return
			}
			answers[i] = append(answers[i], answer)
		}
	})
	records := SlabRecords{Found: map[uint64]*catalog.Slab{}, Deleted: map[uint64]bool{}, Suspect: map[uint64]bool{}, Timelines: map[uint32]uint64{}}
	for i, home := range homes {
		if len(answers[i]) > 0 {
			records.Timelines[home] = answers[i][0].Timeline
		}
	}
	for _, answer := range slices.Concat(answers...) {
		for _, slab := range answer.Slabs {
			records.Found[slab.Id] = slab
		}
		for _, id := range answer.Deleted {
			records.Deleted[id] = true
		}
		for _, id := range answer.Suspects {
			records.Suspect[id] = true
		}
	}
	for i, home := range homes {
		for _, id := range byHome[home][:min(len(byHome[home]), len(answers[i])*catalog.MaxPage)] {
			if records.Found[id] == nil && !records.Deleted[id] {
				records.Forgotten = append(records.Forgotten, id)
			}
		}
	}
	return records, errors.Join(errs...)
}

// Disowns reports whether a home shard has said that a copy is not one of a live slab's, and will never be.
func (r SlabRecords) Disowns(slab uint64, copyID uint32) bool {
	record := r.Found[slab]
	return r.Deleted[slab] || record != nil && !record.Wants(copyID)
}

// CordonStores tells a shard on which stores a roster allows no new copy. The shard
// keeps the newest that it is told, so any meta node may tell it.
func (c *Client) CordonStores(ctx context.Context, shard uint32, current *roster.Roster) error {
	_, err := c.Do(ctx, shard, cordonCommand(current))
	return err
}

func cordonCommand(current *roster.Roster) *catalog.Command {
	cordoned := &catalog.CordonedStores{RosterVersion: current.DrainsChangedAt, Stores: current.CordonedStores()}
	return &catalog.Command{Kind: &catalog.Command_CordonStores{CordonStores: cordoned}}
}

// RefreshCordons has a shard's leader look up which stores are cordoned. It serves writers,
// which may not say so themselves: one of them could then cordon every store for good.
func (c *Client) RefreshCordons(ctx context.Context, shard uint32) error {
	_, _, err := c.call(ctx, shard, cordonsRoute, &RefreshCordonsRequest{Shard: shard}, attemptTimeout)
	return err
}

func (s *Server) refreshCordons(ctx context.Context, request *RefreshCordonsRequest) (*Response, error) {
	refreshing, cancel := s.rt.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	current, _ := s.client.RefreshRoster(refreshing) // The last one known will do.
	batch := rpc.Marshal(&catalog.Batch{Commands: []*catalog.Command{cordonCommand(current)}})
	return s.propose(ctx, &ProposeRequest{Group: request.Shard, Command: batch, Commands: 1, Essential: true, Undated: true})
}

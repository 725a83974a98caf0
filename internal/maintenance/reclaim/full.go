package reclaim

import (
	"context"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/placement"
)

// makeRoom has a full cluster empty slabs that are not yet half dead. It takes one a
// pass, so that little is copied in vain once there is room again.
func (s *shardGC) makeRoom(ctx context.Context) error {
	if !placement.Full(s.Meta.Roster()) {
		return nil
	}
	answer, err := s.Meta.Ask(ctx, s.shard, &catalog.Query{Kind: &catalog.Query_Wasteful{Wasteful: &catalog.Page{After: s.afterHold}}})
	if err != nil {
		return err
	}
	if s.afterHold = answer.LastId; len(answer.Holds) > 0 {
		_, err = s.Meta.Do(ctx, s.shard, &catalog.Command{Kind: &catalog.Command_EvacuateSlab{EvacuateSlab: answer.Holds[0].Slab}})
	}
	return err
}

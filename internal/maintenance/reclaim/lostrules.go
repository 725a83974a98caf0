package reclaim

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// If the root group goes back unnoticed while clocks are wrong, a shard may have rules from
// the lost part of its log, with a revision that no later change would reach.

func (s *shardGC) isAheadOfTheRoster(pendingGC *catalog.PendingGC) bool {
	return pendingGC.RulesRevision > s.Meta.Roster().RuleSet.GetRevision()
}

// giveUpLostRules asks the root group first, as this node has more likely just not heard of them yet.
func (s *shardGC) giveUpLostRules(ctx context.Context, pendingGC *catalog.PendingGC) error {
	asking, cancel := s.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	current, err := s.Meta.RefreshRoster(asking)
	if err != nil || !s.isAheadOfTheRoster(pendingGC) {
		return err
	}
	_, err = s.Meta.DoAll(ctx, s.shard, []*catalog.Command{
		{Kind: &catalog.Command_GiveUpRules{GiveUpRules: pendingGC.RulesRevision}},
		{Kind: &catalog.Command_AdoptRules{AdoptRules: current.RuleSet}},
	})
	if err != nil {
		return err
	}
	return s.Meta.CordonStores(ctx, s.shard, current)
}

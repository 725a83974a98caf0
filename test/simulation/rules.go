package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/node"
)

// cooledFamily is the one whose files a rule may make cold.
const cooledFamily = 0

// setRules brings a rule in while files are written, linked and renamed under it.
// It gives up once the root group has the rule, as a gateway that dies would.
func (l *load) setRules() {
	if l.world.Chance(0.5) {
		return
	}
	l.sleepBetween(0, l.end-l.world.Elapsed())
	rule := &entry.Rule{Prefix: fmt.Sprint(cooledFamily, "/"), ColdAfter: int64(l.world.Between(time.Second, 40*time.Second))}
	for !l.ruled {
		l.sleepIntoBurst()
		_ = l.tell(func(ctx context.Context, g *node.Gateway) error {
			err := g.Buckets.SetRules(ctx, buckets.Call{Bucket: roster.DefaultBucket}, []*entry.Rule{rule})
			l.ruled = l.ruled || len(g.Meta.Roster().RuleSet.In(roster.DefaultBucket)) > 0
			return err
		})
	}
}

// cooled says which file the rule has still to make cold.
func (l *load) cooled() error {
	if !l.ruled {
		return nil
	}
	return l.tell(func(ctx context.Context, g *node.Gateway) error {
		for i := range familyNames {
			name, tier := fileName(cooledFamily, i), entry.Tier_TIER_HOT
			_, err := g.Files.Layout(ctx, name, func(_ *catalog.Info, e *entry.Entry) error { tier = e.Tier; return nil }, func(files.PlacedExtent) error { return nil })
			switch {
			case errors.Is(err, files.ErrNotFound):
			case err != nil:
				return err
			case tier != entry.Tier_TIER_COLD:
				return fmt.Errorf("%s stays hot under a rule", name)
			default:
				l.record.exercised["check: cold under a rule"]++
			}
		}
		return nil
	})
}

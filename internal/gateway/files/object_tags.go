package files

import (
	"context"
	"fmt"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// ErrTagsNeedUpgrade is the ErrInvalid for S3's tags in a cluster that may still have programs which do not know them.
var ErrTagsNeedUpgrade = fmt.Errorf(`%w: tags need version %d of the cluster: replace the program of every node, and run "quarry upgrade finish"`,
	ErrInvalid, protocol.ObjectTags)

// CheckObjectTags is the gate of protocol.ObjectTags. A request's Attributes pass it by themselves. Whoever gives
// tags in another way must call it first, also for an empty set.
func (s *Service) CheckObjectTags(ctx context.Context, tags *entry.ObjectTags) error {
	if s.checkObjectTagsAtOnce(tags) == nil {
		return nil
	}
	if _, err := s.meta.RefreshRosterFor(ctx, flowKeyOf(ctx)); err != nil {
		return err
	}
	return s.checkObjectTagsAtOnce(tags)
}

// checkObjectTagsAtOnce goes by the roster at hand.
func (s *Service) checkObjectTagsAtOnce(tags *entry.ObjectTags) error {
	if tags != nil && !s.meta.Roster().Allows(protocol.ObjectTags) {
		return ErrTagsNeedUpgrade
	}
	return nil
}

package buckets

import (
	"context"
	"fmt"

	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

// AuditBucket returns the bucket of the audit trail, or "" while that is off.
func (s *Service) AuditBucket(ctx context.Context) (string, error) {
	current, err := s.meta.RefreshRoster(ctx)
	return current.GetRuleSet().GetAudit().GetBucket(), err
}

// SetAuditBucket turns the audit trail on, moves it, or with "" turns it off.
// Once it has turned it on, no shard makes a change that lacks its line.
func (s *Service) SetAuditBucket(ctx context.Context, bucket string) error {
	if bucket != "" && roster.CheckBucketName(bucket) != nil {
		return fmt.Errorf("%w: %w", ErrName, roster.CheckBucketName(bucket))
	}
	then, first, err := s.meta.ChangeRosterOnce(ctx, &roster.Command{
		Kind: &roster.Command_SetAudit{SetAudit: bucket}, Subject: "audit", Receipt: keyring.NewReceipt(ctx, s.rt, "audit", "", []byte(bucket)),
	})
	switch {
	case err != nil:
		return err
	case first == nil:
		return noSuchBucket(bucket)
	case bucket == "": // A shard that misses this only asks for lines until a gateway that knows better has met it.
		s.SpreadRules(ctx)
		return nil
	}
	return s.announceRules(ctx, then)
}

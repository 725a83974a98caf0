package buckets

import (
	"context"
	"fmt"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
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
	if err := s.checkAuditFolder(ctx, bucket); err != nil {
		return err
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

// checkAuditFolder refuses a bucket in which users write where the trail would go, as they no longer could.
func (s *Service) checkAuditFolder(ctx context.Context, bucket string) error {
	current, err := s.meta.RefreshRoster(ctx)
	if err != nil || !current.HasBucket(bucket) || bucket == current.RuleSet.GetAudit().GetBucket() {
		return err
	}
	inUse := func(proof string) error {
		return fmt.Errorf("%w: only the cluster may write under %s/%s once the audit trail is there, but %s: choose another bucket",
			roster.ErrRefused, bucket, entry.AuditFolder, proof)
	}
	if strings.HasPrefix(current.RuleSet.SettingsOf(bucket).GetIngestKey(), entry.AuditFolder) {
		return inUse("the bucket's ingest key leads there")
	}
	for page := (files.Listing{Bucket: bucket, Prefix: entry.AuditFolder, Limit: files.MaxListed}); ; {
		listed, more, err := s.files.Browse(ctx, page)
		for _, l := range listed {
			isMarker := strings.HasSuffix(l.Key, "/") && l.Size == 0
			if page.After = l.Key; !isMarker && !entry.IsAuditFile(bucket+"/"+l.Key) {
				return inUse(fmt.Sprintf("it has the file %q", l.Key))
			}
		}
		if err != nil || !more {
			return err
		}
	}
}

package buckets

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A bucket may be deleted only if it is empty. But gateways create files in it on the word of
// their own copies of the roster, which may be old. So a deletion has two phases:
//
//	prepare  the root group  records a delete intent, in a new version of the roster
//	         every shard     binds no more names on the word of an older version
//	         every shard     shows that the bucket is empty
//	commit   the root group  removes the bucket, if that same intent still stands
//
// A writer that meets the intent cancels it (files/names.go). So writers win, and a deletion
// that breaks off at any step leaves nothing in their way.
//
// Unfinished uploads are discarded after the commit. Until that is done the roster lists them as
// leftovers, and whoever wants to use the name again must do it first.

// Delete removes a bucket that has no file, with its rules and its unfinished uploads.
func (s *Service) Delete(ctx context.Context, call Call) error {
	if call.Bucket == roster.DefaultBucket {
		return fmt.Errorf("%w: the bucket %s always exists", files.ErrInvalid, call.Bucket)
	}
	permit, err := s.admit(ctx, 8*changeUnitBytes) // It may have many uploads to list and discard.
	if err != nil {
		return err
	}
	defer permit.Release()
	command := &roster.Command{Receipt: keyring.NewReceipt(ctx, s.rt, "delete "+call.Bucket, call.IdempotencyKey, nil), Subject: call.subject(), FilesFollow: true}
	command.Receipt.Note = binary.LittleEndian.AppendUint64(nil, s.rt.Random()) // Tells this attempt from others.
	intent, obstacle := s.prepareDelete(ctx, call.Bucket)
	switch {
	case obstacle == nil:
		command.Kind = &roster.Command_DeleteBucket{DeleteBucket: intent}
	case call.IdempotencyKey == "", !errors.Is(obstacle, files.ErrNoSuchBucket) && !errors.Is(obstacle, ErrNotEmpty):
		return obstacle
	}
	// After an obstacle this only asks for a receipt, as another attempt may have deleted the bucket.
	then, first, err := s.meta.ChangeRosterOnce(ctx, command)
	switch {
	case err != nil:
		return err
	case first == nil && !then.HasBucket(call.Bucket):
		return noSuchBucket(call.Bucket)
	case first == nil:
		return cmp.Or(obstacle, ErrNotEmpty)
	}
	if deletion := then.LeftoversOf(call.Bucket); deletion != nil {
		_ = s.discardLeftovers(ctx, deletion) // The bucket is gone all the same. What this misses expires.
	}
	return s.announceRules(ctx, then)
}

// discardLeftovers ends the unfinished uploads of a deleted bucket, and so frees its name.
func (s *Service) discardLeftovers(ctx context.Context, deletion *roster.DeleteIntent) error {
	uploads, _, err := s.files.UploadsIn(ctx, deletion.Bucket) // With more than these it would not have been deleted.
	if err != nil {
		return err
	}
	// If someone else has freed the name, the uploads may be those of a new bucket.
	current, err := s.meta.RefreshRosterFor(ctx, keyring.From(ctx).FlowKey())
	if err != nil || !deletion.EqualVT(current.LeftoversOf(deletion.Bucket)) {
		return err
	}
	if err := s.files.DiscardUploads(ctx, deletion.Bucket, uploads); err != nil {
		return err
	}
	_, err = s.meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_ForgetLeftovers{ForgetLeftovers: deletion}})
	return err
}

// prepareDelete is the first phase. It returns the intent.
func (s *Service) prepareDelete(ctx context.Context, bucket string) (*roster.DeleteIntent, error) {
	if err := cmp.Or(s.checkMayDelete(ctx, bucket), s.checkEmpty(ctx, bucket)); err != nil {
		return nil, err
	}
	current, err := s.meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_BeginDeleteBucket{BeginDeleteBucket: bucket}})
	intent := current.DeleteIntentOf(bucket)
	switch {
	case err != nil:
		return nil, err
	case !current.HasBucket(bucket):
		return nil, noSuchBucket(bucket)
	case intent == nil:
		return nil, ErrNotEmpty
	}
	if _, err := s.meta.DoEverywhere(ctx, &catalog.Command{Kind: &catalog.Command_RequireRoster{RequireRoster: intent.Version}}); err != nil {
		return nil, err
	}
	if err := s.checkEmpty(ctx, bucket); err != nil {
		return nil, err
	}
	uploads, more, err := s.files.UploadsIn(ctx, bucket)
	if more {
		err = fmt.Errorf("%w: it has more than %d unfinished uploads", ErrNotEmpty, files.MaxListed)
	}
	return &roster.DeleteIntent{Bucket: bucket, Version: intent.Version, HasUploads: len(uploads) > 0}, err
}

// checkMayDelete keeps a bucket's own admin from getting rid of its quota by making it anew.
func (s *Service) checkMayDelete(ctx context.Context, bucket string) error {
	_, settings, err := s.Describe(ctx, bucket)
	if err == nil && s.CachedRules().GetAudit().GetBucket() == bucket {
		return fmt.Errorf(`%w: it has the audit trail, which "quarry audit --off" ends`, ErrNotEmpty)
	}
	if err == nil && settings.GetQuotaBytes() > 0 && keyring.From(ctx).Scoped() {
		return fmt.Errorf("%w: only an admin of all buckets may delete a bucket that has a quota", keyring.ErrForbidden)
	}
	return err
}

func (s *Service) checkEmpty(ctx context.Context, bucket string) error {
	listed, _, err := s.files.Browse(ctx, files.Listing{Bucket: bucket, Limit: 1})
	if len(listed) > 0 {
		return ErrNotEmpty
	}
	if err != nil {
		return err
	}
	return s.checkTrashEmpty(ctx, bucket) // In this order, a file that is deleted meanwhile is seen.
}

// checkTrashEmpty keeps a bucket from taking its trash along, or leaving it to the next of its name.
func (s *Service) checkTrashEmpty(ctx context.Context, bucket string) error {
	trashed, _, err := s.files.BrowseTrash(ctx, files.Listing{Bucket: bucket, Limit: 1})
	if len(trashed) > 0 {
		return fmt.Errorf(`%w: it has files in its trash, which "quarry trash purge -r %s/" deletes`, ErrNotEmpty, bucket)
	}
	return err
}

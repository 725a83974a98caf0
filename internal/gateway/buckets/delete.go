package buckets

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/task"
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
	command := &roster.Command{Receipt: keyring.NewReceipt(ctx, s.rt, "delete "+call.Bucket, call.IdempotencyKey, nil), Subject: call.subject()}
	command.Receipt.Note = binary.LittleEndian.AppendUint64(nil, s.rt.Random()) // Tells this attempt from others.
	intent, uploads, obstacle := s.prepareDelete(ctx, call.Bucket)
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
	case first.EqualVT(command.Receipt): // Otherwise the uploads may be those of a new bucket.
		task.Each(s.rt, len(uploads), 64, func(i int) {
			_ = s.files.DiscardUpload(ctx, call.Bucket+"/"+uploads[i].Key, uploads[i].Upload) // One that this misses expires.
		})
	}
	return s.announceRules(ctx, then)
}

// prepareDelete is the first phase. It returns the intent, and the bucket's unfinished uploads.
func (s *Service) prepareDelete(ctx context.Context, bucket string) (*roster.DeleteIntent, []files.Listed, error) {
	if err := cmp.Or(s.Find(ctx, bucket), s.checkEmpty(ctx, bucket)); err != nil {
		return nil, nil, err
	}
	current, err := s.meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_BeginDeleteBucket{BeginDeleteBucket: bucket}})
	intent := current.DeleteIntentOf(bucket)
	switch {
	case err != nil:
		return nil, nil, err
	case !current.HasBucket(bucket):
		return nil, nil, noSuchBucket(bucket)
	case intent == nil:
		return nil, nil, ErrNotEmpty
	}
	if err := s.meta.DoEverywhere(ctx, &catalog.Command{Kind: &catalog.Command_RequireRoster{RequireRoster: intent.Version}}); err != nil {
		return nil, nil, err
	}
	if err := s.checkEmpty(ctx, bucket); err != nil {
		return nil, nil, err
	}
	uploads, more, err := s.files.BrowseUploads(ctx, files.Listing{Bucket: bucket, Limit: files.MaxListed}, "")
	if more {
		err = fmt.Errorf("%w: it has more than %d unfinished uploads", ErrNotEmpty, files.MaxListed)
	}
	return intent, uploads, err
}

func (s *Service) checkEmpty(ctx context.Context, bucket string) error {
	listed, _, err := s.files.Browse(ctx, files.Listing{Bucket: bucket, Limit: 1})
	if len(listed) > 0 {
		return ErrNotEmpty
	}
	return err
}

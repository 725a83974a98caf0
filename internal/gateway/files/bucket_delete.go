package files

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A bucket is deleted only if it is empty, although gateways write to it on the word
// of their own copies of the roster. In order:
//
//	doom     the root group   marks the bucket, in some version of the roster
//	require  every shard      binds no more names on the word of an older version
//	look     every shard      shows that the bucket is empty
//	delete   the root group   removes the bucket, if that very mark still stands
//
// A writer that meets the mark takes it off. So writers win, and a deletion that
// breaks off at any step leaves nothing in their way.

// DeleteBucket removes a bucket that has no file, with its rules and its unfinished uploads.
func (s *Service) DeleteBucket(ctx context.Context, call Call) error {
	if call.Bucket == roster.DefaultBucket {
		return fmt.Errorf("%w: the bucket %s always exists", ErrInvalid, call.Bucket)
	}
	command := &roster.Command{Receipt: keyring.NewReceipt(ctx, s.rt, "delete "+call.Bucket, call.IdempotencyKey, nil)}
	command.Receipt.Note = binary.LittleEndian.AppendUint64(nil, s.rt.Random()) // Tells this attempt from others.
	deleteIntent, uploads, obstacle := s.beginDelete(ctx, call.Bucket)
	switch {
	case obstacle == nil:
		command.Kind = &roster.Command_DeleteBucket{DeleteBucket: deleteIntent}
	case call.IdempotencyKey == "", !errors.Is(obstacle, ErrNoSuchBucket) && !errors.Is(obstacle, ErrBucketNotEmpty):
		return obstacle
	}
	// After an obstacle this only asks for a receipt, as another attempt may have deleted the bucket.
	then, first, err := s.meta.ChangeRosterOnce(ctx, command)
	switch {
	case err != nil:
		return err
	case first == nil && !then.HasBucket(call.Bucket):
		return fmt.Errorf("%w: %q", ErrNoSuchBucket, call.Bucket)
	case first == nil:
		return cmp.Or(obstacle, ErrBucketNotEmpty)
	case first.EqualVT(command.Receipt): // Otherwise the uploads may be those of a new bucket.
		task.Each(s.rt, len(uploads), 64, func(i int) {
			name := entry.UploadName(call.Bucket+"/"+uploads[i].Key, uploads[i].Upload)
			_, _ = s.change(ctx, &Request{Verb: catalog.Verb_VERB_DELETE, Name: name}) // One that this misses expires.
		})
	}
	return s.announceRules(ctx, then)
}

// beginDelete takes all steps but the last. It returns the mark, and the bucket's unfinished uploads.
func (s *Service) beginDelete(ctx context.Context, bucket string) (*roster.DeleteIntent, []Listed, error) {
	if err := cmp.Or(s.FindBucket(ctx, bucket), s.checkEmpty(ctx, bucket)); err != nil {
		return nil, nil, err
	}
	current, err := s.meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_BeginDeleteBucket{BeginDeleteBucket: bucket}})
	deleteIntent := current.DeleteIntentOf(bucket)
	switch {
	case err != nil:
		return nil, nil, err
	case !current.HasBucket(bucket):
		return nil, nil, fmt.Errorf("%w: %q", ErrNoSuchBucket, bucket)
	case deleteIntent == nil:
		return nil, nil, ErrBucketNotEmpty
	}
	if err := s.meta.DoEverywhere(ctx, &catalog.Command{Kind: &catalog.Command_RequireRoster{RequireRoster: deleteIntent.Version}}); err != nil {
		return nil, nil, err
	}
	if err := s.checkEmpty(ctx, bucket); err != nil {
		return nil, nil, err
	}
	uploads, more, err := s.BrowseUploads(ctx, Listing{Bucket: bucket, Limit: MaxListed}, "")
	if more {
		err = fmt.Errorf("%w: it has more than %d unfinished uploads", ErrBucketNotEmpty, MaxListed)
	}
	return deleteIntent, uploads, err
}

func (s *Service) checkEmpty(ctx context.Context, bucket string) error {
	listed, _, err := s.Browse(ctx, Listing{Bucket: bucket, Limit: 1})
	if len(listed) > 0 {
		return ErrBucketNotEmpty
	}
	return err
}

func bucketOf(name string) string { return entry.BucketOf(strings.TrimPrefix(name, entry.UploadMark)) }

// rosterVersionFor returns the version of a roster by which a name may be bound, or zero.
func (s *Service) rosterVersionFor(name string) uint64 {
	if r, bucket := s.meta.Roster(), bucketOf(name); r.HasBucket(bucket) && r.DeleteIntentOf(bucket) == nil {
		return r.Version
	}
	return 0
}

// keepBucket follows a shard's doubt about a name's bucket. Unless that is gone, it stays.
func (s *Service) keepBucket(ctx context.Context, name string) error {
	bucket := bucketOf(name)
	current, err := s.rosterWith(ctx, bucket)
	if err == nil && current.DeleteIntentOf(bucket) != nil {
		_, err = s.meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_CancelDeleteBucket{CancelDeleteBucket: bucket}})
	}
	return err
}

package files

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/task"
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
func (s *Service) DeleteBucket(ctx context.Context, bucket string) error {
	if bucket == roster.DefaultBucket {
		return fmt.Errorf("%w: the bucket %s always exists", ErrInvalid, bucket)
	}
	if err := cmp.Or(s.FindBucket(ctx, bucket), s.checkEmpty(ctx, bucket)); err != nil {
		return err
	}
	current, err := s.meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_DoomBucket{DoomBucket: bucket}})
	if err != nil || !current.HasBucket(bucket) {
		return err
	}
	doom := current.DoomOf(bucket)
	if doom == nil {
		return ErrBucketNotEmpty
	}
	if err := s.checkRepeat(ctx); err != nil {
		return err // The mark may be on a new bucket of the same name.
	}
	if err := s.meta.DoEverywhere(ctx, &catalog.Command{Kind: &catalog.Command_RequireRoster{RequireRoster: doom.Version}}); err != nil {
		return err
	}
	if err := s.checkEmpty(ctx, bucket); err != nil {
		return err
	}
	uploads, more, err := s.BrowseUploads(ctx, Listing{Bucket: bucket, Limit: MaxListed}, "")
	if err != nil || more {
		return cmp.Or(err, fmt.Errorf("%w: it has more than %d unfinished uploads", ErrBucketNotEmpty, MaxListed))
	}
	if current, err = s.meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_DeleteBucket{DeleteBucket: doom}}); err != nil {
		return err
	} else if current.HasBucket(bucket) {
		return ErrBucketNotEmpty
	}
	task.Each(s.rt, len(uploads), 64, func(i int) {
		name := entry.UploadName(bucket+"/"+uploads[i].Key, uploads[i].Upload)
		_, _ = s.change(ctx, &Request{Verb: catalog.Verb_VERB_DELETE, Name: name}) // One that this misses expires.
	})
	return s.announceRules(ctx, current)
}

func (s *Service) checkEmpty(ctx context.Context, bucket string) error {
	listed, _, err := s.Browse(ctx, Listing{Bucket: bucket, Limit: 1})
	if len(listed) > 0 {
		return ErrBucketNotEmpty
	}
	return err
}

func bucketOf(name string) string { return entry.BucketOf(strings.TrimPrefix(name, entry.UploadMark)) }

// vouch returns the version of a roster by which a name may be bound, or zero.
func (s *Service) vouch(name string) uint64 {
	if r, bucket := s.meta.Roster(), bucketOf(name); r.HasBucket(bucket) && r.DoomOf(bucket) == nil {
		return r.Version
	}
	return 0
}

// keepBucket follows a shard's doubt about a name's bucket. Unless that is gone, it stays.
func (s *Service) keepBucket(ctx context.Context, name string) error {
	bucket := bucketOf(name)
	current, err := s.rosterWith(ctx, bucket)
	if err == nil && current.DoomOf(bucket) != nil {
		_, err = s.meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_SpareBucket{SpareBucket: bucket}})
	}
	return err
}

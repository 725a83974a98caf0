package files

import (
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"fernhill.example/quarry/internal/roster"
)

func (s *Service) checkBucket(ctx context.Context, bucket string) error {
	if s.meta.Roster().HasBucket(bucket) {
		return nil
	}
	_, err := s.rosterWith(ctx, bucket)
	return err
}

// rosterWith returns the newest roster, which must have a bucket.
func (s *Service) rosterWith(ctx context.Context, bucket string) (*roster.Roster, error) {
	current, err := s.meta.RefreshRoster(ctx)
	if err == nil && !current.HasBucket(bucket) {
		err = fmt.Errorf("%w: %q", ErrNoSuchBucket, bucket)
	}
	return current, err
}

// CreateBucket makes a bucket, unless it exists.
func (s *Service) CreateBucket(ctx context.Context, bucket string) error {
	if err := roster.CheckBucketName(bucket); err != nil {
		return fmt.Errorf("%w: %w", ErrBucketName, err)
	}
	current, err := s.meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_Bucket{Bucket: bucket}})
	if err == nil && !current.HasBucket(bucket) {
		err = fmt.Errorf("%w: a cluster has at most %d buckets", ErrInvalid, roster.MaxBuckets)
	}
	return err
}

// FindBucket returns ErrNoSuchBucket unless a bucket exists at this moment.
func (s *Service) FindBucket(ctx context.Context, bucket string) error {
	_, err := s.rosterWith(ctx, bucket)
	return err
}

// Buckets returns the names of all buckets, sorted. The caller must not change them.
func (s *Service) Buckets(ctx context.Context) ([]string, error) {
	current, err := s.meta.RefreshRoster(ctx)
	return current.GetBuckets(), err
}

// checkName accepts "bucket/key" in a bucket that exists.
func (s *Service) checkName(ctx context.Context, name string) error {
	bucket, key, _ := strings.Cut(name, "/")
	if len(key) > MaxKeyBytes {
		return ErrLongKey
	}
	if key == "" || !utf8.ValidString(key) {
		return fmt.Errorf("%w: a name is bucket/key, and a key is 1 to %d bytes of UTF-8", ErrInvalid, MaxKeyBytes)
	}
	return s.checkBucket(ctx, bucket)
}

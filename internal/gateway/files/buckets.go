package files

import (
	"context"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

func (s *Service) checkBucket(ctx context.Context, bucket string) error {
	if s.meta.Roster().HasBucket(bucket) {
		return nil
	}
	_, err := s.rosterWith(ctx, bucket)
	return err
}

// recallTimeout bounds how long RecallBucket waits for the root group.
const recallTimeout = time.Second

// RecallBucket returns ErrNoSuchBucket unless a bucket exists. While the root group does
// not answer it goes by the gateway's copy of the roster, so that clients who ask
// before each request can work as long as reads and writes do.
func (s *Service) RecallBucket(ctx context.Context, bucket string) error {
	ctx, cancel := s.rt.WithTimeout(ctx, recallTimeout)
	defer cancel()
	if roster.CheckBucketName(bucket) != nil || s.checkBucket(ctx, bucket) != nil {
		return fmt.Errorf("%w: %q", ErrNoSuchBucket, bucket)
	}
	return nil
}

// rosterWith returns the newest roster, which must have a bucket.
func (s *Service) rosterWith(ctx context.Context, bucket string) (*roster.Roster, error) {
	current, err := s.meta.RefreshRoster(ctx)
	if err == nil && !current.HasBucket(bucket) {
		err = fmt.Errorf("%w: %q", ErrNoSuchBucket, bucket)
	}
	return current, err
}

// Call is a request to change a bucket. One command to the root group decides it,
// and leaves its receipt there. After an error of the cluster it may still take effect.
type Call struct {
	Bucket string
	// IdempotencyKey may be empty.
	IdempotencyKey string
}

// PutBucket makes a bucket unless it exists, and unless rules is nil replaces its rules.
func (s *Service) PutBucket(ctx context.Context, call Call, rules []*entry.Rule) error {
	return s.putBucket(ctx, call, roster.Expected_EXPECTED_EITHER, rules)
}

// CreateBucket makes a bucket, or returns ErrBucketExists.
func (s *Service) CreateBucket(ctx context.Context, call Call) error {
	return s.putBucket(ctx, call, roster.Expected_EXPECTED_ABSENT, nil)
}

// SetBucketRules replaces a bucket's rules. Once it has returned, every shard applies them.
func (s *Service) SetBucketRules(ctx context.Context, call Call, rules []*entry.Rule) error {
	if roster.CheckBucketName(call.Bucket) != nil {
		return fmt.Errorf("%w: %q", ErrNoSuchBucket, call.Bucket)
	}
	return s.putBucket(ctx, call, roster.Expected_EXPECTED_PRESENT, append([]*entry.Rule{}, rules...))
}

func (s *Service) putBucket(ctx context.Context, call Call, expected roster.Expected, rules []*entry.Rule) error {
	if err := roster.CheckBucketName(call.Bucket); err != nil {
		return fmt.Errorf("%w: %w", ErrBucketName, err)
	}
	if err := checkRules(rules); err != nil {
		return err
	}
	put := &roster.PutBucket{Bucket: call.Bucket, Expected: expected}
	if rules != nil {
		put.Rules = (&entry.RuleSet{Rules: rules}).CloneVT()
		for _, rule := range put.Rules.Rules {
			rule.Bucket = call.Bucket
		}
	}
	receipt := keyring.NewReceipt(ctx, s.rt, fmt.Sprintf("put %s %d", call.Bucket, expected), call.IdempotencyKey, rpc.Marshal(put))
	then, first, err := s.meta.ChangeRosterOnce(ctx, &roster.Command{Kind: &roster.Command_PutBucket{PutBucket: put}, Receipt: receipt})
	switch {
	case err != nil, first != nil && rules == nil:
		return err
	case first != nil:
		return s.announceRules(ctx, then)
	}
	switch exists := then.HasBucket(call.Bucket); {
	case exists && expected == roster.Expected_EXPECTED_ABSENT:
		return ErrBucketExists
	case !exists && expected == roster.Expected_EXPECTED_PRESENT:
		return fmt.Errorf("%w: %q", ErrNoSuchBucket, call.Bucket)
	case !exists && len(then.Buckets) >= roster.MaxBuckets:
		return fmt.Errorf("%w: a cluster has at most %d buckets", ErrInvalid, roster.MaxBuckets)
	default:
		return errManyRules
	}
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

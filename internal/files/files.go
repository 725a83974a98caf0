// Package files is a gateway's write and read paths. It keeps nothing that
// matters: bytes go to the stores first, and then one commit in a shard makes
// them part of a file.
package files

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/disk"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/keyring"
	"fernhill.example/quarry/internal/lease"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/task"
)

const (
	// MaxKeyBytes bounds a name, less its bucket.
	MaxKeyBytes = 1024
	// MaxAppendBytes bounds one append.
	MaxAppendBytes = 64 << 20

	// patience bounds the rounds that one request makes between shards.
	patience = 20 * time.Second
)

// After each of these errors nothing has changed. After any other, a write may
// or may not have happened.
var (
	ErrInvalid         = errors.New("bad request")
	ErrNotFound        = errors.New("no such file")
	ErrNoSuchBucket    = errors.New("no such bucket")
	ErrNoSuchUpload    = errors.New("no such upload: it was completed or aborted, or has expired")
	ErrNoSuchPart      = errors.New("the upload has no such part")
	ErrBucketNotEmpty  = errors.New("the bucket is not empty")
	ErrExists          = errors.New("the name is taken")
	ErrConditionFailed = errors.New("a condition of the request does not hold")
	ErrKeyReused       = errors.New("the idempotency key was used before with another body")
	ErrExpiryInPast    = errors.New("the file would be gone at once")
	ErrTooLarge        = errors.New("too large")
	ErrOverloaded      = errors.New("the cluster is overloaded")
)

var errOtherBucket = fmt.Errorf("%w: the name is a link to a file of another bucket, which only a key for all buckets may use", keyring.ErrForbidden)

// Two kinds of ErrInvalid.
var (
	ErrLongKey    = fmt.Errorf("%w: a key is 1 to %d bytes of UTF-8", ErrInvalid, MaxKeyBytes)
	ErrBucketName = fmt.Errorf("%w", ErrInvalid)
)

// ErrUncertain is a refusal that proves nothing, because an earlier attempt at the
// same write got no answer.
var ErrUncertain = errors.New("the write may or may not have happened")

// Service serves files.
type Service struct {
	rt      task.Runtime
	meta    *meta.Client
	session *lease.Session
	chunks  *chunks.Client
	// scratch holds layouts that are too long for memory, and the chunks of slow uploads.
	scratch disk.Dir

	smallWrites, mediumWrites *task.Batcher[*parcel]
	rightOfWay                rightOfWay
	// Each kind of request has memory of its own, so that none can starve another.
	stagingMemory, batchMemory, uploadMemory, readMemory budget
	// No request depends on uploadMemory or readAheadMemory: they only make it faster.
	readAheadMemory, uploadDisk budget
	draining                    task.Slots
}

// NewService returns a Service that keeps temporary files in scratch.
func NewService(rt task.Runtime, metadata *meta.Client, session *lease.Session, data *chunks.Client, scratch disk.Dir) (*Service, error) {
	s := &Service{rt: rt, meta: metadata, session: session, chunks: data, scratch: scratch}
	paced := smallLimits
	paced.Pace = s.smallPace
	s.smallWrites, s.mediumWrites = s.newStager(paced), s.newStager(mediumLimits)
	s.stagingMemory.limit, s.uploadMemory.limit, s.readMemory.limit = 256<<20, 512<<20, 512<<20
	s.readAheadMemory.limit, s.uploadDisk.limit, s.draining = 256<<20, 16<<30, task.NewSlots(rt, drainedAtOnce)
	s.batchMemory.limit = 256 << 20
	return s, removeScratchFiles(scratch)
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

// shardOf returns the shard to ask next about a target.
func (s *Service) shardOf(target *catalog.Target) uint32 {
	if target.Pointer != nil {
		return entry.ShardOf(target.Pointer.File)
	}
	return entry.ShardOfName(target.Name, s.meta.Shards())
}

// route is a request's way from a name's shard to its file's.
type route struct {
	target   *catalog.Target
	deadline time.Duration
	backoff  task.Backoff
}

func (s *Service) newRoute(target *catalog.Target) route {
	target.Roster = s.vouch(target.Name)
	return route{target, s.rt.Elapsed() + patience, task.Backoff{First: time.Millisecond, Longest: 200 * time.Millisecond}}
}

// detour takes the turn that a result asks for, or returns the result as an error.
func (s *Service) detour(ctx context.Context, r *route, result *catalog.Result) error {
	if s.rt.Elapsed() > r.deadline {
		return fmt.Errorf("%w: gave up at %v", meta.ErrUnavailable, result.Outcome)
	}
	next := &catalog.Target{Name: r.target.Name, CheckedRevision: r.target.CheckedRevision}
	switch result.Outcome {
	case catalog.Outcome_OUTCOME_ELSEWHERE:
		next.Pointer = result.Pointer
	case catalog.Outcome_OUTCOME_RETIRED:
		if r.target.Name == "" {
			return ErrNotFound
		}
		next.Retired = r.target.Pointer.Generation
	case catalog.Outcome_OUTCOME_BLOCKED:
		r.backoff.Sleep(ctx, s.rt)
		if err := s.meta.Unblock(ctx, result.Blocker); err != nil {
			return err
		}
	case catalog.Outcome_OUTCOME_STALE_ROSTER:
		if err := s.keepBucket(ctx, next.Name); err != nil {
			return err
		}
	case catalog.Outcome_OUTCOME_ABORTED:
		r.backoff.Sleep(ctx, s.rt)
	case catalog.Outcome_OUTCOME_NO_LEASE, catalog.Outcome_OUTCOME_FENCED:
		return s.session.Refresh(ctx, s.shardOf(r.target))
	default:
		return refusal(result.Outcome)
	}
	next.Roster = s.vouch(next.Name)
	r.target = next
	return nil
}

func refusal(outcome catalog.Outcome) error {
	switch outcome {
	case catalog.Outcome_OUTCOME_NOT_FOUND:
		return ErrNotFound
	case catalog.Outcome_OUTCOME_CONDITION_FAILED:
		return ErrConditionFailed
	case catalog.Outcome_OUTCOME_NO_SUCH_PART:
		return ErrNoSuchPart
	case catalog.Outcome_OUTCOME_EXISTS:
		return ErrExists
	case catalog.Outcome_OUTCOME_KEY_REUSED:
		return ErrKeyReused
	case catalog.Outcome_OUTCOME_EXPIRY_IN_PAST:
		return ErrExpiryInPast
	case catalog.Outcome_OUTCOME_OTHER_BUCKET:
		return errOtherBucket
	case catalog.Outcome_OUTCOME_TOO_LARGE:
		return fmt.Errorf("%w: a file has at most %d bytes", ErrTooLarge, entry.MaxSize)
	case catalog.Outcome_OUTCOME_TOO_MANY_LINKS:
		return fmt.Errorf("%w: a file has at most %d names", ErrInvalid, entry.MaxLinks)
	default:
		return fmt.Errorf("a shard answered %v", outcome)
	}
}

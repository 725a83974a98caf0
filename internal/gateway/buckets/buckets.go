// Package buckets creates and deletes buckets, and sets their lifecycle rules. Buckets are
// kept in the roster, so each change is one command to the root group. Deleting a bucket
// also involves every shard, and is a two-phase delete.
package buckets

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

// After each of these errors nothing has changed. A missing bucket is files.ErrNoSuchBucket.
var (
	ErrExists   = errors.New("the bucket exists")
	ErrNotEmpty = errors.New("the bucket is not empty")
	// ErrName is the files.ErrInvalid for a name that no bucket may have.
	ErrName = fmt.Errorf("%w", files.ErrInvalid)
)

func noSuchBucket(bucket string) error { return fmt.Errorf("%w: %q", files.ErrNoSuchBucket, bucket) }

// Service administers buckets.
type Service struct {
	rt    task.Runtime
	meta  *meta.Client
	files *files.Service
	// changes bounds the changes under way. Each holds a copy of the roster, and sends all rules to every shard.
	changes *flow.Limit
}

const (
	// A change weighs 1 for each changeUnitBytes of the roster and of its own rules, up to heaviestChange.
	changeUnitBytes, heaviestChange = 16 << 10, 32
	changeWait                      = 30 * time.Second
)

// NewService returns a Service that lists a bucket's contents through fileService.
func NewService(rt task.Runtime, metadata *meta.Client, fileService *files.Service) *Service {
	changes := flow.NewLimit(rt, flow.Config{Capacity: 4 * heaviestChange, Queue: flow.Unbounded, Wait: changeWait})
	return &Service{rt, metadata, fileService, changes}
}

// admit waits until there is room for a change that brings so many bytes of its own.
func (s *Service) admit(ctx context.Context, bytes int) (flow.Claim, error) {
	weight := min(1+(bytes+s.meta.Roster().SizeVT())/changeUnitBytes, heaviestChange)
	return s.changes.Acquire(ctx, keyring.From(ctx).FlowKey(), int64(weight))
}

// Call is a request to change a bucket. One command to the root group decides it,
// and leaves its receipt there. After an error of the cluster it may still take effect.
type Call struct {
	Bucket string
	// IdempotencyKey may be empty.
	IdempotencyKey string
	// Match, unless it is empty, lets a call set the rules only if it has "*" or the ETag of the present ones.
	Match []string
	// Existing has the prefixes whose rules are also to shorten the lives of files that exist.
	Existing []string
	// KeepsNever is for a caller who cannot see the settings that say "never". Those stay, unless the new rules have a time instead.
	KeepsNever bool
	// Settings has those that are to change, or is nil.
	Settings *entry.BucketSettings
	// Sent, if set, is the request as its client has sent it. Unlike the rules that are made of it, no release changes that.
	Sent []byte
}

func (c Call) subject() string { return "bucket " + c.Bucket }

// Put makes a bucket unless it exists. If rules is not nil, it replaces the bucket's rules.
func (s *Service) Put(ctx context.Context, call Call, rules []*entry.Rule) error {
	return s.put(ctx, call, roster.Expected_EXPECTED_EITHER, rules)
}

// Create makes a bucket, or returns ErrExists.
func (s *Service) Create(ctx context.Context, call Call) error {
	return s.put(ctx, call, roster.Expected_EXPECTED_ABSENT, nil)
}

// SetRules replaces a bucket's rules. Once it has returned, every shard applies them,
// and no file expires by a rule that they have lengthened or removed.
func (s *Service) SetRules(ctx context.Context, call Call, rules []*entry.Rule) error {
	if roster.CheckBucketName(call.Bucket) != nil {
		return noSuchBucket(call.Bucket)
	}
	return s.put(ctx, call, roster.Expected_EXPECTED_PRESENT, append([]*entry.Rule{}, rules...))
}

// ChangeSettings changes the call's settings in a bucket that exists.
func (s *Service) ChangeSettings(ctx context.Context, call Call) error {
	if roster.CheckBucketName(call.Bucket) != nil {
		return noSuchBucket(call.Bucket)
	}
	return s.put(ctx, call, roster.Expected_EXPECTED_PRESENT, nil)
}

func (s *Service) put(ctx context.Context, call Call, expected roster.Expected, rules []*entry.Rule) error {
	if err := roster.CheckBucketName(call.Bucket); err != nil {
		return fmt.Errorf("%w: %w", ErrName, err)
	}
	if err := checkRules(rules, call.Existing); err != nil {
		return err
	}
	if err := cmp.Or(checkSettings(call.Settings), checkS3Documents(call.Settings)); err != nil {
		return err
	}
	put := &roster.PutBucket{Bucket: call.Bucket, Settings: call.Settings, Expected: expected, Match: call.Match, Existing: call.Existing, KeepsNever: call.KeepsNever}
	if rules != nil {
		put.Rules = (&entry.RuleSet{Rules: rules}).CloneVT()
		for _, rule := range put.Rules.Rules {
			rule.Bucket = call.Bucket
		}
	}
	permit, err := s.admit(ctx, put.SizeVT())
	if err != nil {
		return err
	}
	defer permit.Release()
	receipt := keyring.NewReceipt(ctx, s.rt, fmt.Sprintf("put %s %d", call.Bucket, expected), call.IdempotencyKey, rpc.Marshal(put))
	command := &roster.Command{Kind: &roster.Command_PutBucket{PutBucket: put}, Receipt: receipt, Subject: call.subject(), FilesFollow: true}
	if len(call.Match) > 0 {
		command.RefusalKey = binary.BigEndian.AppendUint64(slices.Clone(receipt.Key), xxhash.Sum64String(strings.Join(call.Match, ",")))
	}
	then, first, err := s.changeOnce(ctx, command, call.Sent)
	for err == nil && first == nil && expected != roster.Expected_EXPECTED_PRESENT && then.LeftoversOf(call.Bucket) != nil {
		if err = s.discardLeftovers(ctx, then.LeftoversOf(call.Bucket)); err == nil {
			then, first, err = s.meta.ChangeRosterOnce(ctx, command)
		}
	}
	for deadline := s.rt.Elapsed() + backlogWait; err == nil && first == nil && rules != nil && then.RulesBacklogged(call.Bucket); {
		if err = s.clearBacklog(ctx, then, deadline); err == nil {
			then, first, err = s.meta.ChangeRosterOnce(ctx, command)
		}
	}
	switch {
	case errors.Is(err, meta.ErrUnmet):
		return files.ErrConditionFailed
	case err != nil, first != nil && rules == nil && call.Settings == nil:
		return err
	case first != nil:
		return s.announceRules(ctx, then)
	}
	// The root group left no receipt, so it refused. Its roster shows why.
	switch exists := then.HasBucket(call.Bucket); {
	case !then.RulesMatch(call.Bucket, call.Match):
		return files.ErrConditionFailed
	case exists && expected == roster.Expected_EXPECTED_ABSENT:
		return ErrExists
	case !exists && expected == roster.Expected_EXPECTED_PRESENT:
		return noSuchBucket(call.Bucket)
	case !exists && len(then.Buckets) >= roster.MaxBuckets:
		return fmt.Errorf("%w: a cluster has at most %d buckets", files.ErrInvalid, roster.MaxBuckets)
	case call.Settings != nil && then.RuleSet.BreaksBlock(call.Bucket, call.Settings):
		return errBlocked(call)
	case call.Settings != nil && !then.RuleSet.HasRoomFor(call.Bucket, call.Settings):
		return fmt.Errorf("%w: the settings of all buckets together have at most %d bytes", files.ErrInvalid, entry.MaxSettingsBytes)
	default:
		return errManyRules
	}
}

// changeOnce proposes a command whose receipt has the fingerprint of its parsed form. From protocol.SentFingerprints on,
// it leaves that of what was sent instead. A repeat may meet either, as the first attempt may be from the other side of the finish.
func (s *Service) changeOnce(ctx context.Context, command *roster.Command, sent []byte) (*roster.Roster, *roster.Receipt, error) {
	own, other := command.Receipt.Fingerprint, xxhash.Sum64(sent)
	if sent != nil && s.meta.Roster().Allows(protocol.SentFingerprints) {
		own, other = other, own
	}
	command.Receipt.Fingerprint = own
	then, first, err := s.meta.ChangeRosterOnce(ctx, command)
	if sent == nil || !errors.Is(err, meta.ErrKeyReused) {
		return then, first, err
	}
	command.Receipt.Fingerprint = other
	return s.meta.ChangeRosterOnce(ctx, command)
}

// Find returns files.ErrNoSuchBucket unless a bucket exists at this moment.
func (s *Service) Find(ctx context.Context, bucket string) error {
	_, err := files.RosterWith(ctx, s.meta, bucket)
	return err
}

// FindUnlessCutOff is like Find, but goes by the gateway's copy of the roster while the root group does not answer.
func (s *Service) FindUnlessCutOff(ctx context.Context, bucket string) error {
	if !s.meta.IsDown(roster.RootGroup) {
		if err := s.Find(ctx, bucket); !s.meta.IsDown(roster.RootGroup) {
			return err
		}
	}
	return s.FindCached(ctx, bucket)
}

// FindCached is like Find, but trusts the gateway's copy of the roster if that has the bucket. So
// a client that asks before each request keeps working while the root group is down.
func (s *Service) FindCached(ctx context.Context, bucket string) error {
	if roster.CheckBucketName(bucket) != nil {
		return noSuchBucket(bucket)
	}
	if s.meta.Roster().HasBucket(bucket) {
		return nil
	}
	ctx, cancel := s.rt.WithTimeout(ctx, time.Second)
	defer cancel()
	return s.Find(ctx, bucket) // Only the root group can tell that there is none.
}

// List returns the names of all buckets, sorted. The caller must not change them.
func (s *Service) List(ctx context.Context) ([]string, error) {
	current, err := s.meta.RefreshRosterFor(ctx, keyring.From(ctx).FlowKey())
	return current.GetBuckets(), err
}

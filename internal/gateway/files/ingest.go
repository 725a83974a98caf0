package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

// MaxIngestBytes bounds a body of log records, once it is decompressed.
const MaxIngestBytes = MaxAppendBytes

var (
	// ErrStaleSettings says that nothing has changed, because a shard has newer settings than an Ingest.
	ErrStaleSettings = errors.New("the bucket's settings may have changed")
	// ErrLongRecords is the ErrTooLarge for a body beyond MaxIngestBytes.
	ErrLongRecords = fmt.Errorf("%w: a request has at most %d bytes of records, once they are decompressed", ErrTooLarge, MaxIngestBytes)
)

// Ingest is the settings by which a request's log records are given to files.
type Ingest struct {
	Settings *entry.BucketSettings
	// Trail is nil while the cluster keeps no audit trail.
	Trail *entry.AuditTrail
	// next is the revision after theirs. It is zero if they need no check.
	next uint64
	// gate, if set, holds back the commits of appends.
	gate appends.Gate
	// ofTrail marks the lines of the audit trail.
	ofTrail bool
}

func (i *Ingest) rulesBelow() uint64 {
	if i == nil {
		return 0
	}
	return i.next
}

// CachedIngest returns a bucket's settings as the gateway knows them. The shards check that those are current.
func (s *Service) CachedIngest(ctx context.Context, bucket string) (*Ingest, error) {
	err := s.checkBucket(ctx, bucket)
	cached := s.meta.Roster()
	by := ingestBy(cached, bucket)
	by.next = cached.RuleSet.GetRevision() + 1
	return by, err
}

func ingestBy(r *roster.Roster, bucket string) *Ingest {
	return &Ingest{Settings: r.RuleSet.SettingsOf(bucket), Trail: r.RuleSet.GetAudit()}
}

// CurrentIngest asks the root group for a bucket's settings.
func (s *Service) CurrentIngest(ctx context.Context, bucket string) (*Ingest, error) {
	current, err := RosterWith(ctx, s.meta, bucket)
	if err != nil {
		return nil, err
	}
	return ingestBy(current, bucket), nil
}

// MayBeStale reports whether the settings have yet to be checked.
func (i *Ingest) MayBeStale() bool { return i.next != 0 }

// Confirm ends the checks. It is for settings that one shard has accepted, since no change of them had been answered by then.
func (i *Ingest) Confirm() { i.next = 0 }

// WithRecords reads a body whose length is -1 if unknown, and lends it to use, which claims any further memory that it needs.
func (s *Service) WithRecords(ctx context.Context, body io.Reader, length int64, use func(data []byte, memory *flow.Claim) error) error {
	if s.smallWrites.ShedsBulk(flowKeyOf(ctx), appends.IngestedWrites(int(min(length, MaxIngestBytes)))) { // Most of its cost comes before its appends.
		return ErrOverloaded
	}
	memory := buffer{pool: &s.buffers, claim: s.ingestMemory.Claim(flowKeyOf(ctx))}
	defer memory.release()
	data, err := memory.gatherWhole(ctx, body, length, MaxIngestBytes, ErrLongRecords)
	if err != nil {
		return err
	}
	return use(data, &memory.claim)
}

// IngestCore returns the core that a request must hold while it decodes its records.
func (s *Service) IngestCore(ctx context.Context) flow.Core {
	return s.decodingCores.Core(flowKeyOf(ctx))
}

var errOtherRouting = errors.New("an earlier attempt has sorted the records in another way")

// routingGate opens once a shard has recorded a request's own routing.
type routingGate struct {
	first *task.Future[string]
	open  atomic.Bool
}

func (g *routingGate) IsOpen() bool { return g.open.Load() }

func (g *routingGate) Wait() error {
	if _, err := g.first.Result(); !g.IsOpen() {
		return cmp.Or(err, errOtherRouting)
	}
	return nil
}

// Allows reports whether the cluster has reached a version.
func (s *Service) Allows(version uint32) bool { return s.meta.Roster().Allows(version) }

// FirstRouting is FirstChoice for the way in which a request's records are given to files. It fails with ErrKeyReused if the first
// attempt had another fingerprint. Each attempt renews the choice, because any of them may be the one that stores a line.
//
// Meanwhile it calls store. The appends that this makes by the given settings commit only if the routing is the one that is returned.
func (s *Service) FirstRouting(ctx context.Context, by *Ingest, bucket, request string, fingerprint uint64, routing string, store func(*Ingest)) (string, error) {
	gate := new(routingGate)
	gate.first = task.Start(s.rt, func() (string, error) {
		first, err := s.noteRouting(ctx, by, bucket, request, fingerprint, routing)
		gate.open.Store(err == nil && first == routing)
		return first, err
	})
	store(&Ingest{Settings: by.Settings, Trail: by.Trail, gate: gate}) // The note has the settings checked.
	return gate.first.Result()
}

func (s *Service) noteRouting(ctx context.Context, by *Ingest, bucket, request string, fingerprint uint64, routing string) (string, error) {
	name := bucket + "/" + request
	w := &write{router: s.router, request: &Request{Name: name, sender: keyring.From(ctx), ingest: by}, route: route{target: &catalog.Target{Name: name}}}
	w.note = &catalog.Remember{
		Key: s.choiceKey(ctx, name, "the routing of records", request), Fingerprint: fingerprint, Note: routing, Renew: true, RulesBelow: by.next,
	}
	if err := s.meta.CheckUp(s.shardOf(w.route.target)); err != nil {
		return "", err
	}
	s.committer.stage(w.request, w)
	result, err := w.reply.Unpack()
	if err == nil && result.Outcome != catalog.Outcome_OUTCOME_DONE {
		err = refusal(result)
	}
	return result.GetInfo().GetTag(), w.explain(err)
}

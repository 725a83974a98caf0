// Package repack rewrites a file's small pieces into large ones while users keep
// writing. It copies off to the side, and then asks the file's shard to swap the
// copy in if the digest of all that it consumed still holds. No user waits for it,
// and whatever it leaves behind when it fails is garbage that others collect.
package repack

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/lease"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/task"
)

const (
	claimFiles = 128
	idlePause  = time.Second
	// busyPause lets more files come due, so that they share a round. Its three
	// fsyncs and two commits cost more than a hundred small files' bytes.
	busyPause = 500 * time.Millisecond
	// Each claimed file may have a full window. looksAtOnce keeps an answer to a few
	// megabytes, and heldExtents bounds what waits in memory for its round.
	looksAtOnce = 16
	heldExtents = 8 * catalog.MaxPage
	// roundsAtOnce bounds memory: a round holds about planBytes.
	roundsAtOnce = 8
	// A file that will be gone this soon is not worth repacking.
	aboutToExpire = 30 * time.Second
)

// ErrInputsChanged means that a user changed something that a repack had consumed.
var ErrInputsChanged = errors.New("the file changed during the repack")

// Repacker repacks files.
type Repacker struct {
	rt       task.Runtime
	meta     *meta.Client
	session  *lease.Session
	chunks   *chunks.Client
	logger   *slog.Logger
	rounds   task.Slots
	throttle *throttle
	lanes    lanes
	buffers  rpc.BufferPool
}

// New returns a Repacker that writes under the session's leases.
func New(rt task.Runtime, metadata *meta.Client, session *lease.Session, data *chunks.Client, logger *slog.Logger) *Repacker {
	return &Repacker{
		rt: rt, meta: metadata, session: session, chunks: data, logger: logger,
		rounds: task.NewSlots(rt, roundsAtOnce), throttle: newThrottle(rt, metadata.Shards()),
	}
}

// Run works off the queues of the named node's shards until ctx ends.
func (r *Repacker) Run(ctx context.Context, name string) {
	_ = r.meta.EachShard(func(shard uint32) error {
		for ctx.Err() == nil {
			if !r.onDuty(ctx, name, shard) {
				task.Sleep(ctx, r.rt, deputyPause)
				continue
			}
			more, err := r.serve(ctx, shard)
			if err != nil && ctx.Err() == nil {
				r.logger.Warn("repack failed, and will be tried again", "shard", shard, "cause", err)
			}
			task.Sleep(ctx, r.rt, more)
		}
		return nil
	})
}

// serve repacks one window each of the files that are due, and returns how long to rest.
func (r *Repacker) serve(ctx context.Context, shard uint32) (time.Duration, error) {
	if err := r.session.Ensure(ctx, shard); err != nil {
		return idlePause, err
	}
	files, state, err := r.meta.Claim(ctx, shard, claimFiles)
	if err != nil {
		return idlePause, err
	}
	if r.throttle.observe(r.rt.Elapsed(), shard, state); len(files) == 0 {
		return idlePause, nil
	}
	rest := busyPause
	if len(files) == claimFiles {
		rest = 0
	}
	for len(files) > 0 {
		var jobs []*job
		var failure error
		jobs, files, failure = r.serveSome(ctx, shard, files)
		err = errors.Join(err, failure)
		if slices.ContainsFunc(jobs, func(j *job) bool { return j.plan.Cursor != 0 }) {
			rest = 0
		}
	}
	if err != nil {
		rest = idlePause
	}
	return rest, err
}

// serveSome repacks and reviews as many files as memory allows, and returns the others.
func (r *Repacker) serveSome(ctx context.Context, shard uint32, files []uint64) (jobs []*job, others []uint64, err error) {
	for extents := 0; len(files) > 0 && extents < heldExtents; {
		cover := r.session.BeginRead(shard)
		defer cover.End()
		looks := make([]*catalog.Look, min(len(files), looksAtOnce))
		for i := range looks {
			looks[i] = &catalog.Look{Target: byID(files[i]), Resume: true, To: entry.MaxSize}
		}
		loaded, err := r.load(ctx, shard, cover, looks, Tiered)
		if err != nil {
			return nil, nil, err
		}
		for _, j := range loaded {
			extents += j.extents
		}
		jobs, files = append(jobs, loaded...), files[len(looks):]
	}
	err = r.carryOut(ctx, shard, jobs)
	reviews := make([]*catalog.Command, len(jobs))
	for i, j := range jobs {
		reviews[i] = &catalog.Command{Kind: &catalog.Command_Review{Review: j.review()}}
	}
	_, reviewErr := r.meta.DoAll(ctx, shard, reviews)
	return jobs, files, errors.Join(err, reviewErr)
}

func byID(file uint64) *catalog.Target { return &catalog.Target{Pointer: &catalog.Pointer{File: file}} }

package repack

import (
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/base/task"
)

const (
	claimFiles = 128
	idlePause  = time.Second
	// busyPause lets more files come due, so that they share a round. Its three
	// fsyncs and two commits cost more than a hundred small files' bytes.
	busyPause = 500 * time.Millisecond
	// A shard that had fewer than manyFiles due waits for the next poll. The more shards there
	// are, the longer it rests first, or the same files would take ever more rounds.
	manyFiles           = 16
	sparsePausePerShard = 15 * time.Millisecond
	longestSparsePause  = helpAfter - 3*idlePause/2 // A rest must not call the deputies.
	// Each claimed file may have a full window. looksAtOnce keeps an answer to a few
	// megabytes, and heldExtents bounds what waits in memory for its round.
	looksAtOnce = 16
	heldExtents = 8 * catalog.MaxPage
)

// Run works off the queues of the named node's shards until ctx ends. It asks each meta
// node about all its shards at once, so a shard without due files costs no call of its own.
func (r *Repacker) Run(ctx context.Context, name string) {
	polls, shards := task.NewJobs[uint64](r.rt), task.NewJobs[uint32](r.rt)
	task.Every(ctx, r.rt, idlePause, func() {
		for _, node := range r.meta.Roster().WithRole(config.Meta) {
			polls.Start(node.Id, func() {
				backlogs, _ := r.meta.Backlogs(ctx, node) // If it is down, others will lead its shards.
				for _, backlog := range backlogs {
					r.throttle.observe(r.rt.Elapsed(), backlog, r.meta.Roster().Count(config.Repacker))
					if backlog.Due && r.onDuty(name, backlog.Shard) {
						shards.Start(backlog.Shard, func() { r.workOff(ctx, name, backlog.Shard) })
					}
				}
			})
		}
	})
	polls.Wait()
	shards.Wait()
}

// workOff serves a shard for as long as it has much to do.
func (r *Repacker) workOff(ctx context.Context, name string, shard uint32) {
	for ctx.Err() == nil && r.onDuty(name, shard) {
		if placement.Full(r.meta.Roster()) {
			r.makeRoom(ctx, shard)
			return
		}
		round, err := r.serve(ctx, shard, Tiered)
		if r.restAfter(ctx, shard, round.rest, err); !round.more {
			return
		}
	}
}

// makeRoom serves a shard of a full cluster for as long as it has slabs to empty. Shards
// take turns, or each might have half emptied a slab when the reserves run out.
func (r *Repacker) makeRoom(ctx context.Context, shard uint32) {
	turn, err := r.reserves.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return
	}
	defer turn.Release()
	for placement.Full(r.meta.Roster()) {
		round, err := r.serve(ctx, shard, Freeing)
		if !round.busy && err == nil {
			return
		}
		if r.restAfter(ctx, shard, round.rest, err); !round.busy {
			return
		}
	}
}

func (r *Repacker) restAfter(ctx context.Context, shard uint32, rest time.Duration, err error) {
	if err != nil && ctx.Err() == nil {
		r.logger.Warn("repack failed, and will be tried again", "shard", shard, "cause", err)
	}
	task.Sleep(ctx, r.rt, rest)
}

// served is what came of serving a shard once.
type served struct {
	// busy is set if it made a swap, or lacked only the room for one.
	busy bool
	// more is set if the shard will have more files due after the rest.
	more bool
	rest time.Duration
}

// serve repacks one window each of the files that are due.
func (r *Repacker) serve(ctx context.Context, shard uint32, effort Effort) (result served, err error) {
	if err := r.session.Ensure(ctx, shard); err != nil {
		return served{rest: idlePause}, err
	}
	files, err := r.meta.Claim(ctx, shard, claimFiles)
	switch {
	case err != nil:
		return served{rest: idlePause}, err
	case len(files) == 0:
		return served{}, nil
	case len(files) == claimFiles:
		result = served{more: true}
	case len(files) >= manyFiles:
		result = served{more: true, rest: busyPause}
	default:
		result = served{rest: min(time.Duration(r.meta.Shards())*sparsePausePerShard, longestSparsePause)}
	}
	for len(files) > 0 {
		var jobs []*job
		var failure error
		jobs, files, failure = r.serveSome(ctx, shard, files, effort)
		if err = errors.Join(err, failure); slices.ContainsFunc(jobs, (*job).starved) {
			return served{busy: true, rest: meta.ClaimLength}, err // The same files then come first again.
		}
		result.busy = result.busy || slices.ContainsFunc(jobs, (*job).swapped)
		if slices.ContainsFunc(jobs, func(j *job) bool { return j.plan.Cursor != 0 }) {
			result.more, result.rest = true, 0
		}
	}
	if err != nil {
		result.rest = idlePause
	}
	return result, err
}

// serveSome repacks and reviews as many files as memory allows, and returns the others.
func (r *Repacker) serveSome(ctx context.Context, shard uint32, files []uint64, effort Effort) (jobs []*job, others []uint64, err error) {
	var reviews []*catalog.Review
	for extents := 0; len(files) > 0 && extents < heldExtents; {
		cover := r.session.BeginRead(shard)
		defer cover.End()
		looks := make([]*catalog.Look, min(len(files), looksAtOnce))
		for i := range looks {
			looks[i] = &catalog.Look{Target: byID(files[i]), Resume: true, To: entry.MaxSize}
		}
		loaded, err := r.load(ctx, shard, cover, looks, effort)
		if err != nil {
			return nil, nil, err
		}
		for _, j := range loaded {
			extents += j.extents
		}
		for _, file := range files[:len(looks)] {
			if !slices.ContainsFunc(loaded, func(j *job) bool { return j.entry.Id == file }) {
				reviews = append(reviews, &catalog.Review{File: file}) // If it has expired, this takes it out of the queue.
			}
		}
		jobs, files = append(jobs, loaded...), files[len(looks):]
	}
	err = r.carryOut(ctx, shard, jobs)
	for _, j := range jobs {
		if !j.starved() { // It keeps its place in the queue, so that slabs are emptied one after another.
			reviews = append(reviews, j.review())
		}
	}
	commands := make([]*catalog.Command, len(reviews))
	for i, review := range reviews {
		commands[i] = &catalog.Command{Kind: &catalog.Command_Review{Review: review}}
	}
	_, reviewErr := r.meta.DoAll(ctx, shard, commands)
	return jobs, files, errors.Join(err, reviewErr)
}

func byID(file uint64) *catalog.Target { return &catalog.Target{Pointer: &catalog.Pointer{File: file}} }

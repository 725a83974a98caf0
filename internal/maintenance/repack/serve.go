package repack

import (
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/placement"
)

const (
	claimFiles = 128
	idlePause  = time.Second
	// busyPause lets more files come due, so that they share a round. Its three
	// fsyncs and two commits cost more than a hundred small files' bytes.
	busyPause = 500 * time.Millisecond
	// A shard that had fewer than manyFiles due waits for the next poll. The more shards there
	// are, the longer it pauses first, or the same files would take ever more rounds.
	manyFiles           = 16
	sparsePausePerShard = 15 * time.Millisecond
	longestSparsePause  = helpAfter - 3*idlePause/2 // The pause must not bring in the helpers.
	// Each claimed file may have a full window. looksAtOnce keeps an answer to a few
	// megabytes, and heldExtents bounds what waits in memory for its round.
	looksAtOnce = 16
	heldExtents = 8 * catalog.MaxPage
	// extentBytes is about the memory of an extent in a window, with its chunk and its part of a plan.
	extentBytes = 400
)

// Run works off the queues of the named node's shards until ctx ends. It asks each meta
// node about all its shards at once, so a shard without due files costs no call of its own.
func (r *Repacker) Run(ctx context.Context, name string) {
	polls, shards := task.NewJobs[uint64](r.rt), task.NewJobs[uint32](r.rt)
	freeing, rescues := task.NewJobs[struct{}](r.rt), r.newRescuer(name)
	relocations := r.newRelocator()
	merges, cleanings := relocations.newMerger(name), relocations.newCleaner(name)
	task.Every(ctx, r.rt, idlePause, func() {
		rescues.watchOutagesIfDue(ctx)
		if r.leadsFreeing(name) && placement.Full(r.meta.Roster()) {
			freeing.Start(struct{}{}, func() { r.emptySlabs(ctx, name) })
		}
		for _, node := range r.meta.Roster().WithRole(config.Meta) {
			polls.Start(node.Id, func() {
				backlogs, _ := r.meta.Backlogs(ctx, node) // If it is down, others will lead its shards.
				for _, backlog := range backlogs {
					rescues.noteFloor(backlog)
					r.throttle.observe(r.rt.Elapsed(), backlog, r.meta.Roster().Count(config.Repacker))
					merges.startIfDue(ctx, backlog)
					cleanings.startIfDue(ctx, backlog)
					if (backlog.Due || r.throttle.ahead(backlog.Shard) > 0) && r.shouldServe(name, backlog.Shard) {
						shards.Start(backlog.Shard, func() { r.workOff(ctx, name, backlog.Shard) })
					}
				}
			})
		}
	})
	polls.Wait()
	shards.Wait()
	freeing.Wait()
	rescues.wait()
	merges.jobs.Wait()
	cleanings.jobs.Wait()
}

// workOff serves a shard for as long as it has much to do.
func (r *Repacker) workOff(ctx context.Context, name string, shard uint32) {
	for ctx.Err() == nil && r.shouldServe(name, shard) {
		if placement.Full(r.meta.Roster()) {
			r.makeRoom(ctx, shard)
			return
		}
		round, err := r.serve(ctx, shard, Tiered)
		if r.pauseAfter(ctx, shard, round.pause, err); !round.more {
			return
		}
	}
}

// makeRoom serves a shard of a full cluster for as long as it has staged bytes to move.
// Shards take turns, so that what has waited longest goes first. One that finds no room even for copies
// gives up its turn, as the swaps of another may fit.
func (r *Repacker) makeRoom(ctx context.Context, shard uint32) {
	turn, err := r.reserves.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return
	}
	defer turn.Release()
	for stalled := time.Duration(0); placement.Full(r.meta.Roster()) && stalled < 2*stripePatience; {
		round, err := r.serve(ctx, shard, effortAfter(stalled))
		if round.starved {
			stalled += round.pause
		}
		if !round.busy && err == nil {
			return
		}
		if r.pauseAfter(ctx, shard, round.pause, err); !round.busy {
			return
		}
	}
}

func (r *Repacker) pauseAfter(ctx context.Context, shard uint32, pause time.Duration, err error) {
	if err != nil && ctx.Err() == nil {
		r.logger.Warn("repack failed, and will be tried again", "shard", shard, "cause", err)
	}
	task.Sleep(ctx, r.rt, pause)
}

// served is what came of serving a shard once.
type served struct {
	// busy is set if it made a swap, or lacked only the room for one. In the second case starved is set too.
	busy, starved bool
	// more is set if the shard will have more files due after the pause.
	more  bool
	pause time.Duration
}

// serve repacks one window each of the files that are due.
func (r *Repacker) serve(ctx context.Context, shard uint32, effort Effort) (result served, err error) {
	if err := r.session.Ensure(ctx, shard); err != nil {
		return served{pause: idlePause}, err
	}
	files, err := r.meta.Claim(ctx, shard, claimFiles, r.throttle.ahead(shard))
	switch r.throttle.noteClaim(shard, len(files)); {
	case err != nil:
		return served{pause: idlePause}, err
	case len(files) == 0:
		return served{}, nil
	case len(files) == claimFiles:
		result = served{more: true}
	case len(files) >= manyFiles:
		result = served{more: true, pause: busyPause}
	default:
		result = served{pause: min(time.Duration(r.meta.Shards())*sparsePausePerShard, longestSparsePause)}
	}
	for len(files) > 0 {
		var jobs []*job
		var failure error
		jobs, files, failure = r.serveSome(ctx, shard, files, effort)
		if err = errors.Join(err, failure); slices.ContainsFunc(jobs, (*job).starved) {
			return served{busy: true, starved: true, pause: meta.ClaimLength}, err // The same files then come first again.
		}
		result.busy = result.busy || slices.ContainsFunc(jobs, (*job).swapped)
		if slices.ContainsFunc(jobs, func(j *job) bool { return j.plan.Cursor != 0 }) {
			result.more, result.pause = true, 0
		}
	}
	if err != nil {
		result.pause = idlePause
	}
	return result, err
}

// serveSome repacks and reports on as many files as memory allows, and returns the others.
func (r *Repacker) serveSome(ctx context.Context, shard uint32, files []uint64, effort Effort) (jobs []*job, others []uint64, err error) {
	room, err := r.roomForWindows(ctx, flow.NoKey, min(len(files)*catalog.MaxPage, heldExtents+looksAtOnce*catalog.MaxPage))
	if err != nil {
		return nil, nil, err
	}
	defer room.Release()
	var reports []*catalog.RepackReport
	var extents int
	for len(files) > 0 && extents < heldExtents {
		cover := r.session.BeginRead(shard)
		defer cover.End()
		fileQueries := make([]*catalog.FileQuery, min(len(files), looksAtOnce))
		for i := range fileQueries {
			fileQueries[i] = &catalog.FileQuery{Target: byID(files[i]), Resume: true, To: entry.MaxSize}
		}
		loaded, err := r.load(ctx, shard, cover, fileQueries, effort)
		if err != nil {
			return nil, nil, err
		}
		for _, j := range loaded {
			extents += j.extents
		}
		for _, file := range files[:len(fileQueries)] {
			if !slices.ContainsFunc(loaded, func(j *job) bool { return j.entry.Id == file }) {
				reports = append(reports, &catalog.RepackReport{File: file}) // If it has expired, this takes it out of the queue.
			}
		}
		jobs, files = append(jobs, loaded...), files[len(fileQueries):]
	}
	keepRoomFor(&room, extents)
	err = r.carryOut(ctx, shard, jobs)
	for _, j := range jobs {
		if !j.starved() { // It keeps its place in the queue, so that staging slabs are emptied one after another.
			reports = append(reports, j.report())
		}
		if j.restsUntil != 0 { // One report cannot both end a pass and put off the next.
			reports = append(reports, &catalog.RepackReport{File: j.entry.Id, Round: j.entry.Progress.Round + 1, PostponeUntil: j.restsUntil})
		}
	}
	commands := make([]*catalog.Command, len(reports))
	for i, report := range reports {
		commands[i] = &catalog.Command{Kind: &catalog.Command_RepackReport{RepackReport: report}}
	}
	_, reviewErr := r.meta.DoEach(ctx, shard, commands)
	return jobs, files, errors.Join(err, reviewErr)
}

// roomForWindows goes before a look. Nobody knows how long a window is until it has been read, so the room is for the longest at first.
func (r *Repacker) roomForWindows(ctx context.Context, work flow.Key, mostExtents int) (flow.Claim, error) {
	return r.windows.Acquire(ctx, work, min(int64(mostExtents)*extentBytes, r.memory.Windows))
}

func keepRoomFor(room *flow.Claim, extents int) {
	room.Shrink(max(room.Held()-int64(extents)*extentBytes, 0))
}

func byID(file uint64) *catalog.Target { return &catalog.Target{Pointer: &catalog.Pointer{File: file}} }

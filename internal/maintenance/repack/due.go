package repack

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
)

const (
	// Most files have few extents, so one call asks for a short window of each that was claimed. Those that have more are
	// then asked for whole, looksAtOnce at a time. heldExtents bounds what waits in memory for its round.
	shortWindow = heldExtents / claimFiles
	looksAtOnce = 16
	heldExtents = 8 * catalog.MaxPage
	// extentBytes is about the memory of an extent in a window, with its chunk and its part of a plan.
	extentBytes = 400
	// followTime is how long further windows of a file are begun. Its claim must last, and the shard's other files wait meanwhile.
	followTime = meta.ClaimLength / 10
)

// visit repacks some files of one shard's queue.
type visit struct {
	*Repacker
	shard  uint32
	effort Effort
	covers []*lease.Read
}

func (v *visit) cover() *lease.Read {
	v.covers = append(v.covers, v.session.BeginRead(v.shard))
	return v.covers[len(v.covers)-1]
}

func (v *visit) end() {
	for _, cover := range v.covers {
		cover.End()
	}
}

// serveSome repacks and reports on as many files as memory allows, and returns the others.
func (r *Repacker) serveSome(ctx context.Context, shard uint32, files []uint64, effort Effort) (jobs []*job, others []uint64, err error) {
	room, err := r.roomForWindows(ctx, flow.NoKey, min(len(files)*catalog.MaxPage, heldExtents+looksAtOnce*catalog.MaxPage))
	if err != nil {
		return nil, nil, err
	}
	defer room.Release()
	v := &visit{Repacker: r, shard: shard, effort: effort}
	defer v.end()
	if jobs, others, err = v.load(ctx, files); err != nil {
		return nil, nil, err
	}
	keepRoomFor(&room, extentsOf(jobs))
	if effort == Tiered {
		err = v.carryOutTogether(ctx, jobs)
	} else {
		err = r.carryOut(ctx, shard, jobs) // A full cluster has room for one round.
	}
	return jobs, others, errors.Join(err, v.report(ctx, slices.DeleteFunc(files, func(file uint64) bool { return slices.Contains(others, file) }), jobs))
}

func extentsOf(jobs []*job) (extents int) {
	for _, j := range jobs {
		extents += j.extents
	}
	return extents
}

// load plans a window of each file that still exists, in their order. It returns the files that it had no room for.
func (v *visit) load(ctx context.Context, files []uint64) (jobs []*job, long []uint64, _ error) {
	answers, err := v.lookBy(ctx, v.meta.AskAll, v.shard, v.cover(), shortWindow, resuming(files))
	for _, answer := range answers {
		if answer.More {
			long = append(long, answer.Entry.Id)
		} else {
			jobs = append(jobs, v.newJob(answer, v.effort, detour{}))
		}
	}
	for err == nil && len(long) > 0 && extentsOf(jobs) <= heldExtents {
		count := min(len(long), looksAtOnce)
		answers, err = v.lookLong(ctx, resuming(long[:count]))
		for _, answer := range answers {
			jobs = append(jobs, v.newJob(answer, v.effort, detour{}))
		}
		long = long[count:]
	}
	slices.SortFunc(jobs, func(a, b *job) int {
		return cmp.Compare(slices.Index(files, a.entry.Id), slices.Index(files, b.entry.Id))
	})
	return jobs, long, err
}

func resuming(files []uint64) []*catalog.FileQuery {
	fileQueries := make([]*catalog.FileQuery, len(files))
	for i, file := range files {
		fileQueries[i] = &catalog.FileQuery{Target: byID(file), Resume: true, To: entry.MaxSize}
	}
	return fileQueries
}

// lookLong is look for windows that are known to be long. Each has a call of its own, and all leave at once.
func (v *visit) lookLong(ctx context.Context, fileQueries []*catalog.FileQuery) ([]*catalog.Answer, error) {
	return v.lookBy(ctx, func(ctx context.Context, shard uint32, queries []*catalog.Query) ([]*catalog.Answer, error) {
		answers, errs := make([]*catalog.Answer, len(queries)), make([]error, len(queries))
		task.Each(v.rt, len(queries), len(queries), func(i int) { answers[i], errs[i] = v.meta.AskTogether(ctx, shard, queries[i]).One() })
		if err := errors.Join(errs...); err != nil {
			return nil, err
		}
		return answers, nil
	}, v.shard, v.cover(), catalog.MaxPage, fileQueries)
}

// carryOutTogether is carryOut with all rounds at once, as far as they get turns. It also follows the files that have further windows.
func (v *visit) carryOutTogether(ctx context.Context, jobs []*job) error {
	until, swaps := v.rt.Elapsed()+followTime, swapsOf(jobs)
	var parts running
	parts.start(v.rt, func() error { return v.startRounds(ctx, v.shard, swaps).wait(ctx) })
	for _, j := range jobs {
		if j.hasSequel() {
			parts.start(v.rt, func() error { return v.follow(ctx, v.shard, j, until) })
		}
	}
	return parts.wait(ctx)
}

// follow repacks the windows behind a job's own, and makes them part of it. Each is read while those before it are under way,
// so a busy file is not held to one window for every dozen round trips.
func (r *Repacker) follow(ctx context.Context, shard uint32, j *job, until time.Duration) (err error) {
	v := &visit{Repacker: r, shard: shard, effort: Tiered}
	defer v.end()
	room := v.windows.Claim(flow.NoKey)
	defer room.Release()
	var rounds running
	for last := j; last.hasSequel() && v.rt.Elapsed() < until && room.TryGrow(catalog.MaxPage*extentBytes); {
		from := last.sequelFrom()
		var answers []*catalog.Answer
		if answers, err = v.lookLong(ctx, []*catalog.FileQuery{{Target: byID(j.entry.Id), From: from, To: entry.MaxSize}}); len(answers) == 0 {
			break
		}
		if last = v.newJob(answers[0], v.effort, detour{}); len(last.swaps) == 0 || last.code != j.code {
			break
		}
		j.extend(last, from)
		rounds = append(rounds, v.startRounds(ctx, v.shard, last.swaps)...)
	}
	return errors.Join(err, rounds.wait(ctx))
}

// report tells the shard how far each of the files has come.
func (v *visit) report(ctx context.Context, files []uint64, jobs []*job) error {
	var commands []*catalog.Command
	add := func(report *catalog.RepackReport) {
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_RepackReport{RepackReport: report}})
	}
	for _, file := range files {
		if !slices.ContainsFunc(jobs, func(j *job) bool { return j.entry.Id == file }) {
			add(&catalog.RepackReport{File: file}) // If it has expired, this takes it out of the queue.
		}
	}
	for _, j := range jobs {
		if !j.starved() { // It keeps its place in the queue, so that staging slabs are emptied one after another.
			add(j.report())
		}
		if j.restsUntil != 0 { // One report cannot both end a pass and put off the next.
			add(&catalog.RepackReport{File: j.entry.Id, Round: j.entry.Progress.Round + 1, PostponeUntil: j.restsUntil})
		}
	}
	_, err := v.meta.DoEach(ctx, v.shard, commands)
	return err
}

// roomForWindows goes before a look. Nobody knows how long a window is until it has been read, so the room is for the longest at first.
func (r *Repacker) roomForWindows(ctx context.Context, work flow.Key, mostExtents int) (flow.Claim, error) {
	return r.windows.Acquire(ctx, work, min(int64(mostExtents)*extentBytes, r.memory.Windows))
}

func keepRoomFor(room *flow.Claim, extents int) {
	room.Shrink(max(room.Held()-int64(extents)*extentBytes, 0))
}

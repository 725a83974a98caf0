package repack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
)

const (
	// requestedAtOnce bounds the repacks that users have asked for and that are under way.
	requestedAtOnce = 8
	mostSetbacks    = 16
	editTimeout     = 20 * time.Second
	// narrowest is how often a window can be narrowed, before it has its least extents and bytes.
	narrowest = 5
)

var errGone = fmt.Errorf("%w: it is gone", ErrInputsChanged)

// File repacks all that a file holds now, whether or not repacking is paused. It ends in ErrInputsChanged
// only if it has left the file untouched, or the file is gone. Once a swap has committed, it goes on around what was
// written since, and narrows its windows while they are refused. The narrowest that a user writes into is left to the background.
func (r *Repacker) File(ctx context.Context, info *catalog.Info) error {
	turn, err := r.requested.Acquire(ctx, keyring.From(ctx).FlowKey(), 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	var done progress
	for done.setbacks < mostSetbacks {
		switch err = r.fileFrom(ctx, info, &done); {
		case !errors.Is(err, ErrInputsChanged), errors.Is(err, errGone), !done.touched && !done.uncertain:
			return err
		case !done.touched:
			return fmt.Errorf("%w to a swap, which may have been made before %s", meta.ErrUnavailable, err.Error())
		}
		done.setbacks++
		done.hotAfter, done.narrowings = info.ModifiedAt, min(done.narrowings+1, narrowest)
	}
	return fmt.Errorf("%w: only a part was repacked, as %s", meta.ErrUnavailable, err.Error())
}

// progress is how far a requested repack has come.
type progress struct {
	from    int64
	touched bool
	// uncertain is set once a swap may have committed unnoticed.
	uncertain bool
	// waits is set once some extents had to stay.
	waits bool
	// setbacks counts the refusals since it last came further.
	setbacks int
	detour
}

// detour is how a requested repack plans once it has been refused: see Window.
type detour struct {
	hotAfter   int64
	narrowings uint32
}

// fileFrom goes on with a requested repack until it is done or refused.
func (r *Repacker) fileFrom(ctx context.Context, info *catalog.Info, done *progress) error {
	shard, setbacks := entry.ShardOf(info.File), 0
	var planned *entry.Entry // The file as it was when this window was last planned.
	for {
		j, err := r.window(ctx, shard, &catalog.FileQuery{Target: byID(info.File), From: done.from, To: info.Size}, planned, *done)
		done.touched = done.touched || j != nil && j.swapped()
		done.uncertain = done.uncertain || j != nil && j.uncertain()
		// If a store has gone meanwhile, the next plan has a narrower code. Lost bytes count only if the next one needs them too.
		unconfirmed := errors.Is(err, chunks.ErrLost) && planned == nil
		if err != nil && (j == nil || setbacks == mostSetbacks || !unconfirmed && j.code <= placement.RepackCode(r.meta.Roster())) {
			return err
		}
		done.waits = done.waits || j.plan.Waits
		failed, refused := slices.IndexFunc(j.swaps, (*swap).failed), slices.IndexFunc(j.swaps, (*swap).refused)
		if failed < 0 && done.narrowings > 0 {
			done.narrowings--
		} else if done.narrowings == narrowest && !slices.ContainsFunc(j.swaps, func(s *swap) bool { return s.failed() && !s.overwritten() }) {
			failed = -1
		}
		switch {
		case failed < 0 && j.plan.Cursor == 0 && done.waits:
			return fmt.Errorf("%w: older bytes stay where they are, as all stores have lately started on empty folders or old copies", meta.ErrUnavailable)
		case failed < 0 && j.plan.Cursor == 0:
			return nil
		case failed < 0:
			done.from, done.setbacks, planned = j.reached(), 0, nil
		case refused >= 0:
			// This report has no round, and only counts the refusals.
			report := &catalog.RepackReport{File: info.File, Refusals: j.report().Refusals}
			_, _ = r.meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_RepackReport{RepackReport: report}})
			return fmt.Errorf("%w: its %v", ErrInputsChanged, entry.Input(j.swaps[refused].result.ChangedInput))
		case setbacks == mostSetbacks:
			return fmt.Errorf("%w: the swap ended with %v", meta.ErrUnavailable, j.swaps[failed].result.GetOutcome())
		default:
			// Another repack came first, the lease had lapsed, or the code was too wide.
			setbacks, planned = setbacks+1, j.entry
		}
	}
}

// window repacks one window. A second plan of it would take in what a user has changed
// since the first, so that must refuse the repack here.
func (r *Repacker) window(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery, planned *entry.Entry, done progress) (*job, error) {
	cover := r.session.BeginRead(shard)
	defer cover.End()
	answers, err := r.look(ctx, shard, cover, []*catalog.FileQuery{fileQuery})
	if err != nil {
		return nil, err
	}
	if len(answers) == 0 {
		return nil, r.whyUnseen(ctx, shard, fileQuery.Target)
	}
	if planned != nil {
		if input, changed := changedBetween(planned, answers[0].Entry); changed {
			return nil, fmt.Errorf("%w: its %v", ErrInputsChanged, input)
		}
	}
	j := r.newJob(answers[0], Thorough, done.detour)
	for _, s := range j.swaps {
		s.renewable = done.touched
	}
	return j, r.carryOut(ctx, shard, []*job{j})
}

// whyUnseen tells a file that is gone from one that is being rewritten.
func (r *Repacker) whyUnseen(ctx context.Context, shard uint32, target *catalog.Target) error {
	answer, err := r.meta.Ask(ctx, shard, (&catalog.FileQuery{Target: target}).Query())
	switch answer.Outcome() {
	case catalog.Outcome_OUTCOME_NOT_FOUND, catalog.Outcome_OUTCOME_RETIRED:
		return errGone
	case catalog.Outcome_OUTCOME_EDIT_PENDING:
		err = r.meta.FinishEdit(ctx, answer.Result.Editing, r.rt.Elapsed()+editTimeout)
	default:
	}
	return cmp.Or(err, fmt.Errorf("%w: it is being rewritten", ErrInputsChanged))
}

// proposeAnew repeats the renewable swaps that were refused for a change that has no bearing on their chunks.
// Each is a new repack of the same extents, by the file as it is now, which finds its output already written.
func (r *Repacker) proposeAnew(ctx context.Context, shard uint32, swaps []*swap) error {
	for range mostSetbacks {
		if swaps = slices.DeleteFunc(swaps, func(s *swap) bool { return !s.wantsRenewal() }); len(swaps) == 0 {
			break
		}
		answer, err := r.meta.Ask(ctx, shard, (&catalog.FileQuery{Target: byID(swaps[0].request.File), Detail: true}).Query())
		e := answer.GetEntry()
		if e == nil || e.Tier != swaps[0].tier {
			return err
		}
		for _, s := range swaps {
			s.request = s.request.CloneVT()
			s.request.Digest, s.request.Until = entry.DigestOf(e, s.request.To, s.extents), e.Horizon
		}
		if err := r.propose(ctx, shard, swaps); err != nil {
			return err
		}
	}
	return nil
}

// changedBetween overlooks appends and repacks.
func changedBetween(before, after *entry.Entry) (entry.Input, bool) {
	if before.RewriteVersion != after.RewriteVersion {
		return entry.InputExtents, true
	}
	return entry.DigestOf(before, 0, nil).Changed(entry.DigestOf(after, 0, nil))
}

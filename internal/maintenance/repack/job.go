package repack

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
)

// job is one window of one file, from its plan to its report.
type job struct {
	// restsUntil is set at the end of a pass that leaves staged extents which must stay. They may be enough to make the file due again at once.
	restsUntil int64
	entry      *entry.Entry
	code       entry.Code
	plan       Plan
	swaps      []*swap
	// extents is how many the window had.
	extents int
	// postponed is set for a file that is about to expire.
	postponed bool
	// followed is set once further windows have been added to it.
	followed bool
}

// swap is one range on its way to being rewritten.
type swap struct {
	extents Range
	code    entry.Code
	request *catalog.Swap
	tier    entry.Tier
	effort  Effort
	// indexed is set if its chunks get an index of their lines. In a full cluster they only keep one.
	indexed      bool
	indexEdition uint32
	// remaining is how long its chunks have to live.
	remaining int64
	// narrow, if set, returns a swap of a range that touches just the given extents, or nil if those may stay where they are.
	narrow func(extents Range, from, to int64) *swap
	// slabWriter, if set, takes its output, whatever class that has.
	slabWriter *chunks.SlabWriter
	// verbatim is set if it copies one whole chunk as that is stored (verbatim.go), and bulk if a relocator keeps its pace.
	verbatim, bulk bool
	// data lies in buffer, which is lent for one round, or in that of the swap that this was narrowed from.
	data   []byte
	buffer *[]byte
	// indexes has the times of those extents that a repack has made.
	indexes entry.TimeIndexes
	outputs []*output
	written []chunks.Written
	// result is nil until a shard has refused or made the swap. It stays nil if
	// nobody knows which; nothing is cleaned up either way.
	result   *catalog.Result
	proposed bool
	// uncertain is set if an attempt got no answer. It may have made the swap, even if a repeat was refused.
	uncertain bool
	// starved is set if even the emergency space had no room for it.
	starved bool
	// renewable is set for the swaps of a requested repack that can no longer be refused as a whole. They are all of one file.
	renewable bool
	// lost is set if it failed only for extents that are lost, which the next plan leaves out.
	lost bool
}

func (s *swap) failed() bool {
	return s.result == nil || s.result.Outcome != catalog.Outcome_OUTCOME_DONE
}

func (s *swap) refused() bool { return s.result.GetOutcome() == catalog.Outcome_OUTCOME_INPUTS_CHANGED }

func (s *swap) refusedFor(inputs ...entry.Input) bool {
	return s.refused() && slices.Contains(inputs, entry.Input(s.result.ChangedInput))
}

func (s *swap) overwritten() bool {
	return s.refusedFor(entry.InputCreated, entry.InputSize, entry.InputExtents)
}

func (s *swap) wantsRenewal() bool {
	return s.renewable && s.refusedFor(entry.InputExpiry, entry.InputHorizon, entry.InputLinks)
}

// reached is where the next window begins, or zero. That is behind the swaps that have failed, so that those starve no others.
func (j *job) reached() int64 {
	if slices.ContainsFunc(j.swaps, (*swap).failed) && j.plan.Cursor != 0 {
		return j.sequelFrom()
	}
	return j.plan.Cursor
}

func (j *job) swapped() bool {
	return slices.ContainsFunc(j.swaps, func(s *swap) bool { return !s.failed() })
}

func (j *job) uncertain() bool {
	return slices.ContainsFunc(j.swaps, func(s *swap) bool { return s.uncertain })
}

func (j *job) starved() bool {
	return slices.ContainsFunc(j.swaps, func(s *swap) bool { return s.starved })
}

// hasSequel reports whether a window of staged bytes has ended before its file. One that was narrowed after a refusal goes alone.
func (j *job) hasSequel() bool {
	return j.plan.Cursor != 0 && j.entry.Progress.Refusals == 0 && pacedBytes(j.swaps) > 0
}

// sequelFrom is where a window can begin that does not depend on this one's swaps.
func (j *job) sequelFrom() int64 { return max(j.plan.Cursor, j.swaps[len(j.swaps)-1].request.To) }

// extend adds the window that begins at from. The cursor stays at the first small extent that has to be met again.
func (j *job) extend(sequel *job, from int64) {
	if j.plan.Cursor == from {
		j.plan.Cursor, j.plan.Tail = sequel.plan.Cursor, sequel.plan.Tail
	}
	j.swaps, j.plan.Incomplete, j.followed = append(j.swaps, sequel.swaps...), j.plan.Incomplete || sequel.plan.Incomplete, true
}

// look returns the answers to the queries whose files still exist.
func (r *Repacker) look(ctx context.Context, shard uint32, cover *lease.Read, fileQueries []*catalog.FileQuery) ([]*catalog.Answer, error) {
	return r.lookBy(ctx, r.meta.AskAll, shard, cover, catalog.MaxPage, fileQueries)
}

type asker func(ctx context.Context, shard uint32, queries []*catalog.Query) ([]*catalog.Answer, error)

func (r *Repacker) lookBy(ctx context.Context, ask asker, shard uint32, cover *lease.Read, extents int32, fileQueries []*catalog.FileQuery) ([]*catalog.Answer, error) {
	queries := make([]*catalog.Query, len(fileQueries))
	for i, fileQuery := range fileQueries {
		fileQuery.Reader, fileQuery.Limit, fileQuery.Detail = r.session.Holder(), extents, true
		queries[i] = fileQuery.Query()
	}
	answers, err := ask(ctx, shard, queries)
	leaseless := func(a *catalog.Answer) bool { return a.Outcome() == catalog.Outcome_OUTCOME_NO_LEASE }
	if slices.ContainsFunc(answers, leaseless) {
		if err = r.session.Refresh(ctx, shard); err == nil {
			answers, err = ask(ctx, shard, queries)
		}
	}
	answers = slices.DeleteFunc(answers, func(a *catalog.Answer) bool { return a.Outcome() != catalog.Outcome_OUTCOME_DONE })
	var slabs []uint64
	for _, answer := range answers {
		slabs = append(slabs, entry.Slabs(answer.Extents)...)
	}
	cover.Needs(slabs)
	return answers, err
}

func (r *Repacker) newJob(answer *catalog.Answer, effort Effort, around detour) *job {
	e := answer.Entry
	j, remaining := &job{entry: e, extents: len(answer.Extents)}, e.ExpiresAt()-answer.Now
	if j.postponed = effort != Thorough && remaining < int64(aboutToExpire) && !outlivesItsExpiries(e); j.postponed {
		return j
	}
	if e.Tier == entry.Tier_TIER_COLD {
		j.code = r.coldCode(effort)
	}
	window := Window{Entry: e, Code: j.code, From: answer.From, Extents: answer.Extents, More: answer.More, Sparse: map[uint64]bool{}, Now: answer.Now}
	window.LongestChunk, window.AllEmptiedAt = r.chunks.LongestChunk(), placement.AllEmptiedAt(r.meta.Roster())
	window.HotAfter, window.Narrowings, window.Indexed, window.IndexEdition = around.hotAfter, around.narrowings, answer.Indexed, r.indexEdition()
	for _, hold := range answer.Holds {
		window.Sparse[hold.Slab] = hold.Sparse
	}
	if effort != Thorough && r.lostAt.Len() > 0 {
		window.Lost = r.latelyLost
	}
	j.plan = NewPlan(window, effort)
	if mayStay := window.AllEmptiedAt != 0 || window.Lost != nil; mayStay && len(j.plan.Ranges) == 0 && j.plan.Cursor == 0 && e.Progress.StagedExtents > 0 {
		j.restsUntil = answer.Now + int64(catalog.RepackDelay)
	}
	narrow := func(extents Range, from, to int64) *swap {
		if effort == Thorough || !slices.ContainsFunc(extents, window.mustMove) {
			return nil
		}
		s := r.newSwap(answer, extents, j.code, effort)
		s.request.From, s.request.To, s.request.Digest = from, to, entry.DigestOf(e, to, extents)
		return s
	}
	for _, extents := range j.plan.Ranges {
		s := r.newSwap(answer, extents, j.code, effort)
		s.narrow, j.swaps = narrow, append(j.swaps, s)
	}
	return j
}

func (r *Repacker) newSwap(answer *catalog.Answer, extents Range, code entry.Code, effort Effort) *swap {
	e := answer.Entry
	indexed := answer.Indexed && (!effort.frees() || extents[0].Chunk.Lines != nil)
	return &swap{extents: extents, code: code, indexed: indexed, indexEdition: r.indexEdition(), tier: e.Tier, effort: effort, remaining: catalog.EndOf(e) - answer.Now, request: &catalog.Swap{
		File: e.Id, From: extents.From(), To: extents.To(), Digest: entry.DigestOf(e, extents.To(), extents),
		Writer: r.session.Holder(), Until: e.Horizon, Requested: effort == Thorough, RewriteVersion: e.RewriteVersion,
		// Settings that change many times a second would refuse every retry, and the file would keep all the staging slabs that it has a line in.
		BytesOnly: effort != Thorough && (e.Progress.Refusals > 0 || effort.frees()) && r.allowsByteSwaps(),
	}}
}

func (r *Repacker) allowsByteSwaps() bool { return r.meta.Roster().Allows(protocol.ByteSwaps) }

// coldCode returns the code in which cold bytes are written now.
func (r *Repacker) coldCode(effort Effort) entry.Code {
	switch effort {
	case Freeing:
		return placement.ReservesCode(r.meta.Roster())
	case FreeingAsCopies:
		return entry.Code_CODE_COPIES
	default:
		return placement.RepackCode(r.meta.Roster())
	}
}

// outlivesItsExpiries tells a file whose end is always near from one that is about to end.
func outlivesItsExpiries(e *entry.Entry) bool {
	return e.DecidingExpiry().Slides() || e.Progress.PostponedUntil != 0 && e.ExpiresAt() > e.Progress.PostponedUntil
}

func (j *job) report() *catalog.RepackReport {
	e := j.entry
	report := &catalog.RepackReport{
		File: e.Id, Round: e.Progress.Round, Marks: e.Progress.Marks, ContentVersion: e.ContentVersion,
		Cursor: j.reached(), Tail: j.plan.Tail, Incomplete: j.plan.Incomplete, Code: j.code,
	}
	if j.postponed {
		report.PostponeUntil = e.ExpiresAt()
	}
	for _, s := range j.swaps {
		report.Failed, report.Incomplete = report.Failed || s.failed() && !s.lost, report.Incomplete || s.lost
		if !s.proposed && s.refused() {
			report.Refusals = append(report.Refusals, s.result.ChangedInput)
		}
	}
	return report
}

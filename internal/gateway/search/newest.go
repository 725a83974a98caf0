package search

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// A search for the newest lines goes in rounds, each of which finds the newest that are older than its cursor. A round first
// walks over all files, and notes how new each one's lines can be. It then scans files, their chunks and their bands,
// each from the newest on, and leaves out all that cannot beat the lines it has.

const (
	// A round sorts as many files at once as fit into its bytes, which depend on the gateway's memory.
	leastRoundBytes, mostRoundBytes, candidateBytes = 4 << 20, 16 << 20, 256
	// It scans a few files at once, and a few spans of each.
	filesAtOnce, spansAtOnce = 4, 4
)

// candidate is a file, and the rank that none of its lines exceeds.
type candidate struct {
	at   stop
	best rank
}

// round is one such round.
type round struct {
	*search
	shortlist
	// met sums up the files that the first round has met too.
	met census
	// doubted says that a file has lost its lines between the walk and its scan.
	// churned takes its place for a loss that may be churn.
	doubted, churned atomic.Bool
	// passedNew says that a file which the first round did not know has lines that rank as reported, but perhaps only because they were copied.
	passedNew atomic.Bool
	// passedRewritten says the same of a file that has been rewritten at some time.
	passedRewritten atomic.Bool
	// These say that a file was emptied or went, or was rewritten, after this round's census had counted it.
	lostSince      atomic.Bool
	rewrittenSince bool
}

func (r *search) newRound(most int64) *round {
	return &round{search: r, shortlist: shortlist{before: r.newest.before, most: int(min(most, mostShortlisted)), mostBytes: int(r.roundBytes)}}
}

func (r *search) reportNewest(sink Sink) (done bool, err error) {
	for left := r.Limit; left > 0; {
		o, err := r.runRound(left)
		if err != nil {
			return false, err
		}
		for _, line := range o.sorted() {
			if err := sink.Match(line.record); err != nil {
				return false, err
			}
			if r.newest.before, left = line.rank, left-1; line.untimed && !r.byEvent() {
				r.untimedLines.Add(1)
			}
		}
		if err := sink.Passed(r.newest.cursor()); err != nil || !o.full {
			return err == nil, err
		}
		if left > 0 {
			if err := r.sources.begin(r); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// runRound needs the sources to have begun. A file's failure comes with the cursor that leaves it out.
func (r *search) runRound(most int64) (o *round, err error) {
	if r.newest.naming == namingBegun {
		if err = r.nameUndecodable(); err == nil {
			r.newest.naming, r.newest.namedUpTo = namingDone, ""
			err = r.sources.begin(r)
		} else if errors.Is(err, ErrUndecodable) {
			return nil, err
		}
	}
	if err == nil {
		o = r.newRound(most)
		err = o.run()
	}
	if errors.Is(err, ErrUndecodable) && r.File == 0 {
		if first := r.nameUndecodable(); errors.Is(first, ErrUndecodable) {
			return nil, first
		}
	}
	if file, ok := errors.AsType[*FileError](err); ok {
		err = r.newest.skipping(file)
	}
	return o, err
}

func (o *round) run() error {
	for churns := 0; !o.sources.exhausted(); {
		batch, err := o.nextBatch()
		if err == nil {
			err = each(o.rt, batch, filesAtOnce, o.scanFile)
		}
		if err != nil {
			return err
		}
		if o.doubted.Swap(false) {
			o.sources.seen.doubted, o.sources.seen.grown = true, true
		}
		if o.churned.Swap(false) && churns < mostLooks {
			o.sources.seen.wantsExtra, o.sources.seen.grown, churns = true, true, churns+1
		}
	}
	// Any file may have the newest line. And a copy's lines take their rank from the copy, so they can pass the cursor.
	if o.sources.end.lost || o.mayHavePassedACopy() {
		return ErrIncomplete
	}
	if !o.newest.first.isTaken() {
		o.newest.first = o.met
	}
	return keyring.From(o.ctx).Check(o.ctx)
}

// mayHavePassedACopy asks more of an old file than of a new one, as any put makes it look like a copy.
func (o *round) mayHavePassedACopy() bool {
	first, lost := o.newest.first, o.lostSince.Load()
	if o.passedNew.Load() && (lost || o.met.sum != first.sum) {
		return true
	}
	return first.isTaken() && o.passedRewritten.Load() && (lost || o.met.losses != first.losses) && (o.rewrittenSince || o.met.rewrites != first.rewrites)
}

func (o *round) nextBatch() (batch []candidate, _ error) {
	for bytes := int64(0); bytes < o.roundBytes; {
		s := o.sources.next(mostSegments)
		if s == nil {
			break
		}
		s.Close()
		o.enterInCensus(s)
		o.untimedLines.Add(s.untimed.Load())
		if o.skippedBytes.Add(s.length()); len(o.newestFirst(s, s.spans)) > 0 {
			at := s.stop
			if at.file != 0 {
				at.file, at.rewriteVersion = s.Info.File, s.Info.RewriteVersion
			}
			batch, bytes = append(batch, candidate{at, bestOf(s, s.spans[0])}), bytes+candidateBytes+int64(len(at.name))
		}
		if err := o.own.need(o.ctx, forBatch, bytes); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(batch, func(a, b candidate) int { return b.best.compare(a.best) })
	return batch, o.sources.err
}

// enterInCensus counts a file, unless it is newer than all that the first round's first walk has met.
func (o *round) enterInCensus(s *source) {
	bounds := o.newest.first
	if !bounds.isTaken() && o.sources.seen.looks > 0 {
		bounds = o.met
	}
	if !bounds.precedes(s.Info.File) && !s.stop.repeats {
		o.met.add(s.Info)
	}
	o.rewrittenSince = o.rewrittenSince || s.stop.repeats && isRewrite(s.Info.RewriteVersion)
}

// bestOf returns the rank that no line of a span exceeds.
func bestOf(s *source, p span) rank {
	at := p.times.Last
	if p.times.Untimed {
		at = max(at, p.written.Last*int64(time.Second))
	}
	return rank{at, s.Info.File, p.To, math.MaxUint64}
}

// newestFirst sorts spans in place, and leaves out those that earlier rounds have reported.
func (o *round) newestFirst(s *source, spans []span) []span {
	spans = slices.DeleteFunc(spans, func(p span) bool {
		reported := p.times.First > o.before.At && (!p.times.Untimed || p.written.First*int64(time.Second) > o.before.At)
		if reported && p.times.Untimed && isRewrite(s.Info.RewriteVersion) { // To make sure, each round would have to read it again.
			o.passedRewritten.Store(true)
		}
		return reported && (!p.times.Untimed || !o.newest.first.precedes(s.Info.File))
	})
	slices.SortFunc(spans, func(a, b span) int { return bestOf(s, b).compare(bestOf(s, a)) })
	return spans
}

func (o *round) scanFile(c candidate) error {
	if !o.wants(c.best) {
		return nil
	}
	s, err := o.open(c.at)
	if err == nil && c.at.hasLost(s) {
		if c.at.mayBeChurn(s) {
			o.churned.Store(true)
		} else {
			o.doubted.Store(true)
		}
		if s == nil || s.Info.File != c.at.file || seemsEmptied(s.Info) {
			o.lostSince.Store(true)
		}
	}
	if o.newest.passesOver(err) {
		return nil
	} else if s == nil {
		return err
	}
	defer s.Close()
	s.untimed.Store(0) // The walk has counted those.
	defer func() { o.untimedLines.Add(s.untimed.Load()) }()
	if err = o.findFormatFirst(s); err == nil {
		err = each(o.rt, o.newestFirst(s, s.spans), spansAtOnce, func(p span) error { return o.scanChunk(s, p) })
	}
	if err != nil && !o.newest.passesOver(err) {
		return &FileError{Key: s.key, Cause: err}
	}
	return nil
}

// findFormatFirst is needed as the file's start may be scanned last, or never. A chunk that has an index begins with no magic number.
func (o *round) findFormatFirst(s *source) (err error) {
	if s.format == nil && len(s.spans) > 0 && s.spans[0].From == 0 && s.spans[0].times == lineindex.AnyTimes {
		if s.format, err = s.findFormat(s.ctx, 1); s.format != nil {
			s.to = math.MaxInt64
			s.spans = []span{s.whole()}
		}
	}
	return err
}

func (o *round) scanChunk(s *source, chunk span) error {
	if !o.wants(bestOf(s, chunk)) {
		return nil
	}
	bands, err := o.plan(s, chunk, singleBands)
	for _, band := range o.newestFirst(s, bands) {
		if err != nil || !o.wants(bestOf(s, band)) {
			break
		}
		err = each(o.rt, s.segmentsOf(o.search, band), spansAtOnce, o.scanSegment)
	}
	return err
}

func (o *round) scanSegment(s *segment) error {
	memory, err := o.borrow(forSegment, s.memoryBytes())
	if err != nil {
		return err
	}
	defer memory.Release()
	defer s.releaseBuffers()
	s.mayRank = o.mayRank
	for ended := false; !ended && err == nil; {
		ended, err = s.scanOn()
		err = cmp.Or(o.offerAll(s), err) // The lines before a damage count, as in any other order.
	}
	o.untimedLines.Add(s.untimed)
	o.readBytes.Add(s.length())
	o.skippedBytes.Add(-s.length())
	return err
}

// offerAll ranks a line without a time of its own by the second in which its end was committed.
func (o *round) offerAll(s *segment) error {
	var ends []int64
	bytes, longest := int64(len(s.lines)), int64(0)
	for _, f := range s.found {
		if longest = max(longest, f.length); f.length > longestEncoded {
			bytes += encodingGrowth * int64(f.to-f.from)
		}
		if f.at == logline.NoTime && s.format() == nil {
			ends = append(ends, min(f.offset+f.length, s.source.size-1))
		} else if f.at == logline.NoTime {
			ends = append(ends, s.source.size-1)
		}
	}
	if err := cmp.Or(o.own.need(o.ctx, forShortlist, o.bytesWith(len(s.found), bytes)), o.needRecord(longest)); err != nil {
		return err
	}
	seconds, err := s.source.SecondsAt(s.source.ctx, ends)
	if err != nil {
		return err
	}
	for _, f := range s.found {
		untimed := f.at == logline.NoTime
		if untimed {
			f.at, seconds = seconds[0]*int64(time.Second), seconds[1:]
		}
		if passed := f.at == o.before.At || untimed && f.at > o.before.At; passed && o.newest.first.precedes(s.source.Info.File) {
			o.passedNew.Store(true)
		} else if passed && isRewrite(s.source.Info.RewriteVersion) {
			o.passedRewritten.Store(true)
		}
		o.offer(rank{f.at, s.source.Info.File, f.offset, s.source.Origin}, untimed && f.mayBeRecord, func() []byte { return slices.Clone(s.record(f)) })
	}
	return nil
}

// each begins the items in order, and none after a failure.
func each[T any](rt task.Runtime, items []T, atOnce int, work func(T) error) error {
	var failure atomic.Pointer[error]
	task.Each(rt, len(items), atOnce, func(i int) {
		if failure.Load() != nil {
			return
		}
		if err := work(items[i]); err != nil {
			failure.CompareAndSwap(nil, &err)
		}
	})
	return *cmp.Or(failure.Load(), new(error))
}

package search

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// A search for the newest lines goes in rounds, each of which finds the newest that are older than its cursor. A round first
// walks over all files, and notes how new each one's lines can be. It then scans files, their chunks and their bands,
// each from the newest on, and leaves out all that cannot beat the lines it has.

const (
	// A round sorts so many files at once.
	filesInBatch = 1 << 16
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
	// own is the memory that the search has for one segment.
	own *flow.Limit
}

func (r *search) reportNewest(sink Sink) (done bool, err error) {
	for left := r.Limit; left > 0; {
		o := &round{search: r, own: flow.NewSemaphore(r.rt, 1), shortlist: shortlist{before: r.newest.before, most: int(min(left, mostShortlisted))}}
		if err := o.run(); err != nil {
			if file, ok := errors.AsType[*FileError](err); ok {
				return false, r.newest.skipping(file)
			}
			return false, err
		}
		for _, line := range o.sorted() {
			if err := sink.Match(line.record); err != nil {
				return false, err
			}
			r.newest.before, left = line.rank, left-1
		}
		if err := sink.Passed(r.newest.cursor()); err != nil || !o.full {
			return err == nil, err
		}
		r.sources = sources{}
		if left > 0 {
			if err := r.sources.begin(r); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

func (o *round) run() error {
	for !o.sources.exhausted() {
		batch, err := o.nextBatch()
		if err == nil {
			err = each(o.rt, batch, filesAtOnce, o.scanFile)
		}
		if err != nil {
			return err
		}
	}
	if o.sources.lostTrack { // Any file may have the newest line.
		return ErrIncomplete
	}
	return keyring.From(o.ctx).Check(o.ctx)
}

func (o *round) nextBatch() (batch []candidate, _ error) {
	for len(batch) < filesInBatch {
		s := o.sources.next(mostSegments)
		if s == nil {
			break
		}
		if o.skippedBytes.Add(s.length()); len(o.newestFirst(s, s.spans)) > 0 {
			batch = append(batch, candidate{s.stop, bestOf(s, s.spans[0])})
		}
		s.Close()
	}
	slices.SortFunc(batch, func(a, b candidate) int { return b.best.compare(a.best) })
	return batch, o.sources.err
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
		return p.times.First > o.before.At && (!p.times.Untimed || p.written.First*int64(time.Second) > o.before.At)
	})
	slices.SortFunc(spans, func(a, b span) int { return bestOf(s, b).compare(bestOf(s, a)) })
	return spans
}

func (o *round) scanFile(c candidate) error {
	if !o.wants(c.best) {
		return nil
	}
	s, err := o.open(c.at)
	if s == nil {
		return err
	}
	defer s.Close()
	if err = o.findFormatFirst(s); err == nil {
		err = each(o.rt, o.newestFirst(s, s.spans), spansAtOnce, func(p span) error { return o.scanChunk(s, p) })
	}
	if err != nil {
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

func (o *round) scanSegment(s *segment) (err error) {
	memory, spare := o.aheadMemory.TryAcquire(keyring.From(o.ctx).FlowKey(), s.memoryBytes())
	if !spare {
		if memory, err = o.own.Acquire(o.ctx, flow.NoKey, 1); err != nil {
			return err
		}
	}
	defer memory.Release()
	defer s.releaseBuffers()
	s.mayRank = o.mayRank
	for ended := false; !ended && err == nil; {
		if ended, err = s.scanOn(); err == nil {
			err = o.offerAll(s)
		}
	}
	o.readBytes.Add(s.length())
	o.skippedBytes.Add(-s.length())
	return err
}

// offerAll ranks a line without a time of its own by the second in which its end was committed.
func (o *round) offerAll(s *segment) error {
	var ends []int64
	for _, f := range s.found {
		if f.at == logline.NoTime && s.format() == nil {
			ends = append(ends, min(f.offset+f.length, s.source.size-1))
		} else if f.at == logline.NoTime {
			ends = append(ends, s.source.size-1)
		}
	}
	seconds, err := s.source.SecondsAt(s.source.ctx, ends)
	if err != nil {
		return err
	}
	for _, f := range s.found {
		if f.at == logline.NoTime {
			f.at, seconds = seconds[0]*int64(time.Second), seconds[1:]
		}
		o.offer(rank{f.at, s.source.Info.File, f.offset, s.source.Origin}, func() []byte { return slices.Clone(s.record(f)) })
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

package search

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/gateway/files"
)

// segmentBytes is large against the one block that two neighbouring segments both read.
const segmentBytes = 8 << 20

// source is one version of a file that is being searched.
type source struct {
	*files.Snapshot
	key  string
	stop stop
	// size is that of the version in which the search of this file began.
	size int64
	// format is nil unless the file is compressed. Offsets then count its decoded bytes.
	format *format
	gaps   gaps
	// The lines that begin in [from, to) are searched, and one does at from.
	from, to int64
	// spans are those of them that no index rules out. Segments have been cut up to cutTo, and the spans before that dropped.
	spans           []span
	cutTo, reported int64
	// skipped counts the bytes between the spans, and untimed the bands there that have lines without a time.
	skipped int64
	untimed atomic.Int64
	// ctx ends once no more of the file is wanted.
	ctx     context.Context
	abandon context.CancelFunc
}

func (s *source) Close() {
	s.abandon()
	s.Snapshot.Close()
}

func (s *source) cursor(offset int64) Cursor {
	c := s.stop.behind
	c.within = place{s.Info.File, s.Info.RewriteVersion, s.size, offset, s.reported}
	return c
}

func (s *source) committed() files.Range {
	return files.Range{From: s.Span.From, To: min(s.Span.To, s.size)}
}

func (s *source) whole() span {
	return span{Range: files.Range{From: s.from, To: s.to}, limit: s.size, times: lineindex.AnyTimes}
}

// length counts the bytes of the file that are searched.
func (s *source) length() int64 {
	if s.format != nil {
		return s.size
	}
	return s.to - s.from
}

// segmentAt returns the segment of a span that begins at an offset.
func (s *source) segmentAt(r *search, p span, from int64) *segment {
	next := &segment{search: r, source: s, from: from, to: p.To, limit: p.limit, first: from == p.From}
	if s.format == nil && p.To-from > r.cutBytes {
		next.to = min(s.gaps.around(from-from%r.cutBytes+r.cutBytes).To, p.To)
	}
	next.final = next.to == p.To
	return next
}

func (s *source) segmentsOf(r *search, p span) (segments []*segment) {
	for from := p.From; from < p.To; from = segments[len(segments)-1].to {
		segments = append(segments, s.segmentAt(r, p, from))
	}
	return segments
}

// nextSegment is empty if all of the file is ruled out.
func (s *source) nextSegment(r *search) *segment {
	if len(s.spans) == 0 {
		return &segment{search: r, source: s, last: true}
	}
	next := s.segmentAt(r, s.spans[0], max(s.cutTo, s.spans[0].From))
	next.last = next.final && len(s.spans) == 1
	return next
}

// pass takes what nextSegment has returned.
func (s *source) pass(next *segment) {
	if s.cutTo = next.to; next.final {
		s.spans = s.spans[1:]
	}
}

// open returns nil for a file that is gone, unless a part of it has been searched.
func (r *search) open(at stop) (*source, error) {
	snapshot, key, err := r.find(at)
	if errors.Is(err, files.ErrNotFound) {
		if at.within == (place{}) {
			return nil, nil
		}
		err = ErrChanged
	}
	if err != nil {
		return nil, &FileError{at.name, err, at.behind}
	}
	s := &source{Snapshot: snapshot, key: key, stop: at, size: snapshot.Info.Size}
	s.ctx, s.abandon = context.WithCancel(r.ctx)
	if err = s.narrow(r.ctx, at.within, r.linesIn(snapshot)); err == nil && r.Newest {
		s.spans, err = r.plan(s, s.whole(), wholeChunks)
	} else if err == nil {
		s.spans, err = r.planAnywhere(s)
	}
	if err != nil {
		s.Close()
		return nil, &FileError{key, err, at.behind}
	}
	s.skipped = s.length()
	for _, p := range s.spans {
		s.skipped -= min(p.To-p.From, s.skipped)
	}
	return s, nil
}

// linesIn returns where the lines of the period can lie. Any line may have its own time in it.
func (r *search) linesIn(s *files.Snapshot) files.Range {
	if r.byEvent() {
		return files.Range{To: s.Info.Size}
	}
	return s.Span
}

// narrow chooses the lines to search: those behind a place that have a byte in a range.
func (s *source) narrow(ctx context.Context, at place, part files.Range) (err error) {
	if at != (place{}) {
		if at.File != s.Info.File || at.RewriteVersion != s.Info.RewriteVersion || at.Size > s.size {
			return ErrChanged
		}
		s.size, s.reported = at.Size, at.Reported
	}
	to := min(part.To, s.size)
	if part.From >= to {
		return nil
	}
	if s.gaps, err = s.findGaps(); err != nil {
		return err
	}
	switch s.format, err = s.findFormat(ctx, max(part.From, at.Offset)); {
	case err != nil:
	case s.format != nil:
		s.from, s.to = at.Offset, math.MaxInt64
	case at.Offset >= part.From:
		s.from, s.to = min(at.Offset, to), to
	default:
		s.to = to
		s.from, err = s.startOfLine(ctx, part.From)
	}
	return err
}

// startOfLine returns where the line begins that has the byte at an offset.
func (s *source) startOfLine(ctx context.Context, offset int64) (int64, error) {
	for buffer := make([]byte, min(offset, edgeBytes)); offset > 0; {
		before := files.Range{From: max(offset-edgeBytes, 0), To: offset}
		count, err := io.ReadFull(s.Section(ctx, before), buffer[:before.To-before.From])
		if newline := bytes.LastIndexByte(buffer[:count], '\n'); newline >= 0 || err != nil {
			return before.From + int64(newline) + 1, err
		}
		offset = s.gaps.around(before.From).From
	}
	return 0, nil
}

package search

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
)

const (
	pageNames = 1000
	// openAheadBytes stops the opening of further files. Large ones have long layouts, and are work enough.
	openAheadBytes = 256 << 20
	// segmentBytes is large against the one block that two neighbouring segments both read.
	segmentBytes = 8 << 20
)

// source is one version of a file that is being searched.
type source struct {
	*files.Snapshot
	key string
	// size is that of the version in which the search of this file began.
	size int64
	// format is nil unless the file is compressed. Offsets then count its decoded bytes.
	format *format
	// The lines that begin in [from, to) are searched, and one does at from. Segments have been cut up to cutTo.
	from, cutTo, to int64
	reported        int64
	// ctx ends once no more of the file is wanted.
	ctx     context.Context
	abandon context.CancelFunc
}

func (s *source) Close() {
	s.abandon()
	s.Snapshot.Close()
}

func (s *source) cursor(offset int64) Cursor {
	return Cursor{s.key, place{s.Info.File, s.Info.RewriteVersion, s.size, offset, s.reported}}
}

func (s *source) nextSegment(r *search) *segment {
	next := &segment{search: r, source: s, from: s.cutTo, to: s.to}
	if s.format == nil {
		next.to = min(s.to, s.cutTo-s.cutTo%r.cutBytes+r.cutBytes)
	}
	next.last = next.to == s.to
	return next
}

// open returns nil for a file that is gone, unless a part of it has been searched.
func (r *search) open(at Cursor) (*source, error) {
	snapshot, err := r.files.Snapshot(r.ctx, r.Bucket+"/"+at.key, r.Period)
	if errors.Is(err, files.ErrNotFound) {
		if at.within == (place{}) {
			return nil, nil
		}
		err = ErrChanged
	}
	if err != nil {
		return nil, &FileError{at.key, err}
	}
	s := &source{Snapshot: snapshot, key: at.key, size: snapshot.Info.Size}
	s.ctx, s.abandon = context.WithCancel(r.ctx)
	if err := s.narrow(r.ctx, at.within); err != nil {
		s.Close()
		return nil, &FileError{at.key, err}
	}
	s.cutTo = s.from
	return s, nil
}

// narrow chooses the lines to search: those behind a place that have a byte in the snapshot's span.
func (s *source) narrow(ctx context.Context, at place) (err error) {
	if at != (place{}) {
		if at.File != s.Info.File || at.RewriteVersion != s.Info.RewriteVersion || at.Size > s.size {
			return ErrChanged
		}
		s.size, s.reported = at.Size, at.Reported
	}
	to := min(s.Span.To, s.size)
	if s.Span.From >= to {
		return nil
	}
	switch s.format, err = s.findFormat(ctx, max(s.Span.From, at.Offset)); {
	case err != nil:
	case s.format != nil:
		s.from, s.to = at.Offset, math.MaxInt64
	case at.Offset >= s.Span.From:
		s.from, s.to = min(at.Offset, to), to
	default:
		s.to = to
		s.from, err = s.startOfLine(ctx, s.Span.From)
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
		offset = before.From
	}
	return 0, nil
}

// sources is the files of a search, in order.
type sources struct {
	search *search
	// listed have yet to be opened, and nextPage follows them unless it is nil.
	listed   []files.Listed
	nextPage *task.Future[page]
	opening  []opening
	// openingBytes is the sum of their sizes.
	openingBytes int64
	// err is why there is no next file, unless that is the end.
	err error
}

type page struct {
	listed []files.Listed
	more   bool
}

type opening struct {
	*task.Future[*source]
	size int64
}

func (s *sources) begin(r *search) error {
	if s.search = r; r.After.within != (place{}) {
		s.open(r.After, 0)
	}
	s.list(r.After.key)
	return s.turnPage()
}

func (s *sources) list(after string) {
	r := s.search
	s.nextPage = task.Start(r.rt, func() (p page, err error) {
		p.listed, p.more, err = r.files.Browse(r.ctx, files.Listing{Bucket: r.Bucket, Prefix: r.Prefix, After: after, Limit: pageNames})
		return p, err
	})
}

func (s *sources) turnPage() error {
	p, err := s.nextPage.Result()
	if err != nil {
		return err
	}
	if s.listed, s.nextPage = p.listed, nil; p.more {
		s.list(p.listed[len(p.listed)-1].Key)
	}
	return nil
}

func (s *sources) open(at Cursor, size int64) {
	s.opening = append(s.opening, opening{task.Start(s.search.rt, func() (*source, error) { return s.search.open(at) }), size})
	s.openingBytes += size
}

// next returns nil at the end, and from a failure on. It has up to so many files opened at once.
func (s *sources) next(width int) (next *source) {
	for next == nil && s.err == nil && !s.exhausted() {
		switch room := len(s.opening) < 2 || len(s.opening) < width && s.openingBytes < openAheadBytes; {
		case room && len(s.listed) > 0:
			if l := s.listed[0]; l.Info.ModifiedAt >= s.search.Period.Since || l.Info.Guest {
				s.open(Cursor{key: l.Key}, l.Size)
			}
			s.listed = s.listed[1:]
		case len(s.opening) > 0:
			next, s.err = s.opening[0].Result()
			s.opening, s.openingBytes = s.opening[1:], s.openingBytes-s.opening[0].size
		default:
			s.err = s.turnPage()
		}
	}
	return next
}

func (s *sources) exhausted() bool {
	return s.err == nil && len(s.listed) == 0 && len(s.opening) == 0 && s.nextPage == nil
}

func (s *sources) close() {
	for _, o := range s.opening {
		if opened, _ := o.Result(); opened != nil { // Nobody asks for it any more.
			opened.Close()
		}
	}
}

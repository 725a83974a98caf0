package search

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"

	"fernhill.example/quarry/internal/gateway/files"
)

// segmentBytes is large against the one block that two neighbouring segments both read.
const segmentBytes = 8 << 20

// source is one version of a file that is being searched.
type source struct {
	*files.Snapshot
	key string
	// behind is the place at which the search has passed it.
	behind Cursor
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
	return Cursor{s.behind.key, place{s.Info.File, s.Info.RewriteVersion, s.size, offset, s.reported}, s.behind.trail}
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
	s := &source{Snapshot: snapshot, key: key, behind: at.behind, size: snapshot.Info.Size}
	s.ctx, s.abandon = context.WithCancel(r.ctx)
	if err := s.narrow(r.ctx, at.within); err != nil {
		s.Close()
		return nil, &FileError{key, err, at.behind}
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

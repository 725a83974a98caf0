package search

import (
	"errors"
	"math"
)

// A failure ends an answer, and any file may have the newest line. So each undecodable file would cost a round, and a place in the cursor.
// Instead, the first one begins a walk by key that only names them all. The rounds after that pass over them.

// passesOver reports whether a file's failure has been told already.
func (p newestPlace) passesOver(err error) bool {
	return p.naming == namingDone && errors.Is(err, ErrUndecodable)
}

// nameUndecodable returns the failure of the next such file, with the cursor behind it, or nil if there is none.
func (r *search) nameUndecodable() error {
	o := r.newRound(1)
	o.before = rank{At: math.MinInt64} // It keeps no line.
	r.sources.beginBehind(r, r.newest.namedUpTo)
	for {
		s := r.sources.next(firstSegments)
		err := r.sources.err
		if s != nil {
			err = o.decode(s)
		}
		failure, failed := errors.AsType[*FileError](err)
		switch {
		case failed && errors.Is(err, ErrUndecodable):
			place := r.newest
			place.naming, place.namedUpTo = namingBegun, failure.behind.key
			return &FileError{failure.Key, failure.Cause, place.cursor()}
		case err != nil || s == nil:
			return err
		}
	}
}

// decode reads a file's first bytes, and all of a compressed one.
func (o *round) decode(s *source) error {
	defer s.Close()
	err := o.findFormatFirst(s)
	if err == nil && s.format != nil {
		err = each(o.rt, s.segmentsOf(o.search, s.whole()), 1, o.scanSegment)
	}
	if err != nil {
		return &FileError{s.key, err, s.stop.behind}
	}
	return nil
}

package search

import (
	"fernhill.example/quarry/internal/base/task"
)

// openAheadBytes stops the opening of further files. Large ones have long layouts, and are work enough.
// With an index they are little work, and so only openAheadExtents stops it.
const openAheadBytes, openAheadExtents, leastIndexedAhead = 256 << 20, 4096, 32

// sources is the files of a search, in order.
type sources struct {
	search *search
	// stops have yet to be opened, and nextPage follows them unless it is nil.
	stops    []stop
	nextPage *task.Future[page]
	opening  []opening
	// These add up their sizes and their extents.
	openingBytes, openingExtents int64
	// lostTrack says that the pages so far may lack a file.
	lostTrack bool
	// err is why there is no next file, unless that is the end.
	err error
}

type opening struct {
	*task.Future[*source]
	at stop
}

func (s *sources) begin(r *search) error {
	s.search = r
	first, err := r.firstStops()
	if err != nil {
		return err
	}
	if s.add(first); s.nextPage == nil {
		return nil
	}
	return s.turnPage()
}

func (s *sources) add(p page) {
	if s.stops, s.nextPage, s.lostTrack = append(s.stops, p.stops...), nil, p.trail.lost; p.more {
		s.nextPage = task.Start(s.search.rt, func() (page, error) { return s.search.pageAfter(p) })
	}
}

func (s *sources) turnPage() error {
	p, err := s.nextPage.Result()
	if err == nil {
		s.add(p)
	}
	return err
}

func (s *sources) open(at stop) {
	s.opening = append(s.opening, opening{task.Start(s.search.rt, func() (*source, error) { return s.search.open(at) }), at})
	s.openingBytes, s.openingExtents = s.openingBytes+at.size, s.openingExtents+at.extents
}

func (s *sources) hasRoom(width int) bool {
	if (s.search.usesIndex() || s.search.Newest) && s.openingExtents < openAheadExtents && len(s.opening) < max(width, leastIndexedAhead) {
		return true
	}
	return len(s.opening) < 2 || len(s.opening) < width && s.openingBytes < openAheadBytes
}

// next returns nil at the end, and from a failure on. It has up to so many files opened at once.
func (s *sources) next(width int) (next *source) {
	for next == nil && s.err == nil && !s.exhausted() {
		switch {
		case s.hasRoom(width) && len(s.stops) > 0:
			s.open(s.stops[0])
			s.stops = s.stops[1:]
		case len(s.opening) > 0:
			at := s.opening[0].at
			next, s.err = s.opening[0].Result()
			s.opening, s.openingBytes, s.openingExtents = s.opening[1:], s.openingBytes-at.size, s.openingExtents-at.extents
			if s.err == nil && at.hasOwnName() && (next == nil || at.file != 0 && next.Info.File != at.file) {
				s.err = s.listAgain(at.behind)
			}
		default:
			s.err = s.turnPage()
		}
	}
	return next
}

// listAgain goes on behind a listed file that is gone, as a new request would. A rotation may have left its lines in a copy, under a longer name.
func (s *sources) listAgain(behind Cursor) error {
	t, err := decodeTrail(behind.trail)
	if err != nil {
		return err
	}
	s.close()
	s.stops, s.opening, s.openingBytes, s.openingExtents = nil, nil, 0, 0
	s.add(page{last: behind.key, more: true, trail: t})
	return nil
}

func (s *sources) exhausted() bool {
	return s.err == nil && len(s.stops) == 0 && len(s.opening) == 0 && s.nextPage == nil
}

func (s *sources) close() {
	for _, o := range s.opening {
		if opened, _ := o.Result(); opened != nil { // Nobody asks for it any more.
			opened.Close()
		}
	}
}

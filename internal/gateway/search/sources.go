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
	// end is the trail behind the pages so far.
	end   trail
	seen  seen
	byKey bool
	// err is why there is no next file, unless that is the end.
	err error
}

type opening struct {
	*task.Future[*source]
	at stop
}

func (s *sources) begin(r *search) error {
	s.close()
	*s = sources{search: r, seen: seen{after: r.After.key}}
	first, err := r.firstStops()
	if err != nil {
		return err
	}
	if s.add(first); s.nextPage == nil {
		return nil
	}
	return s.turnPage()
}

// beginBehind is for a walk by key alone, which misses what is renamed or copied.
func (s *sources) beginBehind(r *search, key string) {
	s.close()
	*s = sources{search: r, byKey: true}
	s.add(page{last: key, more: true})
}

func (s *sources) add(p page) {
	s.seen.add(p)
	// The first round's census takes every file for old that is no newer than one which it has met, also on a later page.
	s.seen.doubted = s.seen.doubted || s.search.Newest && p.after != "" && !s.search.newest.first.isTaken()
	if s.stops, s.nextPage, s.end = append(s.stops, p.stops...), nil, p.trail; p.more {
		s.nextPage = task.Start(s.search.rt, func() (page, error) { return s.search.pageAfter(p) })
	}
}

func (s *sources) turnPage() error {
	p, err := s.nextPage.Result()
	if err == nil {
		err = s.search.own.need(s.search.ctx, forWalk, walkBytes+16*int64(len(s.seen.marks)+len(s.seen.rewrites)))
	}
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
		case len(s.stops) > 0 && s.search.newest.skips(s.stops[0].name):
			s.seen.note(s.search, s.stops[0], nil)
			s.stops = s.stops[1:]
		case s.hasRoom(width) && len(s.stops) > 0:
			s.open(s.stops[0])
			s.stops = s.stops[1:]
		case len(s.opening) > 0:
			next, s.err = s.takeOpened()
		case s.nextPage != nil:
			s.err = s.turnPage()
		default:
			var again page
			again, s.err = s.seen.lookAgain(s.search, s.end)
			s.stops, s.end = again.stops, again.trail
		}
	}
	return next
}

func (s *sources) takeOpened() (*source, error) {
	at := s.opening[0].at
	opened, err := s.opening[0].Result()
	s.opening, s.openingBytes, s.openingExtents = s.opening[1:], s.openingBytes-at.size, s.openingExtents-at.extents
	switch s.seen.note(s.search, at, opened); {
	case s.search.newest.passesOver(err):
		return nil, nil
	case err == nil && !s.byKey && at.hasLost(opened):
		s.seen.doubt(at, opened)
		err = s.listAgain(at)
	}
	return opened, err
}

// listAgain goes on behind a file that has lost its lines, as a new request would.
func (s *sources) listAgain(at stop) error {
	if !at.hasOwnName() {
		return nil
	}
	t, err := decodeTrail(at.behind.trail)
	if err != nil {
		return err
	}
	s.close()
	s.add(page{after: at.behind.key, last: at.behind.key, more: true, trail: t})
	return nil
}

func (s *sources) exhausted() bool {
	return s.err == nil && len(s.stops) == 0 && len(s.opening) == 0 && s.nextPage == nil && (!s.seen.doubted && !s.seen.wantsExtra || s.byKey || s.search.File != 0)
}

func (s *sources) close() {
	for _, o := range s.opening {
		if opened, _ := o.Result(); opened != nil { // Nobody asks for it any more.
			opened.Close()
		}
	}
	s.stops, s.opening, s.openingBytes, s.openingExtents = nil, nil, 0, 0
}

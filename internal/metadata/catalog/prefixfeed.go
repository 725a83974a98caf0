package catalog

import (
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A prefix's feed tells searches and followers what listings cannot, or only at the cost of all names. It has two parts.
//
// A name that a file has lost leaves no trace in a listing. So each such departure is stored, and all replicas have it.
// Any other change can be found again by a listing, and so is only remembered for a while, by the replica that is asked (recent.go).
const (
	// keptDepartures go by count, so no reader has to register, and none can hold anything up.
	keptDepartures = 1 << 15
	// departureVisits bounds the departures, under any prefix, that one query looks at.
	departureVisits = 4 * MaxListPage
)

func (s *Shard) noteDeparture(e *entry.Entry, link *entry.Link) {
	if !s.summary.Allows(protocol.PrefixFeeds) {
		return
	}
	info := &Info{File: e.Id, Size: e.Size, RewriteVersion: s.rewriteVersion(e), ModifiedAt: e.ModifiedAt, Guest: link.Guest}
	save(s.w, departureSpace.key(s.summary.NextDeparture), &Departure{Name: link.Name, Info: info, Origin: link.Origin})
	if s.summary.NextDeparture++; s.summary.NextDeparture-s.summary.FirstDeparture > keptDepartures+keptDepartures/4 {
		first := s.summary.NextDeparture - keptDepartures
		s.w.DeleteRange(departureSpace.key(s.summary.FirstDeparture), departureSpace.key(first))
		s.summary.FirstDeparture = first
	}
}

// Query wraps a question to a prefix's feed.
func (q *PrefixFeed) Query() *Query { return &Query{Kind: &Query_PrefixFeed{q}} }

// feedPage builds the answer to a PrefixFeed.
type feedPage struct {
	*View
	*PrefixFeedPage
	prefix string
	// room is how many more records it may have.
	room int
	// described has what addFile has returned for each file.
	described map[uint64]uint64
}

func (v *View) prefixFeed(q *PrefixFeed) *Answer {
	if !v.summary.Allows(protocol.PrefixFeeds) {
		return &Answer{}
	}
	page := &PrefixFeedPage{NextDeparture: v.summary.NextDeparture, RecoveredFloor: v.summary.RecoveredFloor}
	p := feedPage{v, page, q.GetPrefix(), min(max(int(q.GetLimit()), 1), MaxListPage), map[uint64]uint64{}}
	more := q.FromDeparture != nil && p.addDepartures(*q.FromDeparture)
	if q.AfterIndex != nil {
		more = p.addChanges(*q.AfterIndex) || more
	}
	return &Answer{PrefixFeed: page, More: more}
}

func (p *feedPage) addDepartures(from uint64) (more bool) {
	if p.DeparturesLost = from < p.summary.FirstDeparture || from > p.NextDeparture; p.DeparturesLost {
		return false
	}
	p.r.Scan(departureSpace.key(from), departureSpace.key(p.NextDeparture), func(key, value []byte) bool {
		if more = p.room <= 0 || number(key, 0)-from == departureVisits; more {
			p.NextDeparture = number(key, 0)
		} else if departure := decode[Departure](key, value); strings.HasPrefix(departure.Name, p.prefix) {
			p.Departures, p.room = append(p.Departures, departure), p.room-1
			departure.OnlyRenamed = p.addFile(departure.Info.GetFile()) == departure.Origin
		}
		return !more
	})
	return more
}

func (p *feedPage) addChanges(after uint64) (more bool) {
	user := p.entries.records.cached
	if user == nil {
		p.ChangesLost = true
		return false
	}
	var files []uint64
	files, p.Index, p.ChangesLost = user.cache.recent.under(p.prefix, after, user.index, p.room)
	for _, file := range files {
		p.addFile(file)
	}
	return p.Index < user.index
}

// addFile returns the origin of the file's link, or zero unless it has exactly one.
func (p *feedPage) addFile(file uint64) (origin uint64) {
	if origin, known := p.described[file]; known {
		return origin
	}
	e := p.entries.records.load(p.r, file) // Whether it has expired is left to whoever opens it.
	if link := FirstLink(e, func(l *entry.Link) bool { return strings.HasPrefix(l.Name, p.prefix) }); link != nil {
		p.Present, p.room = append(p.Present, &Listed{Name: link.Name, Info: p.describeAs(e, link)}), p.room-1
	}
	if len(e.GetLinks()) == 1 {
		origin = e.Links[0].Origin
	}
	p.described[file] = origin
	return origin
}

// FirstLink returns the wanted link that a listing would show first. A file in the trash has none.
func FirstLink(e *entry.Entry, wanted func(*entry.Link) bool) (first *entry.Link) {
	for _, link := range e.GetLinks() {
		if e.Trashed == nil && wanted(link) && (first == nil || link.Name < first.Name) {
			first = link
		}
	}
	return first
}

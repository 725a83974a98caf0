package search

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A walk over names meets every file that keeps a name. It can miss only one that loses a name before the walk has listed that.
// So after each page it asks the prefix's feed which files have, and where they are now. One that is still ahead is left to
// a later page. One that is within this page gets its place there. One that has moved behind is a stray, and comes first.
// One that has moved the other way has been met already. From then on a file is known by its id.

const (
	pageNames = 1000
	// mostMoved bounds the renamed files that a search keeps in mind for one page.
	mostMoved = 100_000
	// walkBytes is for a search's pattern and its pages of names.
	walkBytes = 2 << 20
)

// stop is a file to search.
type stop struct {
	// name is its last known key. file is its id, or zero for a link whose file the key may not know.
	name           string
	file           uint64
	size, extents  int64
	rewriteVersion uint64
	// within and owedTo are set to go on in it, and behind is the place at which the search has passed it.
	within place
	owedTo int64
	behind Cursor
	// neighbours has the files of its page.
	neighbours map[uint64]bool
	// repeats says that the walk has met it in an earlier version, and overwritten that it comes again only because it has been rewritten.
	repeats, overwritten bool
	// late says that a later look has found it, and not the walk.
	late bool
}

// page is some stops, and the place behind them.
type page struct {
	stops []stop
	// It has the keys in (after, last].
	after, last string
	more        bool
	trail       trail
	// met has files that earlier answers have searched, and that have moved ahead since.
	met []uint64
	// lostLines says that a file which it might have had is gone, and rewritten that one of its files has been at some time.
	lostLines, rewritten bool
}

// firstStops returns what the search's cursor has left to do before the next page.
func (r *search) firstStops() (page, error) {
	t, err := decodeTrail(r.After.trail)
	if err != nil {
		return page{}, err
	}
	p := page{after: r.After.key, last: r.After.key, more: r.File == 0, trail: t, met: t.met}
	if at := r.After.within; at != (place{}) {
		p.stops = []stop{{name: p.last, file: at.File, within: at, owedTo: r.After.owedTo, behind: Cursor{key: p.last, trail: r.After.trail}}}
	}
	switch {
	case r.File != 0 && r.After == Cursor{}:
		listed, err := r.files.FindByID(r.ctx, r.Bucket, r.Prefix, r.File)
		p.stops = []stop{{name: listed.Key, file: r.File, behind: Cursor{key: listed.Key}}}
		return p, err
	case r.File == 0 && t.feed.IsZero():
		now, err := r.files.Departures(r.ctx, r.Bucket, r.Prefix, t.feed)
		p.trail = trail{feed: now.Next, lost: r.After != Cursor{} && !now.Next.IsZero()} // Such a search began before the cluster had feeds.
		return p, err
	}
	p.addStrays(t.strays, nil)
	return p, nil
}

// addStrays keeps the rest of them in each one's cursor.
func (p *page) addStrays(strays []uint64, known map[uint64]*files.ChangedFile) {
	for i, file := range strays {
		p.trail.strays = strays[i+1:]
		s := stop{name: p.last, file: file, behind: Cursor{key: p.last, trail: p.trail.encode()}}
		if m := known[file]; m != nil {
			s.name, s.size, s.extents, s.rewriteVersion = m.Key, m.Size, m.Info.Extents, m.Info.RewriteVersion
		}
		p.stops = append(p.stops, s)
	}
	p.trail.strays = nil
}

// pageAfter lists the page that follows another.
func (r *search) pageAfter(before page) (page, error) {
	committed := r.Period
	if r.byEvent() {
		committed = files.Always
	}
	listed, more, rewritten, err := r.listWithCopies(before.last, committed.Since)
	p := page{after: before.last, last: before.last, trail: before.trail, rewritten: rewritten}
	if err != nil {
		return p, err
	}
	moved, firstLost, err := r.readMoves(&p)
	if err != nil {
		return p, err
	}
	last := catalog.PastGroup(r.Prefix)
	if p.more = more; more {
		last = listed[len(listed)-1].Key
	}
	// The listing may lack the copy of a file that has lost its lines, and so the page ends at that file.
	if p.lostLines = firstLost != ""; p.lostLines && firstLost < last {
		last, p.more = firstLost, true
		listed = slices.DeleteFunc(listed, func(l files.Listed) bool { return l.Key > last })
	}
	for file, m := range moved {
		if !m.Linked && m.FormerKeys[0] <= r.After.key {
			p.met = append(p.met, file)
		}
	}
	p.fill(listed, last, moved, committed)
	return p, nil
}

// fill takes a listing of the keys up to last, and the files that have lost a name since the page before.
func (p *page) fill(listed []files.Listed, last string, moved map[uint64]*files.ChangedFile, period files.Period) {
	met, ahead := p.sortOut(moved, last)
	byKey := map[string]files.Listed{}
	for _, l := range listed {
		if m := moved[l.Info.File]; !met[l.Info.File] && (m == nil || !slices.Contains(m.FormerKeys, l.Key)) {
			byKey[l.Key] = l
		}
	}
	var strays []uint64
	for _, file := range slices.Sorted(maps.Keys(moved)) {
		switch m := moved[file]; {
		case m.Key <= p.last:
			strays = append(strays, file)
		case m.Key > last:
		case byKey[m.Key].Info != nil && byKey[m.Key].Info.File != file: // Shards are asked at different moments, so two files may seem to have one key.
			strays, met[file] = append(strays, file), true
		default:
			byKey[m.Key] = m.Listed
		}
	}
	p.trail.met = slices.Sorted(maps.Keys(met))
	p.addStrays(strays, moved)
	p.addListed(byKey, period)
	for _, l := range listed {
		if !ahead[l.Info.File] {
			delete(met, l.Info.File)
		}
	}
	p.last, p.trail.met = last, slices.Sorted(maps.Keys(met))
}

// sortOut leaves those in moved that may yet have to be searched. It returns the files that are
// known to have been searched and that the walk may meet again, and those that have moved beyond last.
func (p *page) sortOut(moved map[uint64]*files.ChangedFile, last string) (met, ahead map[uint64]bool) {
	met, ahead = map[uint64]bool{}, map[uint64]bool{}
	for _, file := range p.trail.met {
		met[file] = true
	}
	for file, m := range moved {
		switch ahead[file] = m.Key > last; {
		case met[file] || !m.Linked && m.FormerKeys[0] <= p.last:
			met[file] = true
		case slices.Max(m.FormerKeys) > p.last:
			continue
		}
		delete(moved, file)
	}
	return met, ahead
}

func (p *page) addListed(byKey map[string]files.Listed, period files.Period) {
	encoded, neighbours := p.trail.encode(), map[uint64]bool{}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		if l := byKey[key]; l.Info.ModifiedAt+l.Info.ModifiedDoubt >= period.Since || l.Info.Guest {
			p.stops = append(p.stops, stop{name: key, file: l.Info.File, size: l.Size, extents: l.Info.Extents, rewriteVersion: l.Info.RewriteVersion, behind: Cursor{key: key, trail: encoded}})
		}
	}
	for i := range p.stops {
		p.stops[i].neighbours, neighbours[p.stops[i].file] = neighbours, true
	}
}

// readMoves brings a page's trail up to date. It returns the files that have lost a key with the prefix, and still have one.
// Of those that are gone or may have been emptied, it returns the first key beyond the page before.
func (r *search) readMoves(p *page) (moved map[uint64]*files.ChangedFile, firstLost string, _ error) {
	moved, t := map[uint64]*files.ChangedFile{}, &p.trail
	for more := !t.feed.IsZero(); more; {
		feed, err := r.files.Departures(r.ctx, r.Bucket, r.Prefix, t.feed)
		if err != nil {
			return nil, "", err
		}
		for _, f := range feed.Files {
			firstLost = p.firstLost(firstLost, f, moved[f.Info.File])
			switch m := moved[f.Info.File]; {
			case f.Gone:
				delete(moved, f.Info.File)
			case m != nil:
				m.Listed, m.FormerKeys, m.Linked = f.Listed, append(m.FormerKeys, f.FormerKeys...), m.Linked || f.Linked
			case len(moved) == mostMoved:
				t.lost = true
			case len(f.FormerKeys) > 0:
				moved[f.Info.File] = &f
			}
		}
		if t.lost, more = t.lost || feed.Gap || feed.Next.IsZero(), feed.More; !feed.Next.IsZero() {
			t.feed = feed.Next
		}
	}
	return moved, firstLost, nil
}

// find opens a stop's file under whatever name it has now. If it has left the prefix, the file that has taken its name stands in for it.
func (r *search) find(at stop) (_ *files.Snapshot, key string, _ error) {
	named, namedErr := r.files.Snapshot(r.ctx, r.Bucket+"/"+at.name, r.Period)
	if at.file == 0 || namedErr == nil && named.Info.File == at.file || namedErr != nil && at.hasOwnName() && !errors.Is(namedErr, files.ErrNotFound) {
		return named, at.name, namedErr
	}
	found, key, err := r.files.SnapshotByID(r.ctx, r.Bucket, r.Prefix, at.file, r.Period)
	if err == nil && r.File == 0 && !strings.HasPrefix(key, r.Prefix) {
		found.Close()
		found, err = nil, files.ErrNotFound
	}
	if errors.Is(err, files.ErrNotFound) && at.hasOwnName() && (namedErr != nil || !at.neighbours[named.Info.File]) {
		return named, at.name, namedErr
	}
	if namedErr == nil {
		named.Close()
	}
	return found, key, err
}

// hasOwnName is true of a stop that a listing has given.
func (s stop) hasOwnName() bool { return s.neighbours != nil && s.name == s.behind.key }

// described is what addStrays takes.
func (s stop) described() *files.ChangedFile {
	return &files.ChangedFile{Listed: files.Listed{Key: s.name, Size: s.size, Info: &catalog.Info{Extents: s.extents, RewriteVersion: s.rewriteVersion}}}
}

// hasLost takes what has been opened for a stop, or nil. It reports whether that may lack lines which the file had when it was listed.
func (s stop) hasLost(opened *source) bool {
	if opened == nil || s.file == 0 {
		return opened == nil
	}
	return opened.Info.File != s.file || opened.Info.RewriteVersion != s.rewriteVersion && s.within == (place{})
}

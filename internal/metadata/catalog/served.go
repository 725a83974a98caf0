package catalog

import (
	"cmp"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// Most S3 tools move an object without naming its ETag: they download or copy it, and delete it. Lines that were appended in
// between would be lost. So the name records how much each key that may delete it was served, and that key's deletion is refused
// while the name leads to appended bytes that it lacks. An object that was only put or replaced is deleted as in S3.

const (
	// ServedLife is how long that lasts after a read. A later deletion is taken for a deliberate one.
	ServedLife = time.Hour
	// leastRangedDownload is S3's smallest part. A key that has less of a file's start has only looked at it.
	leastRangedDownload = 5 << 20
	// maxServedRanges is far more than the gaps between a download's parallel parts. To forget a range only refuses a deletion.
	maxServedRanges = 64
	// anyReader stands for the keys of a name beyond maxEarlierReads. Theirs are odd.
	anyReader = 2
)

// With returns what a key has been served after a further read. The receiver may be nil.
func (s *Served) With(read *Served) *Served {
	both := &Served{File: read.File, RewriteVersion: read.RewriteVersion, Size: read.Size}
	if s != nil && s.File == read.File && s.RewriteVersion == read.RewriteVersion {
		both = s.CloneVT()
	}
	both.Size, both.Growing = min(both.Size, read.Size), both.Growing || read.Growing
	for _, r := range read.Ranges {
		// A look at old bytes is left out, so that a reader which jumps about costs no commits.
		if start := both.reach(0); r.To >= both.Size || r.To-r.From >= leastRangedDownload || start >= leastRangedDownload && r.From <= start {
			both.add(r.CloneVT())
		}
	}
	return both
}

func (s *Served) add(next *ServedRange) {
	apart := slices.DeleteFunc(s.Ranges, func(r *ServedRange) bool {
		touches := r.From <= next.To && next.From <= r.To
		if touches {
			next.From, next.To = min(next.From, r.From), max(next.To, r.To)
		}
		return touches
	})
	s.Ranges = append(apart, next)
	slices.SortFunc(s.Ranges, func(a, b *ServedRange) int { return cmp.Compare(a.From, b.From) })
	s.Ranges = s.Ranges[:min(len(s.Ranges), maxServedRanges)]
}

// reach returns the first byte from an offset on that the key was not served.
func (s *Served) reach(offset int64) int64 {
	for _, r := range s.Ranges {
		if r.From <= offset && offset < r.To {
			return r.To
		}
	}
	return offset
}

// lacks reports whether a file has grown by bytes that a key was not served. The record may be nil.
func (c *core) lacks(s *Served, e *entry.Entry) bool {
	switch {
	case s == nil:
		return false
	case e.ContentVersion <= e.RewriteVersion: // An overwrite drops the sums of a put.
		return s.File == e.Id && s.reach(s.Size) < e.Size && e.Attributes.GetTag() == "" && len(e.Attributes.GetMd5()) == 0
	case s.File != e.Id || s.RewriteVersion != c.rewriteVersion(e):
		return true
	}
	start := s.reach(0)
	return s.reach(s.Size) < e.Size || s.Growing && leastRangedDownload <= start && start < e.Size
}

// FindServed returns the place of a key's record, or -1.
func FindServed(reads []*EarlierRead, reader uint64) int {
	return slices.IndexFunc(reads, func(r *EarlierRead) bool { return r.Served != nil && r.Reader == reader })
}

func (t *nameTable) noteServed(c *NoteRead) {
	binding := t.getOrNew(c.Name)
	reads := slices.DeleteFunc(slices.Clone(binding.EarlierReads), t.isOver)
	note := &EarlierRead{Reader: c.Reader, Served: c.Served, Until: t.latestTime() + int64(ServedLife)}
	if FindServed(reads, c.Reader) < 0 && len(reads)-countEarlier(reads) >= maxEarlierReads {
		note.Reader, note.Served = anyReader, &Served{}
	}
	var known *Served
	if i := FindServed(reads, note.Reader); i >= 0 {
		known = reads[i].Served
		reads = slices.Delete(reads, i, i+1)
	}
	note.Served = known.With(note.Served)
	binding.EarlierReads = append(reads, note)
	t.tidyAfter(note.Until, c.Name)
	t.save(c.Name, binding)
}

// servedTo returns what a deletion's sender was lately served under its name, or nil.
func (t *nameTable) servedTo(c *Change) *Served {
	if c.Target.Pointer != nil {
		return c.Target.Served
	}
	reads := t.earlierReads(c.Target)
	for _, reader := range []uint64{c.Reader, anyReader} {
		if i := FindServed(reads, reader); i >= 0 && !t.isOver(reads[i]) {
			return reads[i].Served
		}
	}
	return nil
}

// forgetServed follows a key's deletion, as its reads say nothing of the name's next file.
func (t *nameTable) forgetServed(c *Change) {
	if i := FindServed(t.earlierReads(c.Target), c.Reader); i >= 0 {
		binding := t.get(c.Target.Name)
		binding.EarlierReads = slices.Delete(slices.Clone(binding.EarlierReads), i, i+1)
		t.save(c.Target.Name, binding)
	}
}

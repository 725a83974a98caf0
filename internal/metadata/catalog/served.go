package catalog

import (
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
	// leastRangedDownload is S3's smallest part. A read that stops short of that, and of the end, is only a look at the file.
	leastRangedDownload = 5 << 20
	// anyReader stands for the keys of a name beyond maxEarlierReads. Theirs are odd.
	anyReader = 2
)

// With returns what a key has been served after a further read. The receiver may be nil.
func (s *Served) With(read *Served) *Served {
	if s == nil || s.File != read.File || s.RewriteVersion != read.RewriteVersion {
		return read
	}
	both := s.CloneVT()
	if both.To = max(s.To, read.To); read.To == read.Size {
		both.Size = max(s.Size, read.Size)
	}
	return both
}

// lacks reports whether a file has grown by bytes that a key was not served. The record may be nil.
func (c *core) lacks(s *Served, e *entry.Entry) bool {
	if s == nil || e.ContentVersion <= e.RewriteVersion {
		return false
	}
	return s.File != e.Id || s.RewriteVersion != c.rewriteVersion(e) || s.Size < e.Size || leastRangedDownload <= s.To && s.To < e.Size
}

// FindServed returns the place of a key's record, or -1.
func FindServed(reads []*EarlierRead, reader uint64) int {
	return slices.IndexFunc(reads, func(r *EarlierRead) bool { return r.Served != nil && r.Reader == reader })
}

func (t *nameTable) noteServed(c *NoteRead) {
	binding := t.getOrNew(c.Name)
	reads := slices.DeleteFunc(slices.Clone(binding.EarlierReads), t.isOver)
	note := &EarlierRead{Reader: c.Reader, Served: c.Served.CloneVT(), Until: t.latestTime() + int64(ServedLife)}
	if FindServed(reads, c.Reader) < 0 && len(reads)-countEarlier(reads) >= maxEarlierReads {
		note.Reader, note.Served = anyReader, &Served{}
	}
	if i := FindServed(reads, note.Reader); i >= 0 {
		note.Served = reads[i].Served.With(note.Served)
		reads = slices.Delete(reads, i, i+1)
	}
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

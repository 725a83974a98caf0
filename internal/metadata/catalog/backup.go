package catalog

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/timeindex"
)

// census returns a page of the shard's files by id. Unlike a listing by name, its pages miss no file that is renamed between them.
func (v *View) census(q *Page) *Answer {
	page := censusPage{View: v, answer: &Answer{}}
	v.scanEntries(q.GetAfter()+1, func(e *entry.Entry) bool {
		if !page.hasRoom() {
			return false
		}
		page.answer.LastId = e.Id
		page.count(e)
		return true
	})
	return page.answer
}

// censusPage gathers an answer about files, for a bounded amount of work.
type censusPage struct {
	*View
	answer         *Answer
	visited, bytes int
}

// hasRoom is asked before each file. If there is none, the answer says that there is more.
func (p *censusPage) hasRoom() bool {
	p.answer.More = p.visited >= MaxListPage || p.bytes >= maxLayoutBytes || p.visited > 0 && p.rules.followedEnough()
	return !p.answer.More
}

// count adds a file, and reports false if it is nil, or none that a backup keeps.
func (p *censusPage) count(e *entry.Entry) bool {
	p.visited, p.bytes = p.visited+max(len(e.GetLinks()), 1), p.bytes+e.SizeVT()
	if e == nil || p.hasExpired(e) || entry.IsUpload(e.Links[0].Name) || e.Trashed != nil {
		return false
	}
	p.answer.Counted = append(p.answer.Counted, &Counted{
		File: e.Id, RewriteVersion: p.rewriteVersion(e), Size: e.Size, ModifiedAt: e.ModifiedAt, Stamp: StampOf(p.description(e)),
		MayBeMended: p.mayBeMended(e),
	})
	return true
}

// CensusQuery asks for the files behind one.
func CensusQuery(after uint64) *Query { return &Query{Kind: &Query_Census{&Page{After: after}}} }

// StampOf tells descriptions apart. A version cannot, as rules change expiries and tiers without raising it.
// The time of modification is left out, so that a backup need not store a description again for each append.
func StampOf(d *entry.Description) uint64 {
	past := d.Past
	defer func() { d.Past = past }()
	d.Past = past.CloneVT()
	d.Past.ModifiedAt = 0
	encoded, _ := d.MarshalVT() // It cannot fail.
	return xxhash.Sum64(encoded)
}

func (v *View) description(e *entry.Entry) *entry.Description {
	d := &entry.Description{Past: e.Past(v.rules.current()), Expiry: e.Expiry, Tier: e.Tier, Attributes: e.Attributes}
	d.Past.TrashAsGuest = d.Past.TrashAsGuest && v.summary.Allows(protocol.PowerlessGuests)
	for _, link := range e.Links {
		switch {
		case hasStandIn(e, link):
		case link.Guest:
			d.GuestNames = append(d.GuestNames, link.Name)
		default:
			d.Names = append(d.Names, link.Name)
		}
	}
	return d
}

// checkRestore says why a put with a past cannot be made, or returns DONE. It replaces no file that has
// other names, because those would get its content too. That refusal comes last, as the sender then writes a draft.
func (s *Shard) checkRestore(c *Change, existing *entry.Entry) Outcome {
	trial := &entry.Entry{Expiry: s.rules.expiryOf(c, c.Target.Name), Links: []*entry.Link{{Name: c.Target.Name}}, Size: c.Offset + totalLength(c.Chunks)}
	if s.givePast(trial, c); trial.ExpiresAt() <= s.summary.Now {
		return Outcome_OUTCOME_EXPIRY_IN_PAST
	}
	if len(existing.GetLinks()) > 1 && c.Verb != Verb_VERB_OVERWRITE {
		return Outcome_OUTCOME_EXISTS
	}
	return Outcome_OUTCOME_DONE
}

// continuing prepares an import that adds to a copy what its original has gained. That may be a retained
// file, so whatever the import says, the bytes that are there keep their dates, retention and type, and get no false checksum.
// It may drop their checksums, as a write of no bytes does in the original.
func (s *Shard) continuing(c *Change, e *entry.Entry, times timeindex.Index) (*Change, timeindex.Index) {
	c = c.CloneVT()
	past := c.Past
	past.CreatedAt, past.CreatedDoubt, past.Retention = e.CreatedAt, e.CreatedDoubt, max(past.Retention, e.Retention)
	past.ModifiedAt, past.ModifiedDoubt = max(past.ModifiedAt, e.ModifiedAt), max(past.ModifiedDoubt, e.ModifiedDoubt)
	past.LastNamedAt = max(past.LastNamedAt, e.LastNamedAt)
	if a := c.Attributes; a != nil {
		known := e.Attributes
		if len(c.Chunks) > 0 || len(a.Tag)+len(a.Sums)+len(a.Parts)+len(a.Md5) == 0 && s.summary.Allows(protocol.ListedRetention) {
			known = nil
		}
		c.Attributes = &entry.Attributes{Fields: a.Fields, ObjectTags: a.ObjectTags, Tag: known.GetTag(), Sums: known.GetSums(), Parts: known.GetParts(), Md5: known.GetMd5()}
		if had := e.Attributes.Field(entry.TypeField); had != "" && s.retains(e) && s.summary.Allows(protocol.ListedRetention) {
			c.Attributes = c.Attributes.With(&entry.Field{Name: entry.TypeField, Value: had})
		}
	}
	return c, within(times, e.ModifiedAt, entry.Never)
}

// restore follows a put, the truncation that ends the writing of a sparse file, or the overwrite that continues a copy.
// The holds that those took stay, as one that lasts too long does no harm.
func (s *Shard) restore(e *entry.Entry, c *Change) {
	had := &entry.Entry{Expiry: e.Expiry, ExpirySource: e.ExpirySource, RuledAs: e.RuledAs, SlidesAs: e.SlidesAs}
	keepsLife := c.Verb == Verb_VERB_OVERWRITE && s.retains(e) && s.summary.Allows(protocol.ListedRetention)
	if c.Verb != Verb_VERB_PUT {
		e.SetExpiry(s.rules.expiryOf(c, c.Target.Name), c.expirySource())
		s.setAttributes(e, c)
	} else if size := e.Size; c.FinalGap > 0 {
		s.layouts.truncate(e, max(size-c.FinalGap, 0))
		s.layouts.resize(e, size)
	}
	if s.givePast(e, c); keepsLife && s.retains(e) && !e.KeepsLifeWith(e.Expiry, had.Expiry) {
		e.Expiry, e.ExpirySource, e.RuledAs, e.SlidesAs = had.Expiry, had.ExpirySource, had.RuledAs, had.SlidesAs
	}
	s.coverExpiry(e)
	s.rules.planTransition(e)
}

// givePast counts the rule of the name that the file gets too, as the rename or the link that once gave it that name did.
func (s *Shard) givePast(e *entry.Entry, c *Change) {
	links := e.Links
	if c.Verb == Verb_VERB_OVERWRITE { // Its names stay as they are.
		e.Links = []*entry.Link{{Name: c.Target.Name}}
	}
	e.Restore(c.Past, e.Links[0].Name, s.rules.current(), s.summary.Now, s.summary.ClusterVersion)
	if e.Links = links; c.Imports {
		e.ComeUnder(s.rules.current(), s.summary.ClusterVersion)
	}
}

// maxBackups bounds the reports in a summary. The one that was made longest ago gives way.
const maxBackups = 16

func (s *Shard) noteBackup(c *NoteBackup) *Result {
	others := slices.DeleteFunc(slices.Clone(s.summary.Backups), func(b *Backup) bool { return b.Id == c.Id })
	switch {
	case c.OverdueAfter > 0:
		noted := &Backup{Id: c.Id, Target: c.Target, Reached: s.summary.Now - c.Lag, OverdueAfter: c.OverdueAfter}
		others = append(others[max(len(others)+1-maxBackups, 0):], noted)
	case len(others) == len(s.summary.Backups):
		return ended(Outcome_OUTCOME_NOT_FOUND)
	}
	s.summary.Backups = others
	return &Result{}
}

// Lag is the age of the oldest change that a backup may lack.
func (b *Backup) Lag(now int64) time.Duration { return time.Duration(max(now-b.Reached, 0)) }

// Overdue reports whether the lag has passed the backup's own limit.
func (b *Backup) Overdue(now int64) bool { return b.Lag(now) > time.Duration(b.OverdueAfter) }

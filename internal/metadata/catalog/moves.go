package catalog

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// An S3 tool moves an object by copying it in ranges, all under the ETag that it saw first, and then deleting it. If the object
// has grown, S3 stops the tool with 412. Quarry serves that earlier version, so that a live log can be downloaded. It must
// therefore stop the deletion, which would take the lines that the tool never saw.
//
// The record lies with the name, and not with the file: after a rotation, the deletion would hit the log's successor.
// An append neither reads nor writes it.

const (
	// earlierReadLife is how long a move may take from its last range to its deletion.
	earlierReadLife = 24 * time.Hour
	// maxEarlierReads bounds the keys of one name. A further one is refused the earlier version, as by S3.
	maxEarlierReads = 64
)

func (t *nameTable) noteRead(c *NoteRead) *Result {
	if c.GetName() == "" || c.Reader == 0 {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	if c.Served != nil {
		t.noteServed(c)
		return &Result{}
	}
	binding := t.getOrNew(c.Name)
	// A read that has come since the lookup may be of a move that lacks more.
	reads := slices.DeleteFunc(slices.Clone(binding.EarlierReads), func(r *EarlierRead) bool {
		return t.isOver(r) || r.Served == nil && r.Reader == c.Reader && (c.Ends == 0 || c.Ends == r.Serial)
	})
	if c.Ends == 0 {
		if countEarlier(reads) >= maxEarlierReads {
			return ended(Outcome_OUTCOME_CONDITION_FAILED)
		}
		until := t.latestTime() + int64(earlierReadLife)
		reads = append(reads, &EarlierRead{Reader: c.Reader, Until: until, Serial: t.newID()})
		t.tidyAfter(until, c.Name)
	}
	binding.EarlierReads = reads
	t.save(c.Name, binding)
	return &Result{}
}

// tidyAfter waits for the next full hour, so that all ranges of a download share a place in the queue.
func (t *nameTable) tidyAfter(moment int64, name string) {
	t.tidyAt(moment-moment%int64(time.Hour)+int64(time.Hour), name)
}

func countEarlier(reads []*EarlierRead) (count int) {
	for _, r := range reads {
		if r.Served == nil {
			count++
		}
	}
	return count
}

func (t *nameTable) isOver(r *EarlierRead) bool { return r.Until <= t.summary.Now }

// earlierReads returns none for a target that has passed its name's shard.
func (t *nameTable) earlierReads(target *Target) []*EarlierRead {
	if target.GetPointer() != nil {
		return nil
	}
	return t.get(target.GetName()).GetEarlierReads()
}

// guardsAgainst reports whether a deletion's sender may be moving less than the name leads to. That is the
// entry, or what the redirect points to. The latter is given what its shard needs to tell.
func (s *Shard) guardsAgainst(c *Change, e *entry.Entry, redirect *Result) bool {
	if e == nil && redirect.GetOutcome() != Outcome_OUTCOME_ELSEWHERE {
		return false
	}
	if slices.ContainsFunc(s.names.earlierReads(c.Target), func(r *EarlierRead) bool { return r.Served == nil && r.Reader == c.Reader && !s.names.isOver(r) }) {
		return true
	}
	if e == nil {
		redirect.Served = s.names.servedTo(c)
		return false
	}
	return s.lacks(s.names.servedTo(c), e)
}

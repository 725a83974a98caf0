package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// entryTable keeps the entries of the shard's files, and the queue of their expiries (expiry.go).
type entryTable struct {
	*core
	records table[uint64, entry.Entry, *entry.Entry]
	budget  namesBudget
}

func (t *entryTable) get(file uint64) *entry.Entry { return t.records.get(t.r, file) }

// put notes a new or changed entry; nil deletes it.
func (t *entryTable) put(file uint64, e *entry.Entry) { t.records.put(file, e) }

// live returns a file that exists and has not expired by the log's time.
func (t *entryTable) live(file uint64) *entry.Entry {
	if e := t.get(file); e != nil && e.ExpiresAt() > t.summary.Now {
		return e
	}
	return nil
}

func (t *entryTable) follow(pointer *Pointer) (*entry.Entry, *entry.Link, *Result) {
	e := t.live(pointer.File)
	if e == nil || pointer.Generation == 0 {
		return e, nil, nil
	}
	link := e.Link(pointer.Generation)
	if link == nil {
		return nil, nil, nil
	}
	if redirect := frozen(e, 0); redirect != nil {
		return nil, nil, redirect
	}
	return e, link, nil
}

// frozen blocks a request if a transaction, other than except, may have taken one of the file's names.
// Losing a name changes the file's version, so requests under its other names must wait too.
func frozen(e *entry.Entry, except uint64) *Result {
	for _, link := range e.Links {
		if link.FrozenBy != 0 && link.FrozenBy != except {
			return blocked(&Blocker{Transaction: link.FrozenBy, Pointer: &Pointer{File: e.Id, Generation: link.Generation}})
		}
	}
	return nil
}

func blocked(by *Blocker) *Result { return &Result{Outcome: Outcome_OUTCOME_BLOCKED, Blocker: by} }

// retire ends one name of a file, and with the last name the file.
func (s *Shard) retire(e *entry.Entry, link *entry.Link) {
	s.entries.setLinks(e, slices.DeleteFunc(slices.Clone(e.Links), func(l *entry.Link) bool { return l == link }))
	s.noteEnding(link.Origin, s.endingOf(e))
	if entry.IsUpload(link.Name) {
		s.parts.endUpload(e)
	}
	home := entry.ShardOfName(link.Name, s.Shards)
	if home != s.Shard {
		s.addTombstone(link.Name, changesOf(e)) // Requests come here until the name's shard has been told.
	}
	s.notify(home, &Command{Kind: &Command_Unbind{&Unbind{Name: link.Name, Generation: link.Generation, Writes: changesOf(e)}}})
	if len(e.Links) > 0 {
		s.entries.put(e.Id, e)
		return
	}
	s.layouts.empty(e)
	s.repacks.schedule(e, 0)
	s.repacks.await(e, entry.Code_CODE_COPIES)
	s.entries.scheduleExpiry(e, entry.Never)
	s.rules.planTransition(e)
	s.summary.Files--
	s.entries.put(e.Id, nil)
}

package catalog

import (
	"math"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// entryTable keeps the entries of the shard's files, and the queue of their expiries (expiry.go).
type entryTable struct {
	*core
	records table[uint64, entry.Entry, *entry.Entry]
	budget  namesBudget
	rules   *ruleTable
}

// get returns an entry that has followed all changes of rules.
func (t *entryTable) get(file uint64) *entry.Entry {
	e := t.records.get(t.r, file)
	if t.behindRules(e) {
		t.rules.follow(e)
		t.putUnseen(e) // Otherwise only those replicas would store it that have yet to flush an earlier change.
	}
	return e
}

// scan visits copies of the entries behind a file, as they were last put, until visit returns false.
func (t *entryTable) scan(after uint64, visit func(*entry.Entry) bool) {
	unflushed := slices.DeleteFunc(slices.Clone(t.records.changed), func(file uint64) bool { return file <= after })
	slices.Sort(unflushed)
	more := true
	visitUnflushed := func(through uint64) (last uint64) {
		for ; more && len(unflushed) > 0 && unflushed[0] <= through; unflushed = unflushed[1:] {
			last = unflushed[0]
			e := t.records.get(t.r, last)
			more = e == nil || visit(e.CloneVT())
		}
		return last
	}
	t.r.Scan(entrySpace.key(after+1), entrySpace.end(), func(key, value []byte) bool {
		if file := number(key, 0); visitUnflushed(file) != file && more {
			more = visit(decode[entry.Entry](key, value))
		}
		return more
	})
	visitUnflushed(math.MaxUint64)
}

// scanEntries visits the entries from a file on, as get would return them, until visit returns false.
func (v *View) scanEntries(from uint64, visit func(*entry.Entry) bool) {
	v.r.Scan(entrySpace.key(from), entrySpace.end(), func(key, value []byte) bool {
		e := decode[entry.Entry](key, value)
		v.rules.follow(e)
		return visit(e)
	})
}

// put notes a new or changed entry; nil deletes it.
func (t *entryTable) put(file uint64, e *entry.Entry) {
	if feed := (changeFeed{t.core}); feed.running() {
		before, _ := t.records.lookUp(file) // Only a new file has not been read.
		feed.noteFile(file, before.record, e)
	}
	t.records.put(file, e)
}

// putUnseen is put for a change that no reader can see, such as a repack's. It stays out of the feed.
func (t *entryTable) putUnseen(e *entry.Entry) { t.records.put(e.Id, e) }

// live returns a file that exists and is not known to have expired.
func (t *entryTable) live(file uint64) *entry.Entry {
	if e := t.get(file); e != nil && !t.hasExpired(e) {
		return e
	}
	return nil
}

func (t *entryTable) follow(pointer *Pointer) (*entry.Entry, *entry.Link, *Result) {
	e := t.live(pointer.File)
	if e != nil && t.awaitsRules(e) {
		return nil, nil, t.unconfirmed()
	}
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
	others := linksWithout(e, link)
	if len(others) == 0 {
		s.trash(e, link)
	}
	s.entries.setLinks(e, others)
	if e.Trashed != nil {
		s.leaveTrash(e, link)
	} else {
		s.freeName(e, link)
	}
	if len(e.Links) > 0 {
		s.keepTrashFor(e, link)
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

// freeName tells a name's followers and its shard that its link has ended.
func (s *Shard) freeName(e *entry.Entry, link *entry.Link) {
	s.unfreeze(e, link) // A frozen file may expire.
	s.noteEnding(link.Origin, s.endingOf(e))
	if entry.IsUpload(link.Name) {
		s.parts.endUpload(e)
	} else {
		s.noteDeparture(e, link)
	}
	home := entry.ShardOfName(link.Name, s.Shards)
	if home != s.Shard {
		s.addTombstone(link.Name, changesOf(e)) // Requests come here until the name's shard has been told.
	}
	s.notify(home, &Command{Kind: &Command_Unbind{&Unbind{Name: link.Name, Generation: link.Generation, Writes: changesOf(e)}}})
}

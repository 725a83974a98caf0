package catalog

import (
	"encoding/binary"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// The change feed tells a backup which files have changed between two cursors, so that it need not look at all of them.
// A file is noted at its first change after the latest cursor, and costs nothing more until the next. A shard that never gave a cursor notes nothing.
//
// The feed keeps nothing for any one reader. It drops notes once a census would be quicker than reading them, and then calls their cursors stale.
const notesPerFile, fewestKeptNotes = 4, 1 << 16

// changeFeed keeps the notes. Each has a place, which no other note of the shard ever has, in any timeline.
type changeFeed struct{ *core }

func (f changeFeed) running() bool { return f.summary.Feed.GetCursor() != 0 }

// cursor returns a place that all earlier changes lie before, and all later ones at or behind.
func (f changeFeed) cursor() uint64 {
	if !f.running() {
		first := max(f.summary.Feed.GetNext(), f.summary.Floor) + 1
		f.summary.Feed = &Feed{First: first, Next: first}
	}
	f.summary.Feed.Cursor = f.summary.Feed.Next
	return f.summary.Feed.Cursor
}

// end makes all cursors stale. It is for changes that touch any number of files, and visit none.
func (f changeFeed) end() {
	if f.running() {
		f.dropBefore(f.summary.Feed.Next)
		f.summary.Feed.Cursor = 0
	}
}

func (f changeFeed) dropBefore(place uint64) {
	for _, of := range []space{changedFileSpace, takeoverSpace} {
		f.w.DeleteRange(of.key(f.summary.Feed.First), of.key(place))
	}
	f.summary.Feed.First = place
}

func (f changeFeed) add(to space, note []byte) {
	if !f.running() {
		return
	}
	feed, kept := f.summary.Feed, uint64(max(notesPerFile*f.summary.Files, fewestKeptNotes))
	f.w.Set(to.key(feed.Next), note)
	switch feed.Next++; {
	case feed.Next-feed.Cursor > kept: // Its readers have gone.
		f.end()
	case feed.Next-feed.First > kept+kept/4:
		f.dropBefore(feed.Next - kept)
	}
}

func (f changeFeed) addFile(file uint64) { f.add(changedFileSpace, binary.AppendUvarint(nil, file)) }

// noteFile takes the entry that a file had, and the one that it gets. Either may be nil, and they may be the same.
func (f changeFeed) noteFile(file uint64, before, after *entry.Entry) {
	cursor := f.summary.Feed.GetCursor()
	if before.GetNotedSince() < cursor {
		f.addFile(file)
	}
	if after != nil {
		after.NotedSince = cursor
	}
}

// noteTakeover is for a name that passes from a file of this shard to another file, which any shard may have.
func (f changeFeed) noteTakeover(name string) {
	if !entry.IsUpload(name) {
		f.add(takeoverSpace, []byte(name))
	}
}

func (f changeFeed) has(place uint64) bool {
	return f.running() && f.summary.Feed.First <= place && place <= f.summary.Feed.Next
}

// FeedCursorCommand asks a shard for a cursor.
func FeedCursorCommand() *Command { return &Command{Kind: &Command_NewCursor{true}} }

func (s *Shard) newCursor() *Result {
	if s.summary.RuleWalk != nil && s.summary.Allows(protocol.Safeguards) { // The queue of expiries does not yet show what a shorter rule has ended.
		s.feed.end()
	}
	for _, key := range s.entries.dueExpiries(s.summary.Now, min(MaxListPage, s.allowance())) { // No sweep has removed these yet.
		s.feed.addFile(number(key, 1))
		s.charge(1)
	}
	return &Result{FeedCursor: s.feed.cursor()}
}

// changes returns a page of the feed.
func (v *View) changes(q *Changes) *Answer {
	if !v.feed.has(q.GetFrom()) || !q.Takeovers && !v.feed.has(q.To) {
		return &Answer{StaleCursor: true}
	}
	page, of, to := censusPage{View: v, answer: &Answer{}}, changedFileSpace, q.To
	if q.Takeovers {
		of, to = takeoverSpace, v.summary.Feed.Next
	}
	a := page.answer
	v.r.Scan(of.key(q.From), of.key(to), func(key, note []byte) bool {
		if !page.hasRoom() {
			return false
		}
		if a.LastId = number(key, 0); q.Takeovers {
			a.Listed, page.visited = append(a.Listed, &Listed{Name: string(note)}), page.visited+1
			return true
		}
		file, _ := binary.Uvarint(note)
		e := v.entries.records.load(v.r, file)
		if v.rules.follow(e); !page.count(e) {
			a.Deleted = append(a.Deleted, file)
		}
		return true
	})
	return a
}

// Query wraps a question to the feed.
func (q *Changes) Query() *Query { return &Query{Kind: &Query_Changes{q}} }

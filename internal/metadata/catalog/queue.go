package catalog

import (
	"cmp"
	"encoding/binary"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

const (
	// RepackDelay is how long a file's small writes gather before they are repacked.
	RepackDelay = 30 * time.Second
	// LargeExtent is the length from which a piece is left as it is. With at most
	// one small piece between two large ones, a file has at most one piece a MiB.
	LargeExtent = 2 << 20

	// A file that has gathered this much is repacked at once. Bytes enough for a large
	// piece gain nothing by waiting: they are rewritten once in any case.
	urgentExtents = 512
	urgentBytes   = LargeExtent

	firstRefusalPause = 250 * time.Millisecond
	mostRefusals      = 6
)

// markDirty has the repacker look at a file again from an offset on, and from far
// enough before it to see the small pieces that a cut there may leave side by side.
func markDirty(e *entry.Entry, offset int64) {
	e.Progress.Marks++
	e.Progress.DirtyFrom = min(e.Progress.DirtyFrom, max(offset-2*LargeExtent, 0))
}

// wantRepack queues a file that has changed, or moves it up if it is urgent.
func (s *Shard) wantRepack(e *entry.Entry) {
	p, due := e.Progress, s.summary.Now
	if urgent := p.StagedExtents >= urgentExtents || p.StagedBytes >= urgentBytes; !urgent || p.Refusals > 0 {
		due += int64(RepackDelay)
	}
	if e.Extents > 0 && (p.Due == 0 || due < p.Due) {
		s.scheduleRepack(e, due)
	}
}

// scheduleRepack moves a file in the queue; zero takes it out.
func (s *Shard) scheduleRepack(e *entry.Entry, due int64) {
	p := e.Progress
	if p.Due != 0 {
		s.w.Delete(repackQueue.key(uint64(p.Due), e.Id))
		s.summary.BacklogFiles--
	}
	if p.Due = 0; due != 0 {
		p.Due = max(due, s.summary.RepacksFrom)
		s.w.Set(repackQueue.key(uint64(p.Due), e.Id), binary.AppendUvarint(nil, p.Round))
		s.summary.BacklogFiles++
	}
}

// repackQueueStart spares scans the deleted keys of all that has been repacked lately.
func (s *state) repackQueueStart() []byte { return repackQueue.key(uint64(s.summary.RepacksFrom)) }

// oldestRepack returns when the longest overdue repack was due, or else now.
func (s *state) oldestRepack(now int64) int64 {
	for _, key := range firstKeys(s.r, s.repackQueueStart(), repackQueue.key(uint64(now)), 1) {
		return int64(number(key, 0))
	}
	return now
}

func (s *Shard) applyRepackReport(c *RepackReport) {
	for _, input := range c.Refusals {
		s.countRefusal(input)
	}
	e := s.entries.get(s.r, c.File)
	switch {
	case e == nil:
		return
	case e.ExpiresAt() <= s.summary.Now:
		s.checkExpiry(e.Id) // Sweeps may be minutes behind, and it would block the queue's head until then.
		return
	case c.Round != e.Progress.Round:
		return
	}
	defer s.entries.put(e.Id, e)
	p, now := e.Progress, s.summary.Now
	p.Round++
	if c.PostponeUntil != 0 {
		p.PostponedUntil = cmp.Or(p.PostponedUntil, c.PostponeUntil)
		s.scheduleRepack(e, max(c.PostponeUntil, now))
		return
	}
	s.noteCode(e, c.Code)
	if p.Cursor == 0 {
		p.PassMarks = c.Marks
	}
	if c.Incomplete {
		p.PassMarks = 0
	}
	p.Cursor = max(c.Cursor, 0)
	if c.Failed {
		// The pass goes on past the trouble, so that one contested range starves no other.
		p.PassMarks, p.Refusals = 0, min(p.Refusals+1, mostRefusals)
		s.scheduleRepack(e, now+int64(firstRefusalPause)<<(p.Refusals-1))
		return
	}
	p.Refusals /= 2
	if p.Cursor != 0 {
		s.scheduleRepack(e, now)
		return
	}
	s.scheduleRepack(e, 0)
	complete := p.PassMarks == p.Marks
	if complete {
		p.DirtyFrom = max(min(c.Tail, e.Size), 0)
	}
	if p.StagedExtents > 0 && complete && e.ContentVersion == c.ContentVersion {
		p.DirtyFrom = 0 // Nothing else would ever move these pieces out of their slab.
	}
	if !complete || p.StagedExtents > 0 || e.ContentVersion != c.ContentVersion {
		s.wantRepack(e)
	}
}

// Due visits the files whose repack is due, oldest first, each with its round.
// It visits none while repacking is paused.
func (v *View) Due(visit func(file, round uint64) bool) {
	if v.summary.RepackPaused {
		return
	}
	v.r.Scan(v.repackQueueStart(), repackQueue.key(uint64(v.now)+1), func(key, value []byte) bool {
		round, _ := binary.Uvarint(value)
		return visit(number(key, 1), round)
	})
}

// Queued returns the round of a file that awaits a repack and may have it now, due or not.
func (v *View) Queued(file uint64) (round uint64, ok bool) {
	p := v.liveEntry(file).GetProgress()
	return p.GetRound(), p.GetDue() != 0 && p.Refusals == 0 && !v.summary.RepackPaused
}

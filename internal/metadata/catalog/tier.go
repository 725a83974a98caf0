package catalog

import "fernhill.example/quarry/internal/base/entry"

// A cold file's bytes go into the widest code that the stores allow at the time.
// If there is a wider one, the file leaves the repack queue all the same, and waits
// in a queue of its own until that code is offered.

// setTier serves users and rules alike. The repacker looks at all of the file again, and at once.
func (q *repackScheduler) setTier(e *entry.Entry, tier entry.Tier) {
	e.Tier = tier
	q.await(e, entry.Code_CODE_COPIES)
	markDirty(e, 0)
	if e.Extents > 0 && (e.Progress.Due == 0 || e.Progress.Due > q.summary.Now) {
		q.schedule(e, q.summary.Now)
	}
}

// noteCode records that a repack used this code for some of a file. A cold file then awaits the next wider one.
func (q *repackScheduler) noteCode(e *entry.Entry, code entry.Code) {
	awaited := e.Progress.AwaitedCode
	if e.Tier == entry.Tier_TIER_COLD && code.Known() && code < entry.WidestCode && (!awaited.Striped() || code+1 < awaited) {
		q.await(e, code+1)
	}
}

// await has a file wait for a code. CODE_COPIES takes it out of the queue.
func (q *repackScheduler) await(e *entry.Entry, code entry.Code) {
	p := e.Progress
	if p.AwaitedCode.Striped() {
		q.w.Delete(codeQueue.key(uint64(p.AwaitedCode), e.Id))
	}
	if p.AwaitedCode == entry.Code_CODE_4_2 {
		q.summary.UnstripedFiles--
	}
	if p.AwaitedCode = code; code.Striped() {
		q.w.Set(codeQueue.key(uint64(code), e.Id), nil)
	}
	if code == entry.Code_CODE_4_2 {
		q.summary.UnstripedFiles++
	}
}

// offerCode queues some of the files for a repack that have waited for a code.
func (s *Shard) offerCode(code entry.Code) {
	for _, key := range firstKeys(s.r, codeQueue.key(), codeQueue.key(uint64(code)+1), s.rules.filesAllowed(sweepLimit)) {
		e := s.entries.get(number(key, 1))
		s.repacks.setTier(e, e.Tier)
		s.entries.putUnseen(e)
	}
}

// awaitedCode returns the narrowest code that a file waits for, or else copies.
func (q *repackScheduler) awaitedCode() entry.Code {
	for _, key := range q.queued(codeQueue, 1) {
		return entry.Code(number(key, 0))
	}
	return entry.Code_CODE_COPIES
}

package catalog

import "fernhill.example/quarry/internal/base/entry"

// A cold file's bytes go into the widest code that the stores allow at the time.
// If there is a wider one, the file leaves the repack queue all the same, and waits
// in a queue of its own until that code is offered.

// setTier serves users and rules alike. The repacker looks at all of the file again, and at once.
func (s *Shard) setTier(e *entry.Entry, tier entry.Tier) {
	e.Tier = tier
	s.await(e, entry.Code_CODE_COPIES)
	markDirty(e, 0)
	if e.Extents > 0 && (e.Progress.Due == 0 || e.Progress.Due > s.summary.Now) {
		s.scheduleRepack(e, s.summary.Now)
	}
}

// noteCode records that some of a file was left in, or put into, a code.
func (s *Shard) noteCode(e *entry.Entry, code entry.Code) {
	awaited := e.Progress.AwaitedCode
	if e.Tier == entry.Tier_TIER_COLD && code.Known() && code < entry.WidestCode && (!awaited.Striped() || code+1 < awaited) {
		s.await(e, code+1)
	}
}

// await moves a file in the queue for codes; copies take it out.
func (s *Shard) await(e *entry.Entry, code entry.Code) {
	p := e.Progress
	if p.AwaitedCode.Striped() {
		s.w.Delete(codeQueue.key(uint64(p.AwaitedCode), e.Id))
	}
	if p.AwaitedCode == entry.Code_CODE_4_2 {
		s.summary.UnstripedFiles--
	}
	if p.AwaitedCode = code; code.Striped() {
		s.w.Set(codeQueue.key(uint64(code), e.Id), nil)
	}
	if code == entry.Code_CODE_4_2 {
		s.summary.UnstripedFiles++
	}
}

// offerCode queues some of the files for a repack that have waited for a code.
func (s *Shard) offerCode(code entry.Code) {
	for _, key := range firstKeys(s.r, codeQueue.key(), codeQueue.key(uint64(code)+1), sweepLimit) {
		e := s.entries.get(s.r, number(key, 1))
		s.setTier(e, e.Tier)
		s.entries.put(e.Id, e)
	}
}

// awaitedCode returns the narrowest code that a file waits for, or else copies.
func (s *state) awaitedCode() entry.Code {
	for _, key := range s.queued(codeQueue, 1) {
		return entry.Code(number(key, 0))
	}
	return entry.Code_CODE_COPIES
}

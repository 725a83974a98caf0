package catalog

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// coverExpiry is called after every change that may have moved a file's expiry. It keeps
// the horizon at or after the expiry, and the file's place in the expiry queue at or before it.
func (s *Shard) coverExpiry(e *entry.Entry) {
	expiry := e.ExpiresAt()
	if expiry > e.Horizon {
		s.layouts.moveHorizon(e)
	}
	// A check that comes too early only schedules the next, so the writes that
	// put off a sliding expiry need not touch the queue.
	if e.ExpiryCheck == 0 || expiry < e.ExpiryCheck {
		s.entries.scheduleExpiry(e, expiry)
	}
}

func (t *entryTable) scheduleExpiry(e *entry.Entry, at int64) {
	t.reschedule(expiryQueue, e.Id, &e.ExpiryCheck, max(at, t.summary.Now+1)) // Past what has been swept.
	t.noteLateCheck(e)
}

// dueExpiries begins where the last sweep ended. From the queue's start, each scan
// would step over the deleted keys of all files that have just expired.
func (t *entryTable) dueExpiries(now int64, limit int) [][]byte {
	return firstKeys(t.r, append(expiryQueue.key(), t.summary.ExpiriesFrom...), expiryQueue.key(uint64(now)+1), limit)
}

// expiriesPerSweep is small because an expired file's entry and name are seldom in
// memory, and the shard's other commits wait while they are read.
const expiriesPerSweep = 16

// ExpirySweeps is how many sweeps share a commit in a mass expiry. Even with the longest pauses that makes 1,000 files a second.
const ExpirySweeps = 8

func (s *state) hasMassExpiry(now int64) bool {
	const files = ExpirySweeps * expiriesPerSweep
	return s.summary.Allows(protocol.MassExpiries) && len(s.entries.dueExpiries(now, files)) == files
}

func (s *Shard) sweepExpiries() {
	for _, key := range s.entries.dueExpiries(s.summary.Now, s.rules.filesAllowed(expiriesPerSweep)) {
		s.checkExpiry(number(key, 1))
		s.summary.ExpiriesFrom = key[1:]
	}
}

// checkExpiry removes a file if it has expired. Requests may have
// found it gone already; this frees what it held.
func (s *Shard) checkExpiry(file uint64) {
	e := s.entries.get(file)
	if !s.hasExpired(e) {
		s.entries.scheduleExpiry(e, s.nextExpiryCheck(e))
		s.entries.putUnseen(e)
		return
	}
	for len(e.Links) > 0 {
		s.retire(e, e.Links[0])
	}
}

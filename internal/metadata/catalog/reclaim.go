package catalog

import (
	"cmp"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A reclaim goes through four states in each shard. It is asked for. It begins, once the shard knows of all that was
// deleted by then. It gets its ReclaimBefore, once those files have given up their bytes, and the repacker sets to work.
// And in ReclaimShard it ends, once the stores have confirmed that (maintenance/reclaim/confirm.go).

// ReclaimShard records how far the whole cluster has come with a reclaim. It must be the last to be asked.
const ReclaimShard = 1

func (s *Shard) askToReclaim() {
	summary := s.summary
	summary.ReclaimAskedAt, summary.ReclaimBefore = summary.Now, 0
	summary.ReclaimSweepsTo, summary.Reclaimed, summary.ReclaimWaitsFor = 0, false, ""
	s.beginReclaiming()
}

// BeganReclaim reports whether the shard has been told to go on with the last request.
func (s *Summary) BeganReclaim() bool {
	return s.GetReclaimSweepsTo() != 0 || s.GetReclaimBefore() != 0
}

// beginReclaim also starts a shard that the first request has missed.
func (s *Shard) beginReclaim(askedAt int64) {
	if summary := s.summary; summary.ReclaimAskedAt == askedAt && !summary.BeganReclaim() {
		summary.ReclaimAskedAt, summary.ReclaimSweepsTo = cmp.Or(askedAt, summary.Now), max(summary.Now, summary.LateChecksTo)
		s.beginReclaiming()
	}
}

// noteLateCheck is for a file that has just been put into the expiry queue. If its expiry has passed, a reclaim must wait for its turn.
func (c *core) noteLateCheck(e *entry.Entry) {
	summary := c.summary
	if e.ExpiryCheck == 0 || e.ExpiresAt() > summary.Now || !summary.Allows(protocol.ConfirmedReclaims) {
		return
	}
	summary.LateChecksTo = max(summary.LateChecksTo, e.ExpiryCheck)
	if summary.ReclaimSweepsTo != 0 && summary.ReclaimBefore == 0 && e.ExpiresAt() <= summary.ReclaimAskedAt {
		summary.ReclaimSweepsTo = max(summary.ReclaimSweepsTo, e.ExpiryCheck)
	}
}

// mayBeginReclaiming waits for the sweeps, as a file that has ended may not have given up its bytes yet.
func (s *state) mayBeginReclaiming() bool {
	sweepsTo := s.summary.ReclaimAskedAt
	if s.summary.Allows(protocol.ConfirmedReclaims) {
		sweepsTo = s.summary.ReclaimSweepsTo
	}
	return sweepsTo != 0 && s.summary.ReclaimBefore == 0 && s.summary.RuleWalk == nil &&
		len(s.entries.dueExpiries(sweepsTo, 1))+len(s.queued(droppedQueue, 1))+len(s.queued(editQueue, 1)) == 0
}

func (s *Shard) beginReclaiming() {
	if s.mayBeginReclaiming() {
		s.summary.ReclaimBefore = s.summary.Now
	}
}

func (s *Shard) reportReclaim(c *ReclaimReport) {
	if summary := s.summary; c.GetAskedAt() == summary.ReclaimAskedAt && !summary.Reclaimed && summary.ReclaimAskedAt != 0 {
		summary.Reclaimed, summary.ReclaimWaitsFor = c.WaitsFor == "", c.WaitsFor
	}
}

// errands finds the oldest of what this shard has yet to finish in others: a transaction, or a message.
func (v *View) errands() *Answer {
	errands := &Errands{
		LastId: entry.NewID(v.Shard, v.summary.Ids), OldestId: entry.NewID(v.Shard, v.summary.Ids+1), RulesRevision: v.rules.current().GetRevision(),
	}
	for _, key := range v.queued(transactionSpace, 1) {
		errands.OldestId = number(key, 0)
	}
	for _, first := range v.firstMessages() {
		errands.OldestId = min(errands.OldestId, entry.NewID(v.Shard, first&(1<<outboxCountBits-1)))
	}
	return &Answer{Errands: errands}
}

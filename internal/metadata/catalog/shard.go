// Package catalog is the state machine of one metadata shard: names, entries,
// layouts, holds, leases and slab records, and every rule about them.
//
// It is deterministic. Commands and the time come in through the log; results
// go out. It does no I/O but through the key-value store that it is handed.
package catalog

import (
	"cmp"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
)

// Settings are the same on every replica of a shard, for ever.
type Settings struct {
	Shard       uint32
	Shards      int
	Granularity time.Duration
	// Limits are the defaults if they are zero.
	Limits Limits
}

// state reads a shard's records. Commands and queries share it.
type state struct {
	Settings
	r       kv.Reader
	summary *Summary
	// ruleSet is nil until it is first needed.
	ruleSet *entry.RuleSet
	// holders are those that have a lease, or nil if they must be looked up.
	holders  []uint64
	bindings table[string, Binding, *Binding]
	entries  table[uint64, entry.Entry, *entry.Entry]
	holds    table[uint64, Hold, *Hold]
	leases   table[uint64, Lease, *Lease]
}

func newState(settings Settings, r kv.Reader) state {
	settings.Limits = cmp.Or(settings.Limits, defaultLimits)
	s := state{Settings: settings, r: r, summary: load[Summary](r, summarySpace.key())}
	if s.summary == nil {
		s.summary = &Summary{}
	}
	s.bindings.appendKey, s.entries.appendKey = appendBindingKey, entrySpace.appendKey
	s.holds.appendKey, s.leases.appendKey = holdSpace.appendKey, leaseSpace.appendKey
	return s
}

// readThrough leaves the leases out, because Recover changes them outside any log entry.
func (s *state) readThrough(user *cacheUser) {
	s.bindings.cached, s.entries.cached, s.holds.cached = user, user, user
}

// Shard applies a shard's log. It is not safe for concurrent use.
type Shard struct {
	state
	w        kv.Writer
	index    uint64
	cached   cacheUser
	receipts receiptIndex
	// newReceipts is the page of the log entry that is being applied, in sections.
	newReceipts      [1 << sectionBits][]byte
	wholePage        []byte // A buffer, to join them in.
	attemptKeyBuffer [KeyBytes]byte
	// spent is how much of its budget that log entry has used.
	spent int
}

// NewShard resumes from a shard's stored state, which may be empty.
func NewShard(settings Settings, stored kv.Reader) *Shard {
	s := &Shard{state: newState(settings, stored), cached: cacheUser{cache: newRecordCache(settings.Shards), isShard: true}}
	s.readThrough(&s.cached)
	s.indexReceipts()
	return s
}

// Cache returns what the shard's views may read through.
func (s *Shard) Cache() *RecordCache { return s.cached.cache }

// Apply carries out one log entry. Its time is zero if the leader could not tell it.
func (s *Shard) Apply(w kv.Writer, index uint64, now time.Time, batch *Batch) []*Result {
	s.r, s.w, s.index, s.cached.index, s.spent = w, w, index, index, 0
	s.prefetchReceipts(batch)
	if now.Unix() > s.summary.Now/int64(time.Second) {
		s.summary.RepacksFrom = s.oldestRepack(now.UnixNano())
	}
	if !now.IsZero() {
		s.summary.Now = max(s.summary.Now, now.UnixNano())
	}
	results := make([]*Result, len(batch.Commands))
	for i, command := range batch.Commands {
		if now.IsZero() && command.needsTime() {
			results[i] = ended(Outcome_OUTCOME_TIME_UNKNOWN)
		} else {
			results[i] = s.apply(command)
		}
	}
	s.closeReceiptPage()
	return results
}

// needsTime is true of the steps of a user's change. A file or a receipt that
// was dated back would go early.
func (c *Command) needsTime() bool {
	switch c.GetKind().(type) {
	case *Command_Change, *Command_Remember, *Command_Lock, *Command_Decide:
		return true
	default:
		return false
	}
}

// Recover goes on from old metadata. Ids skip those that the lost part of the log may have
// given out. All leases end, as their holders may have slabs whose records were lost with it.
func (s *Shard) Recover(w kv.Writer, floor uint64) {
	s.r, s.w = w, w
	s.summary.Ids = max(s.summary.Ids, floor)
	s.summary.Ticket = max(s.summary.Ticket, floor)
	for _, lease := range s.allLeases() {
		s.leases.put(lease.Holder, nil)
	}
}

// Flush writes back what the entries applied since the last Flush have changed.
func (s *Shard) Flush(w kv.Writer) {
	s.bindings.flush(w, s.Limits.DecodedRecords)
	s.entries.flush(w, s.Limits.DecodedRecords)
	s.holds.flush(w, s.Limits.DecodedRecords)
	s.leases.flush(w, s.Limits.DecodedRecords)
	s.cached.cache.complete(s.index)
	save(w, summarySpace.key(), s.summary)
}

// UnflushedFiles returns the files that have changed since the last Flush. The result is valid until the next call of a method.
func (s *Shard) UnflushedFiles() []uint64 { return s.entries.changed }

func (s *Shard) apply(command *Command) *Result {
	switch c := command.GetKind().(type) {
	case *Command_Change:
		return s.change(c.Change)
	case *Command_Replay:
		return cmp.Or(s.replay(c.Replay.GetKey(), c.Replay.GetFingerprint()), ended(Outcome_OUTCOME_NOT_FOUND))
	case *Command_Remember:
		return s.remember(c.Remember)
	case *Command_Lock:
		return s.lock(c.Lock)
	case *Command_Freeze:
		return s.freeze(c.Freeze)
	case *Command_Decide:
		return s.decide(c.Decide)
	case *Command_Resolve:
		return s.resolve(c.Resolve)
	case *Command_Thaw:
		s.thaw(c.Thaw)
	case *Command_Unlock:
		s.unlock(c.Unlock)
	case *Command_ForgetTransaction:
		s.forgetTransaction(c.ForgetTransaction)
	case *Command_Unbind:
		s.unbind(c.Unbind.Name, c.Unbind.Generation)
	case *Command_RequireRoster:
		s.summary.LeastRoster = max(s.summary.LeastRoster, c.RequireRoster)
	case *Command_Swap:
		return s.swap(c.Swap)
	case *Command_RepackReport:
		s.applyRepackReport(c.RepackReport)
	case *Command_EvacuateSlab:
		s.forceEvacuation(c.EvacuateSlab)
	case *Command_OfferCode:
		s.offerCode(c.OfferCode)
	case *Command_PauseRepack:
		s.summary.RepackPaused = c.PauseRepack
	case *Command_Renew:
		return s.renew(c.Renew)
	case *Command_ExpireLease:
		s.expireLease(c.ExpireLease)
	case *Command_Fence:
		return s.fence(c.Fence)
	case *Command_ReleaseHold:
		s.releaseHold(c.ReleaseHold)
	case *Command_CreateSlab:
		return s.createSlab(c.CreateSlab)
	case *Command_LeaveSlab:
		s.leaveSlab(c.LeaveSlab)
	case *Command_CloseSlab:
		return s.closeSlab(c.CloseSlab)
	case *Command_MarkSealed:
		s.markSealed(c.MarkSealed)
	case *Command_Released:
		s.released(c.Released)
	case *Command_ForgetSlab:
		s.forgetSlab(c.ForgetSlab)
	case *Command_SuspectSlab:
		s.suspectSlab(c.SuspectSlab)
	case *Command_ClearSuspect:
		s.w.Delete(suspectQueue.key(c.ClearSuspect))
	case *Command_ReserveCopy:
		return s.reserveCopy(c.ReserveCopy)
	case *Command_ReplaceCopy:
		return s.replaceCopy(c.ReplaceCopy)
	case *Command_AbandonCopy:
		s.abandonCopy(c.AbandonCopy)
	case *Command_CordonStores:
		s.cordonStores(c.CordonStores)
	case *Command_ScrubbedTo:
		s.scrubbedTo(c.ScrubbedTo)
	case *Command_AdoptRules:
		s.adoptRules(c.AdoptRules)
	case *Command_RecheckRules:
		s.w.Set(recheckQueue.key(c.RecheckRules.Revision, c.RecheckRules.File), nil)
	case *Command_ContinueEdit:
		return s.continueEdit(c.ContinueEdit)
	case *Command_Sweep:
		return s.sweep()
	case *Command_ForgetOutboxMessage:
		s.w.Delete(outboxQueue.key(c.ForgetOutboxMessage))
	default:
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	return &Result{}
}

func ended(outcome Outcome) *Result { return &Result{Outcome: outcome} }

// newID returns an id that was never given out before, by any shard.
func (s *Shard) newID() uint64 {
	s.summary.Ids++
	return entry.NewID(s.Shard, s.summary.Ids)
}

// notify has a shard carry out a command: this one now, another one soon.
func (s *Shard) notify(shard uint32, command *Command) {
	if shard == s.Shard {
		s.apply(command)
		return
	}
	id := s.newID()
	save(s.w, outboxQueue.key(id), &OutboxMessage{Id: id, Shard: shard, Command: command})
}

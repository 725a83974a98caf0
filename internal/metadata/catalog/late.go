package catalog

import (
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// A gateway can stand still at any moment, also just after a check of its own. So the shard decides
// whether a request is still wanted, by three times that come with it, all on the shard's clock:
//
//	deadline    From then on, a receipt that should stop the request may be gone. It is TOO_LATE.
//	began_at    When it began to arrive. The file that it writes remembers that, and so
//	            does a tombstone for the name that it frees.
//	awaited_at  When its sender was last known to want it. If a request that began later has
//	            written the name, it is SUPERSEDED. A sender that is still there only needs a newer time.
//
// A time that is zero is not checked. For clocks that were set back, see setback.go.

const (
	// KeyedTerm is how long a request with an idempotency key may take. It may be a repeat
	// that began at the very end of the window, so this is what is left of a receipt's life.
	KeyedTerm = receiptsKeptAtLeast - IdempotencyWindow - 5*time.Second
	// FullTerm is how long a request may take from a moment at which it had no receipt.
	FullTerm = IdempotencyWindow
)

// late returns the refusal of a command whose deadline has passed, or nil.
// Its gateway has counted on from heardAt at full speed, also while the log's time crawled.
func (c *core) late(deadline, heardAt int64) *Result {
	if deadline == 0 || c.summary.Now+c.summary.lostSince(heardAt) <= deadline {
		return nil
	}
	return &Result{Outcome: Outcome_OUTCOME_TOO_LATE, Time: c.summary.Now}
}

// superseded returns the refusal of a command whose sender has not been heard of since another began, or nil.
func (c *core) superseded(command awaited, otherBeganAt int64) *Result {
	forgotten := c.summary.Now - int64(receiptsKeptAtLeast) // Older tombstones may be gone.
	var rival *Rival
	switch {
	case command.GetAwaitedAt() == 0:
		return nil
	case command.GetAwaitedAt() < forgotten:
	case otherBeganAt <= max(c.awaitedAt(command), forgotten):
		return nil
	case c.misdated(command), command.GetAwaitedAt() == command.GetHeardAt(): // A second try has only a mark for a date.
		rival = &Rival{Age: c.summary.since(otherBeganAt), Mark: otherBeganAt, LatestMark: c.summary.Now}
		if !c.summary.crawls() {
			rival.Stamp = c.stamp.UnixNanos
		}
	}
	return &Result{Outcome: Outcome_OUTCOME_SUPERSEDED, Time: c.summary.Now, Rival: rival}
}

// dated keeps a gateway's estimate of when a request began from lying in the future. While
// the log's time crawls, only the request's age is of use. Without one, it counts as new.
func (c *core) dated(beganAt, age int64) int64 {
	if beganAt > 0 && c.summary.crawls() {
		return max(c.summary.Now-max(age, 0)/Slowdown, c.summary.SetBack.GetFrom())
	}
	return min(beganAt, c.summary.Now)
}

// adjusts is true of the changes that leave a file's content and names alone.
func (c *Change) adjusts() bool {
	return c.Verb == Verb_VERB_SET_EXPIRY || c.Verb == Verb_VERB_SET_TIER || c.Verb == Verb_VERB_SET_ATTRIBUTES
}

// changeSuperseded is superseded for a change to a file, which is nil if the name is free.
func (s *Shard) changeSuperseded(c *Change, e *entry.Entry) *Result {
	switch {
	case c.AwaitedAt == 0, c.Verb == Verb_VERB_APPEND: // An append undoes nothing.
		return nil
	case c.Verb == Verb_VERB_PUT_PART && e == nil:
		return nil
	case c.Verb == Verb_VERB_PUT_PART:
		return s.superseded(c, load[Part](s.r, partKey(e, c.Offset)).GetBeganAt())
	}
	last := max(s.lastWrite(c.Target.Name, s.pointerOf(c.Target), s.awaitedAt(c)), e.GetWriteBeganAt())
	if c.adjusts() {
		last = max(last, e.GetAdjustmentBeganAt())
	}
	return s.superseded(c, last)
}

// noteChange has a file remember a change that is being made. A part has a record of its own.
func (s *Shard) noteChange(e *entry.Entry, c *Change) {
	switch began := s.dated(c.BeganAt, c.Age); {
	case c.adjusts():
		e.AdjustmentBeganAt = max(e.AdjustmentBeganAt, began)
	case c.Verb != Verb_VERB_PUT_PART:
		e.WriteBeganAt = max(e.WriteBeganAt, began)
	}
}

func (s *Shard) pointerOf(target *Target) *Pointer {
	if target.Pointer != nil {
		return target.Pointer
	}
	return s.names.get(target.Name).GetPointer()
}

// lastWrite returns when the latest request began that this shard knows to have written a name, or
// the file that it leads to, expired or not. It may overlook those that began before since.
func (s *Shard) lastWrite(name string, pointer *Pointer, since int64) int64 {
	last := s.tombstone(name, since)
	if pointer != nil && entry.ShardOf(pointer.File) == s.Shard {
		if e := s.entries.get(pointer.File); e != nil && e.Link(pointer.Generation) != nil {
			last = max(last, e.WriteBeganAt)
		}
	}
	return last
}

// Tombstones are filed by the periods of receipts, and dropped with them.
func tombstoneKey(period uint32, name string) []byte {
	return append(tombstoneSpace.key(uint64(period)), name...)
}

// tombstone is lastWrite for the requests whose file has lost the name.
func (c *core) tombstone(name string, since int64) int64 {
	if c.summary.LatestTombstone <= since {
		return 0
	}
	oldest := max(receiptPeriod(since), oldestReceiptPeriod(c.summary.Now))
	for period := receiptPeriod(c.summary.LatestTombstone) + 1; period > oldest; period-- {
		if at := c.loadOffset(tombstoneKey(period-1, name)); at != 0 {
			return at
		}
	}
	return 0
}

// addTombstone keeps the time of the last write to a name whose file is going.
func (c *core) addTombstone(name string, beganAt int64) {
	beganAt = c.dated(beganAt, 0)
	period := receiptPeriod(beganAt)
	if beganAt <= 0 || period < oldestReceiptPeriod(c.summary.Now) || entry.IsUpload(name) || c.tombstone(name, beganAt) > beganAt {
		return
	}
	c.saveOffset(tombstoneKey(period, name), beganAt)
	c.summary.LatestTombstone = max(c.summary.LatestTombstone, beganAt)
}

func (c *core) dropTombstones(from, to uint32) {
	if c.summary.LatestTombstone != 0 && receiptPeriod(c.summary.LatestTombstone) >= from {
		c.w.DeleteRange(tombstoneSpace.key(uint64(from)), tombstoneSpace.key(uint64(to)))
	}
}

// recall returns the receipt of a key, or else the name's binding, which leads to the other shards that may have it.
func (s *Shard) recall(c *Recall) *Result {
	if len(c.GetKey()) != KeyBytes {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	if receipt := s.receipts.find(c.Key); receipt != nil {
		return &Result{Receipt: receipt}
	}
	if refused := s.late(c.Deadline, 0); refused != nil {
		return refused
	}
	return &Result{Binding: s.names.get(c.Name).CloneVT()}
}

// switchRepack carries out an operator's pause or resumption, unless it is a repeat or is late.
func (s *Shard) switchRepack(c *SwitchRepack) *Result {
	if len(c.GetKey()) != KeyBytes {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	if replayed := s.receipts.replay(c.Key, 0); replayed != nil {
		return replayed
	}
	if refused := s.late(c.Deadline, c.HeardAt); refused != nil {
		return refused
	}
	if refused := s.superseded(c, s.summary.RepackSwitchBeganAt); refused != nil {
		return refused
	}
	s.summary.RepackPaused, s.summary.RepackSwitchBeganAt = c.Paused, max(s.summary.RepackSwitchBeganAt, s.dated(c.BeganAt, 0))
	return s.receipts.issue(&Change{Key: c.Key}, nil)
}

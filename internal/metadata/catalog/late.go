package catalog

import (
	"cmp"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A gateway can stand still at any moment, also just after a check of its own. So the shard decides
// whether a request is still wanted, by three times that come with it, all on the shard's clock:
//
//	deadline    From then on, a receipt that should stop the request may be gone. It is TOO_LATE.
//	began_at    When it began to arrive, at the latest. The file that it writes remembers that, and so
//	            does a tombstone for the name that it frees.
//	awaited_at  When its sender was last known to want it. If a request that began later has
//	            written the name, it is SUPERSEDED. A sender that is still there only needs a newer time.
//
// A gateway knows the shard's clock only to within a round trip. So these times can show that a write came
// first, or leave that open, and a request passes no write unless it is shown:
//
//   - Two requests that one process has taken are compared by that one's own clock, which is exact.
//   - Another's write came first if it began by a time that the gateway had actually heard (heard_at).
//   - If it began between that and awaited_at, the refusal says how long ago. A gateway that can tell
//     by this that its request is the later one sends it again, to pass that write and no later one.
//   - If the sender is still there after a refusal, the next try passes all that had begun by that refusal (see barriers.go).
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
// Its gateway has counted on at full speed from a time that it had heard, also while the log's time crawled.
func (c *core) late(deadline, countedFrom int64) *Result {
	if deadline == 0 || c.summary.Now+c.summary.lostSince(countedFrom) <= deadline {
		return nil
	}
	return &Result{Outcome: Outcome_OUTCOME_TOO_LATE, Time: c.summary.Now}
}

func countedFrom(command awaited) int64 {
	return cmp.Or(command.GetTiming().GetCountedFrom(), command.GetHeardAt())
}

// superseded returns the refusal of a command whose sender is not known to have been there since some writes began, or nil.
func (c *core) superseded(command awaited, writes *entry.Arrivals) *Result {
	forgotten := c.summary.Now - int64(receiptsKeptAtLeast) // Older tombstones may be gone.
	timing, other, overtaken := command.GetTiming(), writes.GetLatest(), false
	if timing.GetProcess() != 0 && timing.Process == writes.GetProcess() {
		other, overtaken = writes.Others, writes.Moment > timing.Awaited && writes.Latest > concernedSince(command)
	}
	var rival *Rival
	switch {
	case command.GetAwaitedAt() == 0:
		return nil
	case command.GetAwaitedAt() < forgotten, overtaken:
	case other <= max(awaitedAt(command), forgotten):
		return nil
	case other <= command.GetAwaitedAt(), c.misdated(command):
		rival = &Rival{Age: c.summary.since(other), Mark: other}
	}
	return &Result{Outcome: Outcome_OUTCOME_SUPERSEDED, Time: c.summary.Now, Rival: rival}
}

// concernedSince is the time up to which no write can supersede a command, not even one that another shard has dated.
// The moments of older writes mean nothing if the gateway has since gone back to a snapshot of its memory.
func concernedSince(command awaited) int64 { return awaitedAt(command) - setBackAfter }

// arrival is the record of one request.
func (c *core) arrival(beganAt, age int64, timing *Timing) *entry.Arrivals {
	return c.fillArrival(&entry.Arrivals{}, beganAt, age, timing) // This much is inlined, so the record can stay on the stack.
}

func (c *core) fillArrival(a *entry.Arrivals, beganAt, age int64, timing *Timing) *entry.Arrivals {
	a.Latest, a.Process, a.Moment = c.dated(beganAt, age), timing.GetProcess(), timing.GetBegan()
	return a
}

// adopted is a record that may have been dated by another shard.
func (c *core) adopted(a *entry.Arrivals) *entry.Arrivals {
	return &entry.Arrivals{Latest: c.dated(a.GetLatest(), 0), Process: a.GetProcess(), Moment: a.GetMoment(), Others: min(a.GetOthers(), c.summary.Now)}
}

// dated keeps a gateway's estimate of when a request began from lying in the future. It may also be too early, if the
// gateway's clock has stood still or the shard's has jumped, so it counts only as far as the request's age bears it out. While
// the log's time crawls, only the request's age is of use. Without one, it counts as new.
func (c *core) dated(beganAt, age int64) int64 {
	if beganAt > 0 && c.summary.crawls() {
		return max(c.summary.Now-max(age, 0)/Slowdown, c.summary.SetBack.GetFrom())
	}
	if beganAt > 0 && age > 0 {
		beganAt = max(beganAt, c.summary.Now-age)
	}
	return min(beganAt, c.summary.Now)
}

// keepsAdjustments is true of the changes that leave the expiry, the tier and the attributes alone, and so are not dropped for a later change of those.
func (c *Change) keepsAdjustments() bool {
	return c.Verb == Verb_VERB_OVERWRITE || c.Verb == Verb_VERB_TRUNCATE || c.Verb == Verb_VERB_LINK
}

// changesOf returns all the requests that have changed a file. What the rules or a repack do to it is no request.
func changesOf(e *entry.Entry) *entry.Arrivals {
	return e.GetWrites().With(e.GetAdjustments()).With(e.GetExpiryChanges()).With(e.GetTierChanges()).
		With(e.GetReplacedExpiryChanges()).With(e.GetConditionalTierChanges())
}

// A put whose sender has left is not lost for a later change of the expiry or the tier. It yields: its content is stored, and
// the later setting stays, as if they had been carried out in order. It cannot yield to new attributes, which describe the old content,
// nor to a change that had conditions, which the old content has met. Its gateway lets it yield only if it has no key and no conditions.

// yieldsTo reports whether some requests came after a put, even if that came as late as it may have.
// A put must not take over an expiry that was set before it was sent.
func (c *core) yieldsTo(put *Change, requests *entry.Arrivals) bool {
	t := put.Timing
	refused := c.superseded(&Change{
		AwaitedAt: max(put.AwaitedAt, put.BeganAt, t.GetCameByAt()), HeardAt: put.HeardAt,
		Timing: &Timing{Process: t.GetProcess(), Awaited: max(t.GetAwaited(), t.GetBegan(), t.GetCameBy())},
	}, requests)
	return refused != nil && refused.Rival == nil
}

// yielded returns a change as it is to be made. A put that yields asks for the later settings in place of its own.
func (s *Shard) yielded(c *Change, e *entry.Entry) *Change {
	if c.Verb != Verb_VERB_PUT || e == nil || !c.Timing.GetYields() {
		return c
	}
	c = c.CloneVT()
	if s.yieldsTo(c, e.ExpiryChanges) {
		c.Expiry = cmp.Or(e.Expiry, &entry.Expiry{At: entry.Never})
		c.OwnExpiry = e.ExpirySource == entry.ExpirySource_EXPIRY_SOURCE_REQUEST
	}
	if s.yieldsTo(c, e.TierChanges) {
		c.Tier = e.Tier
	}
	return c
}

// keepsLifetime reports whether a put gives a file the kind of expiry that it has, and no shorter one. That undoes nothing of an expiry that is gone already.
func (s *Shard) keepsLifetime(put *Change, e *entry.Entry) bool {
	now, given := s.summary.Now, s.rules.expiryOf(put, put.Target.Name)
	if e.Expiry.Deadline(now, now) == entry.Never {
		return given.Deadline(now, now) == entry.Never
	}
	return s.summary.Allows(protocol.Safeguards) && given != nil && given.Slides() == e.Expiry.Slides() && given.Deadline(now, now) >= e.Expiry.Deadline(now, now)
}

// putSuperseded is superseded for a put that replaces a file's content.
func (s *Shard) putSuperseded(c *Change, e *entry.Entry) *Result {
	settings := []*entry.Arrivals{e.ExpiryChanges}
	rivals, mayYield := s.tombstone(c.Target.Name, concernedSince(c)).With(e.Writes).With(e.Adjustments), false
	if c.Attributes != nil { // No other put sets the tier.
		settings, rivals = append(settings, e.TierChanges), rivals.With(e.ConditionalTierChanges)
	}
	if !s.keepsLifetime(c, e) {
		rivals = rivals.With(e.ReplacedExpiryChanges)
	}
	for _, requests := range settings {
		later := s.yieldsTo(c, requests)
		if !later || !c.Timing.GetYields() {
			rivals, mayYield = rivals.With(requests), mayYield || later
		}
	}
	refused := s.superseded(c, rivals)
	if refused != nil {
		refused.MayYield = mayYield
	}
	return refused
}

// changeSuperseded is superseded for a change to a file, which is nil if the name is free.
func (s *Shard) changeSuperseded(c *Change, e *entry.Entry) *Result {
	switch {
	case c.AwaitedAt == 0, c.Verb == Verb_VERB_APPEND: // An append undoes nothing.
		return nil
	case c.Verb == Verb_VERB_PUT_PART && e == nil:
		return nil
	case c.Verb == Verb_VERB_PUT_PART:
		return s.superseded(c, load[Part](s.r, partKey(e, c.Offset)).GetWrites())
	case c.Verb == Verb_VERB_PUT && e != nil:
		return s.putSuperseded(c, e)
	case c.keepsAdjustments() && e != nil:
		rivals := s.tombstone(c.Target.Name, concernedSince(c)).With(e.Writes)
		if c.Verb != Verb_VERB_LINK && e.Attributes.DescribeContent() && s.summary.Allows(protocol.Safeguards) {
			rivals = rivals.With(e.Adjustments) // One of them may have set what new content erases.
		}
		return s.superseded(c, rivals)
	}
	return s.superseded(c, s.writesOf(c.Target.Name, s.pointerOf(c.Target), concernedSince(c)).With(changesOf(e)))
}

// noteChange has a file remember a change that is being made. Parts are judged by records of their own, but count against a late end of their upload.
func (s *Shard) noteChange(e *entry.Entry, c *Change) {
	switch arrival := s.arrival(c.BeganAt, c.Age, c.Timing); {
	case c.Verb == Verb_VERB_SET_EXPIRY && c.Conditions.Any():
		e.Adjustments, e.ExpiryChanges = arrival.With(e.Adjustments).With(e.ExpiryChanges), nil
	case c.Verb == Verb_VERB_SET_TIER && c.Conditions.Any():
		e.ConditionalTierChanges, e.TierChanges = arrival.With(e.ConditionalTierChanges).With(e.TierChanges), nil
	case c.Verb == Verb_VERB_SET_EXPIRY:
		e.ExpiryChanges = arrival.With(e.ExpiryChanges)
	case c.Verb == Verb_VERB_SET_TIER:
		e.TierChanges = arrival.With(e.TierChanges)
	case c.Verb == Verb_VERB_SET_ATTRIBUTES, c.Verb == Verb_VERB_SET_TAGS:
		e.Adjustments = arrival.With(e.Adjustments)
	case c.Verb == Verb_VERB_PUT && (!c.Timing.GetYields() || !s.yieldsTo(c, e.ExpiryChanges)):
		// The expiry is now this put's, so no other may yield to it.
		e.Writes, e.ReplacedExpiryChanges, e.ExpiryChanges = arrival.With(e.Writes), e.ReplacedExpiryChanges.With(e.ExpiryChanges), nil
	case c.Verb != Verb_VERB_PUT_PART || s.summary.Allows(protocol.Safeguards):
		e.Writes = arrival.AddTo(e.Writes)
	}
}

func (s *Shard) pointerOf(target *Target) *Pointer {
	if target.Pointer != nil {
		return target.Pointer
	}
	return s.names.get(target.Name).GetPointer()
}

// writesOf returns the requests that this shard knows to have written a name, or the
// file that it leads to, expired or not. It may overlook those that began before since.
func (s *Shard) writesOf(name string, pointer *Pointer, since int64) *entry.Arrivals {
	writes := s.tombstone(name, since)
	if pointer != nil && entry.ShardOf(pointer.File) == s.Shard {
		if e := s.entries.get(pointer.File); e != nil && e.Link(pointer.Generation) != nil {
			writes = writes.With(changesOf(e))
		}
	}
	return writes
}

// Tombstones are filed by the periods of receipts, and dropped with them.
func tombstoneKey(period uint32, name string) []byte {
	return append(tombstoneSpace.key(uint64(period)), name...)
}

// tombstone is writesOf for the requests whose file has lost the name.
func (c *core) tombstone(name string, since int64) (writes *entry.Arrivals) {
	if since = max(since, 0); c.summary.LatestTombstone <= since {
		return nil
	}
	oldest := max(receiptPeriod(since), oldestReceiptPeriod(c.summary.Now))
	for period := receiptPeriod(c.summary.LatestTombstone) + 1; period > oldest; period-- {
		writes = writes.With(load[entry.Arrivals](c.r, tombstoneKey(period-1, name)))
	}
	return writes
}

// addTombstone keeps the writes to a name whose file is going.
func (c *core) addTombstone(name string, writes *entry.Arrivals) {
	writes = c.adopted(writes)
	period := receiptPeriod(writes.Latest)
	if writes.Latest <= 0 || period < oldestReceiptPeriod(c.summary.Now) || entry.IsUpload(name) {
		return
	}
	key := tombstoneKey(period, name)
	save(c.w, key, writes.With(load[entry.Arrivals](c.r, key)))
	c.summary.LatestTombstone = max(c.summary.LatestTombstone, writes.Latest)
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
	if receipt := s.receipts.findAnswer(c.Key, c.RefusalKey); receipt != nil {
		return &Result{Receipt: receipt}
	}
	if refused := s.late(c.Deadline, 0); refused != nil {
		return refused
	}
	if c.Attempt.GetRefused() {
		s.receipts.noteRefused(c.Key, c.Attempt)
	} else if c.Attempt != nil {
		if refused := s.receipts.repeatRefused(c.Key, c.Attempt); refused != nil {
			return refused
		}
	}
	return &Result{Binding: s.names.get(c.Name).CloneVT()}
}

// switchRepack carries out an operator's pause or resumption, unless it is a repeat or is late.
func (s *Shard) switchRepack(c *SwitchRepack) *Result {
	if len(c.GetKey()) != KeyBytes {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	s.endBarrier(c.Timing)
	if replayed := s.receipts.replay(c.Key, 0); replayed != nil {
		return replayed
	}
	if refused := s.late(c.Deadline, countedFrom(c)); refused != nil {
		return refused
	}
	if s.mustWait(c, repackSwitch, 0) {
		return ended(Outcome_OUTCOME_ABORTED)
	}
	if refused := s.superseded(c, s.summary.RepackSwitches); refused != nil {
		s.setBarrier(c.Timing, repackSwitch, 0)
		return refused
	}
	s.summary.RepackPaused, s.summary.RepackSwitches = c.Paused, s.arrival(c.BeganAt, c.Age, c.Timing).With(s.summary.RepackSwitches)
	return s.receipts.issue(&Change{Key: c.Key}, nil)
}

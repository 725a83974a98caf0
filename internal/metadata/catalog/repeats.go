package catalog

import (
	"encoding/binary"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A refusal tells a client that nothing has changed. An earlier attempt with the same key may still lie in a paused gateway,
// and must not land once the cause has gone. So a shard remembers each refused attempt, and counts it as a later
// write that supersedes the earlier attempts (late.go). The key stays usable, as an attempt that begins afterwards passes.

// mayPassLater is true of the refusals that always end an attempt, and that another might not get. A failed condition binds instead (refusals.go).
func (o Outcome) mayPassLater() bool {
	switch o {
	case Outcome_OUTCOME_NOT_FOUND, Outcome_OUTCOME_EXISTS, Outcome_OUTCOME_EXPIRY_IN_PAST, Outcome_OUTCOME_TOO_LARGE, Outcome_OUTCOME_TOO_MANY_LINKS,
		Outcome_OUTCOME_NO_SUCH_PART, Outcome_OUTCOME_ENCODED_FILE, Outcome_OUTCOME_QUOTA_EXCEEDED, Outcome_OUTCOME_UNREAD, Outcome_OUTCOME_RETAINED,
		Outcome_OUTCOME_OTHER_BUCKET, Outcome_OUTCOME_IN_TRAIL:
		return true
	default:
		return false
	}
}

// attempt is a Change, a Decide or an Attempt.
type attempt interface {
	awaited
	GetBeganAt() int64
	GetAge() int64
}

// periodKey files a key's refusals by period, because a look for a receipt ends at the first period that has one.
// The result is valid until the next call of this or of attemptKey.
func (l *receiptLog) periodKey(key []byte, period uint32) []byte {
	return binary.LittleEndian.AppendUint64(append(l.attemptKeyBuffer[:0], key[:8]...), ^binary.LittleEndian.Uint64(key[8:])^uint64(period))
}

func (l *receiptLog) refusedIn(key []byte, period uint32) *entry.Arrivals {
	return l.findIn(&l.refusals, l.periodKey(key, period)).GetRefused()
}

// noteRefused remembers an attempt that is being refused.
func (l *receiptLog) noteRefused(key []byte, a attempt) {
	if a.GetBeganAt() == 0 || !l.summary.Allows(protocol.RefusedRepeats) {
		return
	}
	period := l.openPage().period
	// No attempt that follows the answer can have begun by now, or by the time that this command left its gateway. So all others are
	// stopped, in whatever order they seem to have come. So is this one, should its gateway send it again.
	t := a.GetTiming()
	refused := &entry.Arrivals{Latest: l.summary.Now, Others: l.summary.Now, Process: t.GetProcess(), Moment: t.GetBegan() + a.GetAge()}
	refused = refused.With(l.refusedIn(key, period))
	l.save(l.periodKey(key, period), &Receipt{Refusal: int32(Outcome_OUTCOME_SUPERSEDED), Refused: refused})
	l.summary.LatestRefusal = max(l.summary.LatestRefusal, l.latestTime())
}

// refusedSince returns the refused attempts with a key. It may overlook those that began before a time, and so looks nothing up as a rule.
func (l *receiptLog) refusedSince(key []byte, since int64) (refused *entry.Arrivals) {
	if since = max(since, 0); l.summary.LatestRefusal <= since {
		return nil
	}
	oldest := max(receiptPeriod(since), oldestReceiptPeriod(l.summary.Now))
	for period := receiptPeriod(l.summary.LatestRefusal) + 1; period > oldest; period-- {
		refused = refused.With(l.refusedIn(key, period-1))
	}
	return refused
}

// repeatRefused returns the refusal of an attempt that may have begun before a refused one, or nil.
func (l *receiptLog) repeatRefused(key []byte, a awaited) *Result {
	refused := l.refusedSince(key, concernedSince(a))
	if refused == nil {
		return nil
	}
	result := l.superseded(a, refused)
	if result != nil {
		result.RepeatRefused = true
	}
	return result
}

// answerReplay leaves it to a Recall to compare the times of a refusal.
func (l *receiptLog) answerReplay(c *Replay) *Result {
	if replayed := l.findAnswer(c.GetKey(), c.GetRefusalKey()).Answer(c.GetFingerprint()); replayed != nil {
		return replayed
	}
	return &Result{Outcome: Outcome_OUTCOME_NOT_FOUND, RepeatRefused: len(c.GetKey()) == KeyBytes && l.refusedSince(c.Key, 0) != nil}
}

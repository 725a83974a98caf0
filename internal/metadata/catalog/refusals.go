package catalog

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
)

// A refusal does not use up an idempotency key, so it is kept apart from the successes, in one of two ways.
//
// The failure of a client's conditions binds every attempt that has the same key, name and conditions. Another may
// still lie in a paused gateway, and must not land once the conditions come true: the client was told that nothing changed.
//
// Any other refusal of an append in a batch is kept for that attempt only, in case its log entry is repeated.
// For what other refusals mean to earlier attempts, see repeats.go.

// RefusalKey is what the failure of a change's conditions is kept under, or nil if the change has no terms.
// The name counts because a request may follow its file to another name under one key.
func RefusalKey(key []byte, name string, terms uint64) []byte {
	if terms == 0 {
		return nil
	}
	mixed := binary.LittleEndian.Uint64(key) ^ terms ^ xxhash.Sum64String(name)
	return append(binary.LittleEndian.AppendUint64(make([]byte, 0, KeyBytes), mixed), key[8:]...)
}

func (c *Change) refusalKey() []byte { return RefusalKey(c.Key, c.Target.Name, c.Terms) }

// findAnswer returns the receipt that decides a request: that of its success, or else of its conditions' failure.
func (l *receiptLog) findAnswer(key, refusalKey []byte) *Receipt {
	if receipt := l.find(key); receipt != nil || len(refusalKey) != KeyBytes {
		return receipt
	}
	return l.findIn(&l.refusals, refusalKey)
}

// bind refuses a request for its conditions, which were held against a file or a free name. The key may be nil.
func (l *receiptLog) bind(refusalKey []byte, found *Info) *Result {
	if len(refusalKey) == KeyBytes {
		l.save(refusalKey, &Receipt{Refusal: int32(Outcome_OUTCOME_CONDITION_FAILED), Binds: true, Info: found})
	}
	return &Result{Outcome: Outcome_OUTCOME_CONDITION_FAILED, Info: found}
}

// batchAttempt is one attempt at the appends of one batch to one name.
type batchAttempt struct {
	name   string
	number uint32
}

func (c *Change) batchAttempt() batchAttempt { return batchAttempt{c.Target.Name, uint32(c.Attempt)} }

// change carries out a user's request, and notes if an append of a batch must be sent again.
func (s *Shard) change(c *Change) *Result {
	result := s.judge(c)
	if result.Outcome.mayPassLater() {
		s.receipts.noteRefused(c.Key, c)
	}
	if result.Outcome != Outcome_OUTCOME_DONE && c.GetAttempt() != 0 && !result.Outcome.isVerdict() && s.deferred[c.batchAttempt()] == nil {
		if s.deferred == nil {
			s.deferred = map[batchAttempt]*Result{}
		}
		s.deferred[c.batchAttempt()] = result
	}
	return result
}

// isVerdict is true of the refusals after which nobody sends the same append again.
func (o Outcome) isVerdict() bool {
	switch o {
	case Outcome_OUTCOME_CONDITION_FAILED, Outcome_OUTCOME_NOT_FOUND, Outcome_OUTCOME_KEY_REUSED, Outcome_OUTCOME_IN_TRAIL, Outcome_OUTCOME_EXPIRY_IN_PAST,
		Outcome_OUTCOME_TOO_LARGE, Outcome_OUTCOME_ENCODED_FILE, Outcome_OUTCOME_OTHER_BUCKET, Outcome_OUTCOME_MALFORMED, Outcome_OUTCOME_RETAINED:
		return true
	default:
		return false
	}
}

// refuseConditions answers a change whose conditions do not hold. Those of an append in a batch may count
// on an append before it. If that one is to come again, this one gets the same answer, and nothing binds it.
func (s *Shard) refuseConditions(c *Change, e *entry.Entry, link *entry.Link) *Result {
	if c.Terms == 0 {
		s.receipts.issueRefusal(c, Outcome_OUTCOME_CONDITION_FAILED)
	} else if earlier := s.deferred[c.batchAttempt()]; earlier != nil && c.Attempt != 0 {
		s.receipts.issueRefusal(c, earlier.Outcome)
		return earlier.CloneVT()
	}
	return s.receipts.bind(c.refusalKey(), s.describeFor(c, e, link))
}

// attemptKey is the key of one attempt at a change. The next attempt is judged anew.
// The result is valid until the next call.
func (l *receiptLog) attemptKey(c *Change) []byte {
	return append(binary.LittleEndian.AppendUint64(l.attemptKeyBuffer[:0], binary.LittleEndian.Uint64(c.Key)^c.Attempt), c.Key[8:]...)
}

func (l *receiptLog) replayRefusal(c *Change) *Result {
	if c.Attempt == 0 {
		return nil
	}
	return l.findIn(&l.refusals, l.attemptKey(c)).Answer(c.Fingerprint)
}

func (l *receiptLog) issueRefusal(c *Change, refusal Outcome) *Result {
	if c.Attempt != 0 {
		l.save(l.attemptKey(c), &Receipt{Fingerprint: c.Fingerprint, Refusal: int32(refusal)})
	}
	return ended(refusal)
}

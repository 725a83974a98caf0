package catalog

import (
	"encoding/binary"
	"time"
)

// Receipts are filed by period, so that old ones go with one range deletion,
// and so that their random keys churn only the newest part of the store.
const (
	// KeyBytes is the length of a hashed idempotency key.
	KeyBytes = 16
	// IdempotencyWindow is how long a repeated request is promised its first answer.
	IdempotencyWindow = 10 * time.Minute

	receiptPeriodLength = 3 * time.Minute
	pastReceiptPeriods  = 4
	receiptsKeptAtLeast = pastReceiptPeriods * receiptPeriodLength
	receiptsKeptAtMost  = receiptsKeptAtLeast + receiptPeriodLength

	_ = uint64(receiptsKeptAtLeast - IdempotencyWindow - time.Minute) // Asserts a minute of slack.
)

func receiptPeriod(now int64) uint32 { return uint32(now / int64(receiptPeriodLength)) }

func oldestReceiptPeriod(now int64) uint32 {
	return max(receiptPeriod(now), pastReceiptPeriods) - pastReceiptPeriods
}

func receiptKey(period uint32, key []byte) []byte {
	full := append(make([]byte, 0, 5+KeyBytes), byte(receiptSpace))
	return append(binary.BigEndian.AppendUint32(full, period), key...)
}

// findReceipt returns the answer that a key got before, or nil. It looks only in
// the periods that mayHold allows.
func (s *state) findReceipt(key []byte, fingerprint uint64, mayHold func(period uint32, key []byte) bool) *Result {
	for period := oldestReceiptPeriod(s.summary.Now); period <= receiptPeriod(s.summary.Now); period++ {
		if !mayHold(period, key) {
			continue
		}
		if receipt := load[Receipt](s.r, receiptKey(period, key)); receipt != nil {
			if receipt.Fingerprint != fingerprint {
				return ended(Outcome_OUTCOME_KEY_REUSED)
			}
			return &Result{Outcome: Outcome(receipt.Refusal), Info: receipt.Info}
		}
	}
	return nil
}

func (s *Shard) replay(key []byte, fingerprint uint64) *Result {
	return s.findReceipt(key, fingerprint, s.receipts.mayHold)
}

func (s *Shard) issueReceipt(key []byte, fingerprint uint64, info *Info) *Result {
	s.saveReceipt(key, &Receipt{Fingerprint: fingerprint, Info: info})
	return &Result{Info: info}
}

func (s *Shard) saveReceipt(key []byte, receipt *Receipt) {
	period := receiptPeriod(s.summary.Now)
	save(s.w, receiptKey(period, key), receipt)
	s.receipts.add(period, key)
}

// attemptKey is the key of one attempt at a change. The next attempt is judged anew.
func (c *Change) attemptKey() []byte {
	return append(binary.LittleEndian.AppendUint64(nil, binary.LittleEndian.Uint64(c.Key)^c.Attempt), c.Key[8:]...)
}

func (s *Shard) replayRefusal(c *Change) *Result {
	if c.Attempt == 0 {
		return nil
	}
	return s.replay(c.attemptKey(), c.Fingerprint)
}

func (s *Shard) issueRefusal(c *Change, refusal Outcome) *Result {
	if c.Attempt != 0 {
		s.saveReceipt(c.attemptKey(), &Receipt{Fingerprint: c.Fingerprint, Refusal: int32(refusal)})
	}
	return ended(refusal)
}

func (s *state) hasOldReceipts() bool {
	return s.summary.FirstReceiptPeriod < oldestReceiptPeriod(s.summary.Now)
}

func (s *Shard) dropOldReceipts() {
	if s.hasOldReceipts() {
		oldest := oldestReceiptPeriod(s.summary.Now)
		s.w.DeleteRange(receiptKey(s.summary.FirstReceiptPeriod, nil), receiptKey(oldest, nil))
		s.summary.FirstReceiptPeriod = oldest
	}
}

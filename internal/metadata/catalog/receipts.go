package catalog

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Receipts are stored in the order of the log, a page for each log entry, and found
// through an index in memory. Filed under their random keys, they would be the
// dearest part of an append. Old ones go a period at a time, with one range deletion.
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

// receiptPage names the receipts that one log entry gave out. Each is stored as its
// key, the length of its record, and the record.
type receiptPage struct {
	period uint32
	index  uint64
}

func (p receiptPage) key() []byte { return receiptSpace.key(uint64(p.period), p.index) }

// A page of over wholePageBytes is stored in sections. Otherwise the repeat of a long log
// entry would search all of that entry's receipts for each of its commands.
const (
	wholePageBytes = 64 << 10
	sectionBits    = 5
)

// section mixes the log index in, so that nobody can choose keys that fall into one section.
func (p receiptPage) section(key []byte) byte {
	const odd = 0x9e3779b97f4a7c15
	return byte((xxhash.Sum64(key) ^ p.index*odd) * odd >> (64 - sectionBits))
}

func (s *Shard) openReceiptPage() receiptPage {
	return receiptPage{receiptPeriod(s.summary.Now), s.index}
}

// receiptsIn yields each key of a page, with its encoded record.
func receiptsIn(page []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, record []byte) bool) {
		for rest := page; len(rest) > 0; {
			length, width := binary.Uvarint(rest[KeyBytes:])
			from := KeyBytes + width
			if !yield(rest[:KeyBytes], rest[from:][:length]) {
				return
			}
			rest = rest[from:][length:]
		}
	}
}

func (s *Shard) indexReceipts() {
	s.r.Scan(receiptSpace.key(uint64(oldestReceiptPeriod(s.summary.Now))), receiptSpace.end(), func(key, value []byte) bool {
		page := receiptPage{uint32(number(key, 0)), number(key, 1)}
		for key := range receiptsIn(value) {
			s.receipts.add(key, page)
		}
		return true
	})
}

// prefetchReceipts brings into the CPU's cache the parts of the index that a log entry will probe.
func (s *Shard) prefetchReceipts(batch *Batch) {
	for _, command := range batch.Commands {
		if c := command.GetChange(); len(c.GetKey()) == KeyBytes {
			if s.receipts.prefetch(c.Key); c.Attempt != 0 {
				s.receipts.prefetch(s.attemptKey(c))
			}
		}
	}
}

func (s *Shard) findReceipt(key []byte) *Receipt {
	for page := range s.receipts.pages(key) {
		if receipt := s.searchPage(page, key); receipt != nil {
			return receipt
		}
	}
	return nil
}

func (s *Shard) searchPage(page receiptPage, key []byte) (receipt *Receipt) {
	search := func(page []byte) {
		for other, record := range receiptsIn(page) {
			if bytes.Equal(other, key) {
				receipt = decode[Receipt](key, record)
			}
		}
	}
	switch {
	case page == s.openReceiptPage():
		search(s.newReceipts[page.section(key)])
	case page.period >= oldestReceiptPeriod(s.summary.Now) && !s.r.Get(page.key(), search):
		s.r.Get(append(page.key(), page.section(key)), search)
	}
	return receipt
}

// replay returns the answer that a key got before, or nil.
func (s *Shard) replay(key []byte, fingerprint uint64) *Result {
	switch receipt := s.findReceipt(key); {
	case receipt == nil:
		return nil
	case receipt.Fingerprint != fingerprint && !slices.Contains(receipt.OtherFingerprints, fingerprint):
		return ended(Outcome_OUTCOME_KEY_REUSED)
	default:
		return &Result{Outcome: Outcome(receipt.Refusal), Info: receipt.Info}
	}
}

// keyed is a Change, or the Transaction that one began.
type keyed interface {
	GetKey() []byte
	GetFingerprint() uint64
	GetOtherFingerprints() []uint64
}

func (s *Shard) issueReceipt(request keyed, info *Info) *Result {
	s.saveReceipt(request.GetKey(), &Receipt{Fingerprint: request.GetFingerprint(), OtherFingerprints: request.GetOtherFingerprints(), Info: info})
	return &Result{Info: info}
}

func (s *Shard) remember(c *Remember) *Result {
	if len(c.GetKey()) != KeyBytes {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	if replayed := s.replay(c.Key, c.Fingerprint); replayed != nil {
		return replayed
	}
	return s.issueReceipt(&Change{Key: c.Key, Fingerprint: c.Fingerprint}, &Info{Tag: c.Note})
}

func (s *Shard) saveReceipt(key []byte, receipt *Receipt) {
	page := s.openReceiptPage()
	section := &s.newReceipts[page.section(key)]
	var room []byte
	*section, room = appendSized(append(*section, key...), receipt.SizeVT())
	mustEncode(receipt.MarshalToSizedBufferVT(room))
	s.receipts.add(key, page)
}

func (s *Shard) closeReceiptPage() {
	s.wholePage = s.wholePage[:0]
	for _, section := range s.newReceipts {
		s.wholePage = append(s.wholePage, section...)
	}
	for i, section := range s.newReceipts {
		if len(s.wholePage) > wholePageBytes {
			s.w.Set(append(s.openReceiptPage().key(), byte(i)), section)
		}
		s.newReceipts[i] = section[:0]
	}
	if 0 < len(s.wholePage) && len(s.wholePage) <= wholePageBytes {
		s.w.Set(s.openReceiptPage().key(), s.wholePage)
	}
}

// attemptKey is the key of one attempt at a change. The next attempt is judged anew.
// The result is valid until the next call.
func (s *Shard) attemptKey(c *Change) []byte {
	return append(binary.LittleEndian.AppendUint64(s.attemptKeyBuffer[:0], binary.LittleEndian.Uint64(c.Key)^c.Attempt), c.Key[8:]...)
}

func (s *Shard) replayRefusal(c *Change) *Result {
	if c.Attempt == 0 {
		return nil
	}
	return s.replay(s.attemptKey(c), c.Fingerprint)
}

func (s *Shard) issueRefusal(c *Change, refusal Outcome) *Result {
	if c.Attempt != 0 {
		s.saveReceipt(s.attemptKey(c), &Receipt{Fingerprint: c.Fingerprint, Refusal: int32(refusal)})
	}
	return ended(refusal)
}

func (s *state) hasOldReceipts() bool {
	return s.summary.FirstReceiptPeriod < oldestReceiptPeriod(s.summary.Now)
}

func (s *Shard) dropOldReceipts() {
	if s.hasOldReceipts() {
		oldest := oldestReceiptPeriod(s.summary.Now)
		s.w.DeleteRange(receiptSpace.key(uint64(s.summary.FirstReceiptPeriod)), receiptSpace.key(uint64(oldest)))
		s.receipts.dropBefore(oldest)
		s.summary.FirstReceiptPeriod = oldest
	}
}

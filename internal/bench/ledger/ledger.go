package ledger

import (
	"sync"
	"sync/atomic"
)

// How far behind the end of a log a tail and a scan begin: between one and two
// strides, or at the start of a shorter log.
const (
	tailStrideBytes = 8 << 10
	scanStrideBytes = 4 << 20
)

// Ledger is the account of what was appended to one log. Its size does not grow
// with acknowledged appends, only with failed ones and with overwrites. It is safe for concurrent use.
type Ledger struct {
	seed uint64
	size Size
	// These are set by NewShipped.
	shipped      func(out []byte, sequence uint32) []byte
	sequenceAt   int
	shippedBytes atomic.Int64

	mu         sync.Mutex
	issued     uint32
	placements uint64 // the sum of the acknowledged placements' fingerprints
	failures   map[uint32]Failure
	furthest   placement
	end        int64
	tail, scan trail
	// overwrites has each one's rank among the acknowledged ones, or zero. Those are counted in overwritten.
	overwrites  map[uint32]int
	overwritten int
}

// Failure is what is known of an append that was not acknowledged.
type Failure int

const (
	// Refused means that the record must not be in the log.
	Refused Failure = iota + 1
	// Unknown means that the record may be in the log, once.
	Unknown
)

// placement says where a record begins.
type placement struct {
	sequence uint32
	offset   int64
}

func (p placement) fingerprint() uint64 { return mix(mix(uint64(p.sequence)+1) + uint64(p.offset)) }

// trail keeps a record boundary that follows the end of a log at a distance.
type trail struct{ behind, next int64 }

func (t *trail) advance(offset, stride int64) {
	if offset >= t.next+stride {
		t.behind, t.next = t.next, offset
	}
}

// New returns the ledger of an empty log. Logs need seeds of their own.
func New(seed uint64, size Size) *Ledger { return &Ledger{seed: seed, size: size} }

// Issue returns the sequence number of a new record. Acknowledge or Fail must follow.
func (l *Ledger) Issue() uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.issued++
	return l.issued - 1
}

// Acknowledge notes where the cluster says that it put a record.
func (l *Ledger) Acknowledge(sequence uint32, offset int64, length int) {
	placed := placement{sequence, offset}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.placements += placed.fingerprint()
	if end := offset + int64(length); end > l.end {
		l.furthest, l.end = placed, end
		l.tail.advance(offset, tailStrideBytes)
		l.scan.advance(offset, scanStrideBytes)
	}
}

// Fail notes that a record was not acknowledged.
func (l *Ledger) Fail(sequence uint32, failure Failure) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failures == nil {
		l.failures = map[uint32]Failure{}
	}
	l.failures[sequence] = failure
}

// Length returns how many records were issued, and where the furthest
// acknowledged one ends.
func (l *Ledger) Length() (records, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(l.issued), l.end
}

// Tail returns what a read of the log's last few records must show from now on.
func (l *Ledger) Tail() Expectation { return l.expect(&l.tail) }

// Scan is like Tail for the whole log, or the last megabytes of a long one.
func (l *Ledger) Scan() Expectation { return l.expect(&l.scan) }

func (l *Ledger) expect(start *trail) Expectation {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Expectation{From: start.behind, ledger: l, furthest: l.furthest, overwritten: l.overwritten}
}

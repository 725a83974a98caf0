package ledger

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"sync"
)

// The ways in which a log can differ from its ledger. Each wraps ErrWrong, which
// sets them apart from a read that merely broke off.
var (
	ErrWrong      = errors.New("wrong answer")
	ErrCorrupt    = fmt.Errorf("%w: corrupt record", ErrWrong)
	ErrLost       = fmt.Errorf("%w: lost record", ErrWrong)
	ErrDuplicated = fmt.Errorf("%w: duplicated record", ErrWrong)
	ErrPhantom    = fmt.Errorf("%w: a refused record was applied", ErrWrong)
	ErrMisplaced  = fmt.Errorf("%w: a record is not at its acknowledged offset", ErrWrong)
)

// Verify checks a whole log: it must consist of exactly the acknowledged
// records, each at its offset, and any of those whose fate is unknown. No append
// may be under way by the time that content ends.
func (l *Ledger) Verify(content io.Reader) error {
	return l.Follow(content, func(uint32, int64) {})
}

// Follow is Verify, and reports each sound record and its end as it arrives.
func (l *Ledger) Follow(content io.Reader, arrived func(sequence uint32, end int64)) error {
	offsets, err := l.parse(content, 0, math.MaxInt, arrived)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var placements uint64
	for sequence := range l.issued {
		offset, present := offsets[sequence]
		switch failure := l.failures[sequence]; {
		case failure == Refused && present:
			return fmt.Errorf("%w: number %d at offset %d", ErrPhantom, sequence, offset)
		case failure != 0:
		case !present:
			return fmt.Errorf("%w: number %d of %d", ErrLost, sequence, l.issued)
		default:
			placements += placement{sequence, offset}.fingerprint()
		}
	}
	if placements != l.placements && l.shipped == nil {
		return ErrMisplaced
	}
	return nil
}

// Expectation is what a read of a growing log, begun after the expectation was
// taken, must return. The log must have an acknowledged record.
type Expectation struct {
	From        int64 // where to begin the read
	ledger      *Ledger
	furthest    placement
	overwritten int
}

// Verify checks that content is whole, sound records, none of them twice, and
// is no older than the furthest acknowledged append.
func (e Expectation) Verify(content io.Reader) error {
	offsets, err := e.ledger.parse(content, e.From, e.overwritten, func(uint32, int64) {})
	if err != nil {
		return err
	}
	switch offset, present := offsets[e.furthest.sequence]; {
	case e.ledger.shipped != nil && e.From+int64(len(offsets))*int64(e.ledger.size) > e.furthest.offset: // Only the length is known.
	case !present:
		return fmt.Errorf("%w: number %d, acknowledged before the read", ErrLost, e.furthest.sequence)
	case offset != e.furthest.offset:
		return fmt.Errorf("%w: number %d at %d, not %d", ErrMisplaced, e.furthest.sequence, offset, e.furthest.offset)
	}
	return nil
}

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 2*longMax) }}

// parse compares each record in content with a regenerated one, and returns
// their offsets by sequence number.
func (l *Ledger) parse(content io.Reader, offset int64, overwritten int, arrived func(uint32, int64)) (map[uint32]int64, error) {
	usual := readers.Get().(*bufio.Reader)
	defer readers.Put(usual)
	usual.Reset(content)
	in := bufio.NewReaderSize(usual, int(l.size)) // It is the same, unless the records are longer.
	offsets := map[uint32]int64{}
	var want []byte
	for {
		got, err := in.Peek(l.sequenceAt + sequenceDigits)
		if len(got) == 0 && errors.Is(err, io.EOF) {
			return offsets, nil
		}
		number, _ := strconv.ParseUint(string(got[min(len(got), l.sequenceAt):]), 16, 32) // a garbled number fails the comparison
		sequence := uint32(number)
		if err == nil {
			want = l.Record(want[:0], sequence)
			got, err = in.Peek(len(want))
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		wrong := ErrCorrupt
		if err == nil {
			wrong = l.compare(got, want, sequence, overwritten)
		}
		if wrong != nil {
			return nil, fmt.Errorf("%w: at offset %d, beginning %.40q", wrong, offset, got)
		}
		if first, seen := offsets[sequence]; seen {
			return nil, fmt.Errorf("%w: number %d at offsets %d and %d", ErrDuplicated, sequence, first, offset)
		}
		offsets[sequence] = offset
		skipped, _ := in.Discard(len(want)) // they are in the buffer
		offset += int64(skipped)
		arrived(sequence, offset)
	}
}

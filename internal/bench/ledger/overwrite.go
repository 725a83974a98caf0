package ledger

import (
	"bytes"
	"fmt"
)

// ErrStale is a record that reads as it did before an overwrite, which was acknowledged before the read.
var ErrStale = fmt.Errorf("%w: an overwrite is missing", ErrWrong)

// Overwrite replaces one record by the same in capitals. No record is overwritten twice.
type Overwrite struct {
	Offset int64
	Data   []byte

	ledger   *Ledger
	sequence uint32
}

// IssueOverwrite chooses the furthest acknowledged record, and returns nil if that was chosen
// before or there is none. Until Acknowledge, the record may read either way.
func (l *Ledger) IssueOverwrite() *Overwrite {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, issued := l.overwrites[l.furthest.sequence]; issued || l.end == 0 {
		return nil
	}
	if l.overwrites == nil {
		l.overwrites = map[uint32]int{}
	}
	l.overwrites[l.furthest.sequence] = 0
	return &Overwrite{l.furthest.offset, bytes.ToUpper(l.Record(nil, l.furthest.sequence)), l, l.furthest.sequence}
}

// Acknowledge notes that all later reads must show the overwrite.
func (o *Overwrite) Acknowledge() {
	o.ledger.mu.Lock()
	defer o.ledger.mu.Unlock()
	o.ledger.overwritten++
	o.ledger.overwrites[o.sequence] = o.ledger.overwritten
}

// compare checks a record in a read that began when so many overwrites had been acknowledged.
func (l *Ledger) compare(got, original []byte, sequence uint32, overwritten int) error {
	l.mu.Lock()
	rank, issued := l.overwrites[sequence]
	l.mu.Unlock()
	switch {
	case issued && bytes.Equal(got, bytes.ToUpper(original)):
		return nil
	case !bytes.Equal(got, original):
		return ErrCorrupt
	case rank > 0 && rank <= overwritten:
		return ErrStale
	}
	return nil
}

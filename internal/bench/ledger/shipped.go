package ledger

import "bytes"

// NewShipped returns the ledger of a log that is written by ingest, whose answers tell no offsets. Each
// record is many lines, which record appends. All have one length, and their sequence number at one place.
func NewShipped(record func(out []byte, sequence uint32) []byte) *Ledger {
	sample := record(nil, 0xfedcba98)
	return &Ledger{size: Size(len(sample)), shipped: record, sequenceAt: bytes.Index(sample, []byte("fedcba98"))}
}

// AcknowledgeShipped notes that a record is somewhere in the log, which is so much longer for it.
func (l *Ledger) AcknowledgeShipped(sequence uint32) {
	l.Acknowledge(sequence, l.shippedBytes.Add(int64(l.size))-int64(l.size), int(l.size))
}

// Package kv is the ordered key-value store under the state machines: Pebble
// on a real node, and a tree in memory in tests.
//
// A store that cannot read or write its disk can no longer give true answers, so
// its methods panic instead of returning errors: the replica dies, and the
// others carry on.
package kv

// Reader reads keys. Slices that it hands to a callback are valid only during
// the call.
type Reader interface {
	// Get calls use with the key's value, and reports whether there is one.
	Get(key []byte, use func(value []byte)) bool
	// Scan visits the keys in [from, to) in order, until visit returns false.
	// Writes made during a scan are not seen by it.
	Scan(from, to []byte, visit func(key, value []byte) bool)
	// SkipScan is Scan that can jump: if visit returns a later key, the scan goes on
	// from there. That costs far less than a new scan.
	SkipScan(from, to []byte, visit func(key, value []byte) (skipTo []byte, more bool))
}

// Writer reads and writes keys, and sees its own writes. It copies what it keeps.
type Writer interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes the keys in [from, to). It is meant for rare, large deletions.
	DeleteRange(from, to []byte)
}

// Batch is a set of writes that take effect together.
type Batch interface {
	Writer
	// Commit makes the writes visible, though not yet durable, and ends the batch.
	Commit()
}

// Snapshot is a view that later commits do not change.
type Snapshot interface {
	Reader
	Close()
}

// Store has no log of its own. After a crash it holds some prefix of the
// committed batches, and at least those committed before the last Flush.
type Store interface {
	Reader
	NewBatch() Batch
	NewSnapshot() Snapshot
	// Flush blocks until every batch committed so far is durable.
	Flush()
	Close() error
}

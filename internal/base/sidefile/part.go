// Package sidefile keeps parts of a state machine in files beside its key-value store: those that
// are written in order or as a whole, and gain nothing from being sorted and compacted.
//
// The store names the files that belong to its state. A replica's batches wait in a kv.Buffer, and reach the store like this:
//
//  1. The buffer and each Part are frozen, at the same entry of the log.
//  2. The parts write their files, which are then synced.
//  3. The frozen batches and the new list of files go into the store, as one batch.
//  4. Once the store has been flushed, the files that it no longer names are removed.
//
// So whatever a crash leaves of the store, the files that it names are there, and the log has the rest.
package sidefile

import "fernhill.example/quarry/internal/base/kv"

// Part is a part of a machine that is saved in side files. The machine changes it only while a batch is open.
// Its methods are called under the buffer's mutex, so they must be quick and must not block.
type Part interface {
	// Commit is called with the commit of each batch, after the machine's Flush.
	Commit() Backlog
	// Over returns a snapshot of the machine's keys as views are to see it, as of the last Commit. Closing
	// the result closes the snapshot. A batch may be open.
	Over(kv.Snapshot) kv.Snapshot
	// Export returns what another replica needs beyond that, as of the last Commit, or nil. A batch may be open.
	Export() Export
	// Freeze is called while no batch is open, and only after the last Save has returned.
	Freeze() Save
}

// Save writes what a part held at its Freeze, while the machine goes on. It returns all the files that this state needs, in
// the order in which Folder.Files is to return them.
type Save func(*Folder) ([]*File, error)

// Export yields keys of the machine, in any order, until yield returns false. The slices may be kept, but not changed.
type Export func(yield func(key, value []byte) bool) error

// Backlog is what a part has to save.
type Backlog struct {
	// Bytes is the memory that a Save would free.
	Bytes int
	// Rewritten is what each Save writes, however little has changed. The more that is, the rarer saves become.
	Rewritten int
	// Due asks for a Save soon, as when that would let go of a file.
	Due bool
}

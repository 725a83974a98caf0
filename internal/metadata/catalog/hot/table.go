// Package hot keeps the files that are being appended to in memory, in place of the key-value store.
//
// An append rewrites its file's entry, and adds an extent which a repack removes half a minute later. The store would
// encode, sort, compress and compact all of that. A Table has those entries as plain records, and their newest pages in a list.
//
// A table changes nothing about what a shard's keys are, or their values. It only knows some of them better than the store does:
//
//   - The store has an outdated entry for each hot file, so scans come by its key.
//   - The pages of a hot file's layout are in the store up to some offset, and beyond that in the table.
//
// So which files are hot is each replica's own choice, and the shard has no second way to apply a command. The shard
// reads and writes through Table.Over, and everybody else reads through Snapshot.Over. Neither can miss a hot file.
// The store is whole only together with the image of a Snapshot from the same moment (image.go).
package hot

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
)

// Limits say how much a table keeps. With the zero value it takes no file, and cools those that it has.
type Limits struct {
	// Bytes bounds its memory. Open snapshots may keep as much again alive, and beyond that the table makes room for them.
	Bytes int
	// Pages bounds those of one file, and so the work of cooling it.
	Pages int
	// Idle is how long a file stays hot without a change, at least. It stays twice as long at most.
	Idle time.Duration
}

// Table is a replica's hot files. Its shard calls it from one goroutine at a time. Anybody may call Snapshot.
// The zero value is empty.
type Table struct {
	// Limits may be changed at any time.
	Limits Limits

	// mu guards byID, the files' versions and the snapshots. Only the shard changes the first two, so it reads them without the mutex.
	mu   sync.Mutex
	byID map[uint64]*file
	// commits counts the calls of Commit. snapshots are the open ones, oldest first.
	commits   uint64
	snapshots []*Snapshot
	// keptBytes is the memory of the versions that they keep. The shard reads it without the mutex.
	keptBytes atomic.Int64

	// byName has the files whose names are known to be bound to them, and to nothing more.
	byName nameIndex
	// recent spares most lookups the map's cache misses. A file is wanted again and again until the next Commit.
	recent [1 << recentBits]*file
	// changed are those that the next Commit publishes.
	changed []*file
	// checks has each file once, by when it may have become idle.
	checks []check
	bytes  int
	// These are buffers.
	expected []nameSlot
	key      []byte
	encoder  encoder
	writer   Writer
}

// version is a hot file as a commit has left it.
type version struct {
	chain
	record
}

type file struct {
	// These are what the shard has made of the file since: its pages, its entry once that has been put, and the memory of that.
	working chain
	put     *entry.Entry
	memory  *opened

	version
	// since is the count of the commit that made the version, or zero before the first.
	since     uint64
	changedAt int64
	// recordBytes is what it counts for without its pages.
	recordBytes int32
	// shortened is set if the memory of the working chain may still lead to pages that it has lost.
	changed, cooled, shortened bool
}

type check struct {
	file *file
	at   int64
}

// spare is shared by all tables, so that it stays in the CPU's cache.
var spare = sync.Pool{New: func() any { return &opened{} }}

// Files counts the hot files.
func (t *Table) Files() int { return len(t.byID) }

// Bytes is about their memory.
func (t *Table) Bytes() int { return t.bytes }

// usedBytes is what counts against the limit.
func (t *Table) usedBytes() int { return t.bytes + max(int(t.keptBytes.Load())-t.Limits.Bytes, 0) }

const recentBits = 8

func (t *Table) recentSlot(id uint64) **file {
	const odd = 0x9e3779b97f4a7c15
	return &t.recent[id*odd>>(64-recentBits)]
}

func (t *Table) find(id uint64) *file {
	slot := t.recentSlot(id)
	if f := *slot; f != nil && f.id == id {
		return f
	}
	f := t.byID[id]
	if f != nil {
		*slot = f
	}
	return f
}

// Has reports whether a file is hot.
func (t *Table) Has(id uint64) bool { return t.find(id) != nil }

// Open returns a hot file's entry as of the last Commit, or nil. The caller may change it, but for the bytes that its last page has.
// Once it has been put and committed, its memory serves for another: nobody may keep it, nor its links, its progress or its writes.
func (t *Table) Open(id uint64) *entry.Entry {
	f := t.find(id)
	if f == nil {
		return nil
	}
	f.memory = spare.Get().(*opened)
	return f.open(f.memory)
}

// Put takes the new entry of a file, which is nil if that is gone, and reports whether it keeps it. If it does not,
// the file is cold, and the caller stores the entry. A file can become hot only if the store has some entry of it.
// Nothing but Put and Cool may follow before the next Commit.
func (t *Table) Put(w kv.Writer, id uint64, e *entry.Entry, stored bool, now int64) (kept bool) {
	f := t.find(id)
	switch {
	case f == nil && stored && fits(e) && e.Progress.StagedExtents > 0 && t.usedBytes() < t.Limits.Bytes/4*3: // The rest is for pages.
		f = t.add(e, now)
	case f == nil:
		return false
	case !fits(e) || e.Layout != f.layout || e.Links[0].Name != f.name || e.Links[0].Generation != f.generation:
		t.remove(w, f)
		return false
	}
	f.put, f.changedAt = e, now
	t.noteChange(f)
	return true
}

func (t *Table) add(e *entry.Entry, now int64) *file {
	f := &file{working: chain{storedTo: uint64(e.LastPageFrom)}}
	f.id = e.Id
	t.checks = append(t.checks, check{f, now})
	return f
}

// remove gives the store a file's pages.
func (t *Table) remove(w kv.Writer, f *file) {
	t.spill(w, f, len(f.working.pages))
	t.Unbind(f.name)
	t.bytes -= int(f.recordBytes)
	f.cooled = true
	t.noteChange(f)
}

func (t *Table) noteChange(f *file) {
	if !f.changed {
		f.changed, t.changed = true, append(t.changed, f)
	}
}

// Cool hands the store some of the files that are idle, or for which there is no room. It writes their pages, and leaves their encoded
// entries to the caller. Its work is in proportion to what has changed since the last Commit, so it keeps up with any load.
func (t *Table) Cool(w kv.Writer, now int64, store func(id uint64, encoded []byte)) {
	const leastWork = 64
	limits := t.Limits
	for work := min(leastWork+2*len(t.changed), len(t.checks)); work > 0; work-- {
		next, crowded := t.checks[0], t.usedBytes() > limits.Bytes
		if !crowded && now-next.at < int64(limits.Idle) {
			return
		}
		t.checks[0], t.checks = check{}, t.checks[1:]
		switch f := next.file; {
		case f.cooled:
		case !crowded && now-f.changedAt < int64(limits.Idle):
			t.checks = append(t.checks, check{f, now})
		default:
			work -= len(f.working.pages)
			current := f.record
			if f.put != nil {
				current.take(f.put)
			}
			t.remove(w, f)
			store(f.id, t.encoder.encode(&current))
		}
	}
}

// Commit shows new snapshots what has changed. For them it must happen at once with the commit of the store's batch.
func (t *Table) Commit() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.commits++; t.byID == nil {
		t.byID = map[uint64]*file{}
	}
	for _, f := range t.changed {
		t.keepForSnapshots(f)
		t.publish(f)
	}
	clear(t.changed)
	t.changed = t.changed[:0]
}

func (t *Table) publish(f *file) {
	if f.cooled {
		delete(t.byID, f.id)
		*t.recentSlot(f.id) = nil
		*f = file{cooled: true} // It may wait among the checks for long.
		return
	}
	if f.since == 0 {
		t.byID[f.id] = f
	}
	if e := f.put; e != nil {
		f.take(e)
		bytes := f.bytes()
		t.bytes, f.recordBytes = t.bytes+bytes-int(f.recordBytes), int32(bytes)
		if f.memory != nil && e == &f.memory.entry {
			spare.Put(f.memory)
		}
	}
	if f.shortened {
		f.working.pages = append([]page(nil), f.working.pages...)
	}
	f.chain, f.since, f.put, f.memory, f.changed, f.shortened = f.working, t.commits, nil, nil, false, false
}

func (r *record) bytes() int {
	const indexBytes = 96 // In the two maps, and among the checks.
	bytes := int(unsafe.Sizeof(file{})) + indexBytes + len(r.name) + cap(r.lastPage) + 2*r.attributes.SizeVT()
	if r.rare != &noRare {
		bytes += int(unsafe.Sizeof(rare{})) + len(r.rare.ruledAs) + len(r.rare.slidesAs) + len(r.rare.copyOf)
	}
	return bytes
}

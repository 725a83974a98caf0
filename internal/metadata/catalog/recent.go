package catalog

import (
	"sort"
	"strings"
	"sync"
	"unsafe"
)

// mostRecent is how many changes a replica remembers, if it has the memory. That is some seconds of a busy shard, and followers ask several times a second.
const mostRecent = 1 << 15

// recentChanges has the files that a replica has lately written back, by log index. It is no part of the shard's state.
// It begins when it is first asked, and ends once nobody has asked for any of what it has, so without followers an append pays nothing.
type recentChanges struct {
	mu sync.Mutex
	on bool
	// While it is on, changes has all that lie behind the index since. flushed is the index of the last write-back, or zero before the first.
	since, flushed uint64
	changes        []recentChange
	// unasked counts the changes since the last question.
	unasked int
	bytes   int
}

// recentChange is one name of a changed file.
type recentChange struct {
	index, file uint64
	name        string
}

func (c recentChange) bytes() int { return 2*int(unsafe.Sizeof(c)) + len(c.name) }

// note takes the files that are about to be written back.
func (r *recentChanges) note(index uint64, entries *entryTable, mostBytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.flushed = index; !r.on {
		return
	}
	for _, file := range entries.records.changed {
		for _, link := range entries.records.decoded[file].record.GetLinks() {
			change := recentChange{index, file, link.Name}
			r.changes, r.unasked, r.bytes = append(r.changes, change), r.unasked+1, r.bytes+change.bytes()
		}
	}
	if r.unasked > mostRecent {
		r.on, r.changes, r.bytes = false, nil, 0
	}
	for len(r.changes) > mostRecent || r.bytes > mostBytes {
		r.since, r.bytes, r.changes = r.changes[0].index, r.bytes-r.changes[0].bytes(), r.changes[1:]
	}
}

// under returns, each once, the files that have had a name under a prefix as they changed in (after, reached]. That is up to
// the index of a view, or less if there are over most. If some are lost, it returns none, and an index to go on from.
func (r *recentChanges) under(prefix string, after, view uint64, most int) (files []uint64, reached uint64, lost bool) {
	changes, since := r.ask(view)
	if after < since || after > view {
		return nil, max(view, since), true
	}
	reached = after
	taken := map[uint64]bool{}
	for _, c := range changes[sort.Search(len(changes), func(i int) bool { return changes[i].index > after }):] {
		if c.index > view {
			break
		} else if c.index > reached && len(files) >= most {
			return files, reached, false
		}
		if reached = c.index; strings.HasPrefix(c.name, prefix) && !taken[c.file] {
			files, taken[c.file] = append(files, c.file), true
		}
	}
	return files, view, false
}

// ask returns a slice that is never written to again.
func (r *recentChanges) ask(view uint64) (_ []recentChange, since uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unasked = 0; !r.on {
		if r.on, r.since = true, r.flushed; r.since == 0 {
			r.since = view
		}
	}
	return r.changes, r.since
}

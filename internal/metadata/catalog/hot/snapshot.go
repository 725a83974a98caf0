package hot

import (
	"maps"
	"slices"
)

// Snapshot is a table as one commit has left it. It is safe for concurrent use, and must be closed.
// It costs nothing until files change, and then one copy of each one's record.
type Snapshot struct {
	table   *Table
	commits uint64
	files   int

	// The rest is guarded by the table's mutex.
	users int
	// replaced has its versions of the files that have changed or cooled since.
	replaced map[uint64]*keptVersion
	// ids is nil until it is first needed.
	ids []uint64
}

// keptVersion is one that only some snapshots still have.
type keptVersion struct {
	version
	snapshots int
	// bytes counts its pages too, as the file may lose them at any time.
	bytes int64
}

// Snapshot returns the table as of the last Commit.
func (t *Table) Snapshot() *Snapshot {
	t.mu.Lock()
	defer t.mu.Unlock()
	if count := len(t.snapshots); count == 0 || t.snapshots[count-1].commits != t.commits {
		t.snapshots = append(t.snapshots, &Snapshot{table: t, commits: t.commits, files: len(t.byID)})
	}
	s := t.snapshots[len(t.snapshots)-1]
	s.users++
	return s
}

// Close ends one use of the snapshot.
func (s *Snapshot) Close() {
	t := s.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.users--; s.users > 0 {
		return
	}
	t.snapshots = slices.DeleteFunc(t.snapshots, func(other *Snapshot) bool { return other == s })
	for _, kept := range s.replaced {
		if kept.snapshots--; kept.snapshots == 0 {
			t.keptBytes.Add(-kept.bytes)
		}
	}
}

// keepForSnapshots goes before a file's version is replaced.
func (t *Table) keepForSnapshots(f *file) {
	var kept *keptVersion
	for i := len(t.snapshots) - 1; i >= 0 && f.since != 0 && t.snapshots[i].commits >= f.since; i-- {
		s := t.snapshots[i]
		if kept == nil {
			kept = &keptVersion{version: f.version, bytes: int64(f.recordBytes)}
			for _, p := range f.pages {
				kept.bytes += int64(p.bytes())
			}
			t.keptBytes.Add(kept.bytes)
		}
		if s.replaced == nil {
			s.replaced = map[uint64]*keptVersion{}
		}
		s.replaced[f.id] = kept
		kept.snapshots++
	}
}

func (s *Snapshot) get(id uint64) (version, bool) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	if v := s.replaced[id]; v != nil {
		return v.version, true
	}
	if f := s.table.byID[id]; f != nil && f.since <= s.commits {
		return f.version, true
	}
	return version{}, false
}

func (s *Snapshot) sorted() []uint64 {
	t := s.table
	t.mu.Lock()
	ids := s.ids
	if ids != nil {
		t.mu.Unlock()
		return ids
	}
	ids = slices.AppendSeq(slices.AppendSeq(make([]uint64, 0, len(t.byID)+len(s.replaced)), maps.Keys(t.byID)), maps.Keys(s.replaced))
	t.mu.Unlock()
	slices.Sort(ids)
	ids = slices.Compact(ids)
	t.mu.Lock()
	defer t.mu.Unlock()
	s.ids = ids
	return ids
}

package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// A file's entry has all its names, up to 270 KB, and a command on the file decodes and rewrites them. So files with
// many names have a budget of their own in each log entry. They are marked, so that one can be turned away unread.

const (
	// nameBytesPerExtent take about as long as the visit of an extent.
	nameBytesPerExtent = 256
	// linkBytes is what a name counts for beyond its length.
	linkBytes = 64
)

// namesBudget is what one log entry has spent on files with many names.
type namesBudget struct {
	files []uint64
	spent int
}

// namesCost returns what a file's names count for, in extents, or zero if they are few.
func (t *entryTable) namesCost(e *entry.Entry) int {
	former := e.GetTrashed().GetOtherNames()
	if len(e.GetLinks())+len(former) < 2 {
		return 0
	}
	bytes := 0
	for _, name := range former {
		bytes += len(name)
	}
	for _, link := range e.GetLinks() {
		bytes += linkBytes + len(link.Name)
	}
	if bytes <= t.Limits.FreeExtents*nameBytesPerExtent {
		return 0
	}
	return bytes / nameBytesPerExtent
}

// setLinks is how a file gains or loses a name.
func (t *entryTable) setLinks(e *entry.Entry, links []*entry.Link) {
	hadMany := t.namesCost(e) > 0
	e.Links = links
	if hasMany := t.namesCost(e) > 0; hasMany && !hadMany {
		t.w.Set(manyNamesSpace.key(e.Id), nil)
	} else if hadMany && !hasMany {
		t.w.Delete(manyNamesSpace.key(e.Id))
	}
}

// afford reports whether the log entry may work on a file. It pays for each file once, so the
// appends of a batch to one file are either all taken or all turned away, and keep their order.
func (t *entryTable) afford(file uint64) bool {
	switch {
	case entry.ShardOf(file) != t.Shard || slices.Contains(t.budget.files, file):
		return true
	case t.budget.spent >= t.Limits.Budget:
		return !t.r.Get(manyNamesSpace.key(file), func([]byte) {}) && t.affordFollowing(file)
	case !t.affordFollowing(file):
		return false
	}
	if cost := t.namesCost(t.get(file)); cost > 0 {
		t.budget = namesBudget{append(t.budget.files, file), t.budget.spent + cost}
	}
	return true
}

// fileOf returns the file that a target points at, or zero.
func (t *nameTable) fileOf(target *Target) uint64 {
	if target.Pointer != nil {
		return target.Pointer.File
	}
	return t.peek(target.Name).GetPointer().GetFile()
}

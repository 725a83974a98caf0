package entry

// WidestCode is the code that cold data ends up in, given enough stores.
const WidestCode = Code_CODE_6_3

// Striped reports whether each store holds a fragment of a chunk, not all of it.
func (c Code) Striped() bool { return c != Code_CODE_COPIES }

// Needed is how many of a slab's stores it takes to read it.
func (c Code) Needed() int { return [...]int{1, 4, 6}[c] }

// FailuresTolerated is how many of a slab's stores may be lost.
func (c Code) FailuresTolerated() int { return [...]int{2, 2, 3}[c] }

// Width is how many stores hold a slab.
func (c Code) Width() int { return c.Needed() + c.FailuresTolerated() }

// Label is the code's name for people.
func (c Code) Label() string { return [...]string{"3 copies", "4+2", "6+3"}[c] }

// Known reports whether the other methods may be called.
func (c Code) Known() bool { return c >= Code_CODE_COPIES && c <= WidestCode }

// Share is how much of a chunk's length each store holds.
func (c Code) Share(length int64) int64 {
	needed := int64(c.Needed())
	return (length + needed - 1) / needed
}

// A copy's id counts the copies made of its slab. In a striped slab its top bits
// also say which fragment it holds, so that no store can pass one off as another.
const copyCountBits = 28

// CopyID returns the id of the count'th copy made of a slab, which is to stand
// at a position in the slab's record.
func (c Code) CopyID(position int, count uint32) uint32 {
	if !c.Striped() {
		return count
	}
	return uint32(position+1)<<copyCountBits | count
}

// CopyCount returns the count that a copy's id was made with.
func CopyCount(copyID uint32) uint32 { return copyID & (1<<copyCountBits - 1) }

// FragmentOf returns the fragment that a copy holds, or -1 if it holds whole chunks.
func FragmentOf(copyID uint32) int { return int(copyID>>copyCountBits) - 1 }

// Package hashindex finds records by the hashes of their keys, for tables that keep the keys themselves.
// A lookup misses the CPU's cache once, where one in a large Go map does so three times.
package hashindex

import "iter"

// Index leads from hashes to places. Its zero value is empty.
type Index struct {
	// A slot has the upper half of a hash, and a place plus one. It is probed linearly.
	slots []uint64
	used  int
}

const placeMask, fewestSlots = 1<<32 - 1, 16

// Slot is where the index has a place. It is valid until the next Add.
type Slot struct{ value *uint64 }

// Place is the one that the slot leads to.
func (s Slot) Place() uint32 { return uint32(*s.value) - 1 }

// Move has the slot lead to another place.
func (s Slot) Move(place uint32) { *s.value = *s.value&^placeMask | uint64(place+1) }

// Find yields the slots of a hash, and rarely one of another.
func (x *Index) Find(hash uint64) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for i, mask := int(hash>>32), len(x.slots)-1; mask > 0 && x.slots[i&mask] != 0; i++ {
			if slot := &x.slots[i&mask]; *slot^hash <= placeMask && !yield(Slot{slot}) {
				return
			}
		}
	}
}

// Add files a further place under a hash.
func (x *Index) Add(hash uint64, place uint32) {
	if x.used++; 4*x.used > 3*len(x.slots) {
		old := x.slots
		x.slots = make([]uint64, max(2*len(old), fewestSlots))
		for _, value := range old {
			if value != 0 {
				x.put(value)
			}
		}
	}
	x.put(hash&^placeMask | uint64(place+1))
}

func (x *Index) put(value uint64) {
	i, mask := int(value>>32), len(x.slots)-1
	for x.slots[i&mask] != 0 {
		i++
	}
	x.slots[i&mask] = value
}

// Clear empties the index, and keeps its memory.
func (x *Index) Clear() {
	clear(x.slots)
	x.used = 0
}

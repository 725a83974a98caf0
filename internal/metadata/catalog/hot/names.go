package hot

import "hash/maphash"

// nameIndex leads from names to hot files. Unlike a Go map, it lets the cache misses of many lookups overlap.
type nameIndex struct {
	// slots are probed linearly, and at most half are used.
	slots []nameSlot
	used  int
	// last was found last. A command asks for the same name again and again.
	last *file
}

type nameSlot struct {
	hash uint64
	file *file
}

// nameSeed keeps anybody from choosing names that collide. Nothing depends on the order of the slots.
var nameSeed = maphash.MakeSeed()

func (x *nameIndex) next(at uint64) uint64 { return x.home(at + 1) }

func (x *nameIndex) home(hash uint64) uint64 { return hash & uint64(len(x.slots)-1) }

// findName returns the slot of a name, or else the empty one where it belongs.
func findName[Name string | []byte](x *nameIndex, hash uint64, name Name) (at uint64) {
	for at = x.home(hash); x.slots[at].file != nil; at = x.next(at) {
		if slot := x.slots[at]; slot.hash == hash && slot.file.name == string(name) {
			break
		}
	}
	return at
}

func (x *nameIndex) get(name string) *file {
	if x.used > 0 && (x.last == nil || x.last.name != name) {
		x.last = x.slots[findName(x, maphash.String(nameSeed, name), name)].file
	}
	return x.last
}

func (x *nameIndex) set(f *file) {
	const fewestSlots = 16
	if old := x.slots; 2*(x.used+1) > len(old) {
		x.slots = make([]nameSlot, max(2*len(old), fewestSlots))
		for _, slot := range old {
			if slot.file != nil {
				x.slots[findName(x, slot.hash, slot.file.name)] = slot
			}
		}
	}
	hash := maphash.String(nameSeed, f.name)
	slot := &x.slots[findName(x, hash, f.name)]
	if slot.file == nil {
		x.used++
	}
	*slot, x.last = nameSlot{hash, f}, f
}

// remove moves later slots up, so that no probe ends early at the gap.
func (x *nameIndex) remove(name string) {
	if x.get(name) == nil {
		return
	}
	gap := findName(x, maphash.String(nameSeed, name), name)
	for at := x.next(gap); x.slots[at].file != nil; at = x.next(at) {
		if x.home(at-x.slots[at].hash) >= x.home(at-gap) {
			x.slots[gap], gap = x.slots[at], at
		}
	}
	x.slots[gap], x.last = nameSlot{}, nil
	x.used--
}

// Bind tells the table that a name is bound to a link of a file, and that the binding says nothing else. It remembers that if the file is hot.
func (t *Table) Bind(name string, id, generation uint64) {
	if f := t.find(id); f != nil && f.name == name && f.generation == generation {
		t.byName.set(f)
	}
}

// Unbind must follow any change to a name's binding.
func (t *Table) Unbind(name string) { t.byName.remove(name) }

// Bound returns what Bind was told about a name, or zeros.
func (t *Table) Bound(name string) (id, generation uint64) {
	f := t.byName.get(name)
	if f == nil {
		return 0, 0
	}
	*t.recentSlot(f.id) = f
	return f.id, f.generation
}

// Intern returns a name without taking memory, if Bound would know it. The table may be nil.
func (t *Table) Intern(name []byte) (_ string, known bool) {
	if t == nil || t.byName.used == 0 {
		return "", false
	}
	x := &t.byName
	if x.last = x.slots[findName(x, maphash.Bytes(nameSeed, name), name)].file; x.last == nil {
		return "", false
	}
	return x.last.name, true
}

// Expect notes that a name is about to be appended to, for the next Prefetch.
func (t *Table) Expect(name []byte) {
	t.expected = append(t.expected, nameSlot{hash: maphash.Bytes(nameSeed, name)})
}

// Prefetch brings into the CPU's cache what the expected appends will touch. Each needs three loads
// in turn, and so they are made in three passes. The result means nothing, but keeps the compiler from dropping them.
func (t *Table) Prefetch() (sum uint64) {
	x, expected := &t.byName, t.expected
	if t.expected = t.expected[:0]; x.used == 0 {
		return 0
	}
	for i := range expected {
		expected[i].file = x.slots[x.home(expected[i].hash)].file
	}
	for i := range expected {
		at := x.home(expected[i].hash)
		for x.slots[at].file != nil && x.slots[at].hash != expected[i].hash {
			at = x.next(at)
		}
		if expected[i].file = x.slots[at].file; expected[i].file != nil {
			sum += expected[i].file.touch()
		}
	}
	for i := range expected {
		if f := expected[i].file; f != nil && len(f.name) > 0 {
			if sum += uint64(f.name[0]) + uint64(f.expiry.GetTtl()); len(f.lastPage) > 0 {
				sum += uint64(f.lastPage[len(f.lastPage)-1])
			}
		}
	}
	clear(expected)
	return sum
}

// touch reads a field in each cache line of a file.
func (f *file) touch() uint64 {
	return f.working.storedTo + uint64(len(f.name)) + f.id + uint64(f.size) + f.generation + uint64(f.cursor) + uint64(f.tier) + uint64(f.recordBytes)
}

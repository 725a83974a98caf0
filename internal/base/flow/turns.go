package flow

// turnWeight is how much a key may take from Turns before the next key's turn.
const turnWeight = 8

// Turns is a queue in which keys take turns (deficit round robin), so that a key's items wait only for its own.
// Those of one key keep their order. The zero value is empty, and the caller brings the lock.
type Turns[T any] struct {
	lanes map[Key]*lane[T]
	// The lanes that have items form a ring, in which the one whose turn it is follows last.
	last *lane[T]
	// idle is the lane that was emptied last. It stays in the map, so that a lone key never touches that.
	idle   *lane[T]
	length int
}

type lane[T any] struct {
	key Key
	// Its items begin at first.
	items  []weighed[T]
	first  int
	credit int
	next   *lane[T]
}

type weighed[T any] struct {
	item   T
	weight int
}

// Len counts the items.
func (t *Turns[T]) Len() int { return t.length }

func (t *Turns[T]) find(key Key) *lane[T] {
	if t.last != nil && t.last.key == key {
		return t.last
	} else if t.idle != nil && t.idle.key == key {
		return t.idle
	}
	return t.lanes[key]
}

// Push takes a weight of at least one.
func (t *Turns[T]) Push(key Key, item T, weight int) {
	l := t.find(key)
	if l == nil || l == t.idle {
		l = t.join(key)
	}
	if len(l.items) == cap(l.items) && l.first > len(l.items)/2 {
		kept := copy(l.items, l.items[l.first:])
		clear(l.items[kept:])
		l.items, l.first = l.items[:kept], 0
	}
	l.items, t.length = append(l.items, weighed[T]{item, weight}), t.length+1
}

// join puts a key that has no items at the end of the ring.
func (t *Turns[T]) join(key Key) *lane[T] {
	l := t.idle
	if t.idle = nil; l == nil || l.key != key {
		if t.lanes == nil {
			t.lanes = map[Key]*lane[T]{}
		}
		if l == nil {
			l = new(lane[T])
		} else {
			delete(t.lanes, l.key)
		}
		l.key, t.lanes[key] = key, l
	}
	if l.next = l; t.last != nil {
		l.next, t.last.next = t.last.next, l
	}
	l.credit, t.last = turnWeight, l
	return l
}

// Pop must not be called if it is empty.
func (t *Turns[T]) Pop() T {
	l := t.last.next
	for ; l.credit < l.items[l.first].weight; l = l.next {
		l.credit, t.last = l.credit+turnWeight, l
	}
	taken := l.items[l.first]
	l.items[l.first] = weighed[T]{}
	l.credit, t.length = l.credit-taken.weight, t.length-1
	if l.first++; l.first == len(l.items) {
		t.leave(l)
	}
	return taken.item
}

// leave takes the lane whose turn it is out of the ring.
func (t *Turns[T]) leave(l *lane[T]) {
	if t.last.next = l.next; t.last == l {
		t.last = nil
	}
	if t.idle != nil {
		delete(t.lanes, t.idle.key)
	}
	l.items, l.first, t.idle = l.items[:0], 0, l
}

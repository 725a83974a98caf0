package flow

import (
	"container/heap"
	"io"
	"math/bits"
	"net/netip"

	"fernhill.example/quarry/internal/base/task"
)

// ConnLimit bounds the connections of a server. A Limit cannot do that: nobody knows whose a
// new connection is until it has been let in, so refusing it might refuse the operator.
// A ConnLimit therefore admits every connection, and makes room by closing another: the one
// that has been idle longest, of the group whose idle connections weigh the most. A group
// is the connections of one key that weigh about the same. So a flood of heavy connections
// pushes out only its own kind, even if all clients have one address.
//
// A connection is idle unless it is pinned, which is for as long as it carries work
// that a Limit has admitted. That Limit must be smaller than the ConnLimit.
type ConnLimit struct {
	capacity int64

	mu     task.BriefMutex
	held   int64
	groups map[groupID]*connGroup
	// heaviest is a heap of the groups.
	heaviest groupHeap
}

type groupID struct {
	key Key
	// sizeClass is the logarithm of the slots' weight.
	sizeClass int
}

type connGroup struct {
	id    groupID
	slots int
	// idle is the weight of the slots that are not pinned. They form a ring around
	// root, in which the oldest comes next after it.
	idle      int64
	root      ConnSlot
	heapIndex int
}

// ConnSlot is a connection's place in a ConnLimit. Its methods do nothing once it has been
// left, or its connection has been closed to make room.
type ConnSlot struct {
	connLimit *ConnLimit
	conn      io.Closer
	weight    int64
	// group is nil once the slot is gone, and previous and next are nil while it is pinned.
	group          *connGroup
	previous, next *ConnSlot
}

// NewConnLimit returns an empty ConnLimit.
func NewConnLimit(capacity int64) *ConnLimit {
	return &ConnLimit{capacity: capacity, groups: map[groupID]*connGroup{}}
}

// Held returns the weight of all slots.
func (l *ConnLimit) Held() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held
}

// AddressKey is the key of a peer that has not shown one: its IPv4 address, or its IPv6 network.
func AddressKey(hostPort string) Key {
	parsed, _ := netip.ParseAddrPort(hostPort) // All that cannot be parsed share one key.
	address := parsed.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return Key(network.String())
}

// Enter gives an idle connection a slot.
func (l *ConnLimit) Enter(key Key, weight int64, conn io.Closer) *ConnSlot {
	s := &ConnSlot{connLimit: l, conn: conn}
	l.mu.Lock()
	s.join(groupID{key: key})
	s.link()
	l.mu.Unlock()
	s.Resize(weight)
	return s
}

// Resize changes a slot's weight, and closes connections until the ConnLimit is within its
// capacity. The slot's own may be among them.
func (s *ConnSlot) Resize(weight int64) {
	l := s.connLimit
	l.mu.Lock()
	if s.group != nil {
		idle := s.next != nil
		s.unlink()
		l.held, s.weight = l.held+weight-s.weight, weight
		s.move(groupID{s.group.id.key, bits.Len64(uint64(weight))})
		if idle {
			s.link()
		}
	}
	var evicted []io.Closer
	for l.held > l.capacity && l.heaviest[0].idle > 0 {
		oldest := l.heaviest[0].root.next
		oldest.remove()
		evicted = append(evicted, oldest.conn)
	}
	l.mu.Unlock()
	for _, conn := range evicted {
		_ = conn.Close() // It is gone either way.
	}
}

// Pin keeps a connection from being closed until Unpin. From now on it belongs to a
// key. Pin returns false if it comes too late.
func (s *ConnSlot) Pin(key Key) bool {
	s.connLimit.mu.Lock()
	defer s.connLimit.mu.Unlock()
	if s.group == nil {
		return false
	}
	s.unlink()
	s.move(groupID{key, s.group.id.sizeClass})
	return true
}

// Unpin makes a connection the youngest of its group's idle ones.
func (s *ConnSlot) Unpin() {
	s.connLimit.mu.Lock()
	defer s.connLimit.mu.Unlock()
	if s.group != nil && s.next == nil {
		s.link()
	}
}

// Leave gives the slot up. It does not close the connection.
func (s *ConnSlot) Leave() {
	s.connLimit.mu.Lock()
	defer s.connLimit.mu.Unlock()
	if s.group != nil {
		s.remove()
	}
}

func (s *ConnSlot) remove() {
	s.unlink()
	s.part()
	s.connLimit.held -= s.weight
}

// move takes a slot that is not linked to another group.
func (s *ConnSlot) move(id groupID) {
	if s.group.id != id {
		s.part()
		s.join(id)
	}
}

func (s *ConnSlot) join(id groupID) {
	p := s.connLimit.groups[id]
	if p == nil {
		p = &connGroup{id: id}
		p.root.previous, p.root.next = &p.root, &p.root
		s.connLimit.groups[id] = p
		heap.Push(&s.connLimit.heaviest, p)
	}
	s.group = p
	p.slots++
}

func (s *ConnSlot) part() {
	if s.group.slots--; s.group.slots == 0 {
		delete(s.connLimit.groups, s.group.id)
		heap.Remove(&s.connLimit.heaviest, s.group.heapIndex)
	}
	s.group = nil
}

func (s *ConnSlot) link() {
	root := &s.group.root
	s.previous, s.next = root.previous, root
	s.previous.next, root.previous = s, s
	s.connLimit.weigh(s.group, s.weight)
}

func (s *ConnSlot) unlink() {
	if s.next == nil {
		return
	}
	s.previous.next, s.next.previous = s.next, s.previous
	s.previous, s.next = nil, nil
	s.connLimit.weigh(s.group, -s.weight)
}

func (l *ConnLimit) weigh(p *connGroup, change int64) {
	p.idle += change
	heap.Fix(&l.heaviest, p.heapIndex)
}

// groupHeap is a heap.Interface with the heaviest idle slots on top.
type groupHeap []*connGroup

func (h groupHeap) Len() int           { return len(h) }
func (h groupHeap) Less(i, j int) bool { return h[i].idle > h[j].idle }

func (h groupHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *groupHeap) Push(p any) {
	p.(*connGroup).heapIndex = len(*h)
	*h = append(*h, p.(*connGroup))
}

func (h *groupHeap) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return p
}

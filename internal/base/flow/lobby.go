package flow

import (
	"container/heap"
	"io"
	"math/bits"
	"net/netip"
	"sync"
)

// Lobby bounds the connections of a server. A Limit cannot do that: nobody knows whose a
// new connection is until it has been let in, so refusing it might refuse the operator.
// A Lobby therefore admits every connection, and makes room by closing another: the one
// that has been idle longest, of the party whose idle connections weigh the most. A party
// is the connections of one key that weigh about the same. So a flood of heavy connections
// pushes out only its own kind, even if all clients have one address.
//
// A connection is idle unless it is pinned, which is for as long as it carries work
// that a Limit has admitted. That Limit must be smaller than the Lobby.
type Lobby struct {
	capacity int64

	mu      sync.Mutex
	held    int64
	parties map[partyID]*party
	// heaviest is a heap of the parties.
	heaviest partyHeap
}

type partyID struct {
	key Key
	// sizeClass is the logarithm of the seats' weight.
	sizeClass int
}

type party struct {
	id    partyID
	seats int
	// idle is the weight of the seats that are not pinned. They form a ring around
	// root, in which the oldest comes next after it.
	idle      int64
	root      Seat
	heapIndex int
}

// Seat is a connection's place in a Lobby. Its methods do nothing once it has been
// left, or its connection has been closed to make room.
type Seat struct {
	lobby  *Lobby
	conn   io.Closer
	weight int64
	// party is nil once the seat is gone, and previous and next are nil while it is pinned.
	party          *party
	previous, next *Seat
}

// NewLobby returns an empty Lobby.
func NewLobby(capacity int64) *Lobby {
	return &Lobby{capacity: capacity, parties: map[partyID]*party{}}
}

// AddressKey is the key of a peer that has not shown one: its IPv4 address, or its IPv6 network.
func AddressKey(hostPort string) Key {
	parsed, _ := netip.ParseAddrPort(hostPort) // All that cannot be parsed share one key.
	address := parsed.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return Key(network.String())
}

// Enter seats an idle connection.
func (l *Lobby) Enter(key Key, weight int64, conn io.Closer) *Seat {
	s := &Seat{lobby: l, conn: conn}
	l.mu.Lock()
	s.join(partyID{key: key})
	s.link()
	l.mu.Unlock()
	s.Resize(weight)
	return s
}

// Resize changes a seat's weight, and closes connections until the Lobby is within its
// capacity. The seat's own may be among them.
func (s *Seat) Resize(weight int64) {
	l := s.lobby
	l.mu.Lock()
	if s.party != nil {
		idle := s.next != nil
		s.unlink()
		l.held, s.weight = l.held+weight-s.weight, weight
		s.move(partyID{s.party.id.key, bits.Len64(uint64(weight))})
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
func (s *Seat) Pin(key Key) bool {
	s.lobby.mu.Lock()
	defer s.lobby.mu.Unlock()
	if s.party == nil {
		return false
	}
	s.unlink()
	s.move(partyID{key, s.party.id.sizeClass})
	return true
}

// Unpin makes a connection the youngest of its party's idle ones.
func (s *Seat) Unpin() {
	s.lobby.mu.Lock()
	defer s.lobby.mu.Unlock()
	if s.party != nil && s.next == nil {
		s.link()
	}
}

// Leave gives the seat up. It does not close the connection.
func (s *Seat) Leave() {
	s.lobby.mu.Lock()
	defer s.lobby.mu.Unlock()
	if s.party != nil {
		s.remove()
	}
}

func (s *Seat) remove() {
	s.unlink()
	s.part()
	s.lobby.held -= s.weight
}

// move takes a seat that is not linked to another party.
func (s *Seat) move(id partyID) {
	if s.party.id != id {
		s.part()
		s.join(id)
	}
}

func (s *Seat) join(id partyID) {
	p := s.lobby.parties[id]
	if p == nil {
		p = &party{id: id}
		p.root.previous, p.root.next = &p.root, &p.root
		s.lobby.parties[id] = p
		heap.Push(&s.lobby.heaviest, p)
	}
	s.party = p
	p.seats++
}

func (s *Seat) part() {
	if s.party.seats--; s.party.seats == 0 {
		delete(s.lobby.parties, s.party.id)
		heap.Remove(&s.lobby.heaviest, s.party.heapIndex)
	}
	s.party = nil
}

func (s *Seat) link() {
	root := &s.party.root
	s.previous, s.next = root.previous, root
	s.previous.next, root.previous = s, s
	s.lobby.weigh(s.party, s.weight)
}

func (s *Seat) unlink() {
	if s.next == nil {
		return
	}
	s.previous.next, s.next.previous = s.next, s.previous
	s.previous, s.next = nil, nil
	s.lobby.weigh(s.party, -s.weight)
}

func (l *Lobby) weigh(p *party, change int64) {
	p.idle += change
	heap.Fix(&l.heaviest, p.heapIndex)
}

// partyHeap is a heap.Interface with the heaviest idle seats on top.
type partyHeap []*party

func (h partyHeap) Len() int           { return len(h) }
func (h partyHeap) Less(i, j int) bool { return h[i].idle > h[j].idle }

func (h partyHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *partyHeap) Push(p any) {
	p.(*party).heapIndex = len(*h)
	*h = append(*h, p.(*party))
}

func (h *partyHeap) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return p
}

// Package health tells a client which of its peers to avoid, from the client's own calls.
// Breakers are circuit breakers, for peers that fail or do not answer. Outliers is latency
// outlier detection, for leaders that answer later than the others. Both only send calls
// elsewhere: a wrong verdict costs time, and never a right answer. SyncTimes is a node's measure of its own disk.
// A Link tells a slow peer from a full link, and keeps that from overflowing.
package health

import (
	"container/list"
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// Breakers has a circuit breaker for each peer. While that is open, the peer is to be avoided.
type Breakers[Peer comparable] struct {
	rt                task.Runtime
	shortest, longest time.Duration

	mu    sync.Mutex
	peers map[Peer]*breaker
}

type breaker struct {
	heardAt, openUntil, openFor time.Duration
	// calls holds the context.CancelFunc of each call in flight.
	calls *list.List
}

// NewBreakers returns breakers that stay open for the shortest time at first. The time doubles,
// up to the longest, whenever one opens again soon after it has closed.
func NewBreakers[Peer comparable](rt task.Runtime, shortest, longest time.Duration) *Breakers[Peer] {
	return &Breakers[Peer]{rt: rt, shortest: shortest, longest: longest, peers: map[Peer]*breaker{}}
}

// IsOpen reports whether a peer is to be avoided.
func (b *Breakers[Peer]) IsOpen(peer Peer) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.peers[peer]
	return p != nil && b.rt.Elapsed() < p.openUntil
}

// Trip opens the peers' breakers, except those that are open: calls that fail together count once.
func (b *Breakers[Peer]) Trip(peers ...Peer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, peer := range peers {
		if p := b.of(peer); b.rt.Elapsed() >= p.openUntil {
			b.open(p)
		}
	}
}

// Heard notes a sign of life from a peer.
func (b *Breakers[Peer]) Heard(peer Peer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.of(peer).heardAt = b.rt.Elapsed()
}

// IsSilent reports whether a peer has been called, and has answered nothing for so long.
func (b *Breakers[Peer]) IsSilent(peer Peer, silence time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.peers[peer]
	return p != nil && b.rt.Elapsed()-p.heardAt >= silence
}

// TripIfSilent opens a peer's breaker anew if the peer has answered nothing for so long.
func (b *Breakers[Peer]) TripIfSilent(peer Peer, silence time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if p := b.of(peer); b.rt.Elapsed()-p.heardAt >= silence {
		b.open(p)
	}
}

func (b *Breakers[Peer]) of(peer Peer) *breaker {
	p := b.peers[peer]
	if p == nil {
		p = &breaker{calls: list.New()}
		b.peers[peer] = p
	}
	return p
}

// open also cancels the calls in flight, since each would otherwise cost a whole timeout.
func (b *Breakers[Peer]) open(p *breaker) {
	for call := p.calls.Front(); call != nil; call = call.Next() {
		call.Value.(context.CancelFunc)()
	}
	now, length := b.rt.Elapsed(), b.shortest
	if now < p.openUntil+p.openFor {
		length = min(2*p.openFor, b.longest)
	}
	p.openUntil, p.openFor, p.calls = now+length, length, list.New()
}

// Call is a call in flight, which is cancelled if its peer's breaker opens.
type Call struct {
	mu   *sync.Mutex
	peer *breaker
	// among is no longer the peer's list once the call has been cancelled.
	among *list.List
	place *list.Element
}

// Begin notes a call. Either Answered or Failed must follow.
func (b *Breakers[Peer]) Begin(peer Peer, cancel context.CancelFunc) Call {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.of(peer)
	return Call{&b.mu, p, p.calls, p.calls.PushBack(cancel)}
}

// Answered ends the call, and closes the breaker.
func (c Call) Answered(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.among.Remove(c.place)
	c.peer.heardAt, c.peer.openUntil = now, 0
}

// Failed ends the call, and reports whether the breaker had cancelled it.
func (c Call) Failed() (cancelled bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.among.Remove(c.place)
	return c.among != c.peer.calls
}

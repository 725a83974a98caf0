package meta

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// silentAfter is how long a node must have answered nothing, when an attempt there times out.
	silentAfter = time.Second
	// silentFor outlasts the election that follows a node's silence, and a second one.
	silentFor = 5 * time.Second
)

// circuitBreakers knows which meta nodes have stopped answering. Each attempt there would
// cost a whole timeout, in whichever group. So the first to time out ends the others,
// and the node gets a new one only when a replica has just heard it lead.
type circuitBreakers struct {
	mu    sync.Mutex
	nodes map[uint64]*circuitBreaker
}

// circuitBreaker is what a client has had from one node, and still waits for.
type circuitBreaker struct {
	heardAt, silentUntil time.Duration
	// attempts holds the context.CancelFunc of each.
	attempts *list.List
}

// begin notes an attempt. Exactly one of answered, timedOut and failed must follow.
func (b *circuitBreakers) begin(node uint64, cancel context.CancelFunc) pending {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.nodes == nil {
		b.nodes = map[uint64]*circuitBreaker{}
	}
	h := b.nodes[node]
	if h == nil {
		h = &circuitBreaker{attempts: list.New()}
		b.nodes[node] = h
	}
	return pending{&b.mu, h, h.attempts, h.attempts.PushBack(cancel)}
}

// pending is an attempt that has begun.
type pending struct {
	mu   *sync.Mutex
	node *circuitBreaker
	// among is no longer the node's list if the attempt was ended by another's timeout.
	among *list.List
	place *list.Element
}

func (p pending) answered(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.among.Remove(p.place)
	p.node.heardAt, p.node.silentUntil = now, 0
}

func (p pending) failed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.among.Remove(p.place)
}

func (p pending) timedOut(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.among.Remove(p.place)
	if p.among == p.node.attempts && now-p.node.heardAt >= silentAfter {
		p.node.giveUp(now)
	}
}

// giveUp ends all attempts at the node.
func (b *circuitBreaker) giveUp(now time.Duration) {
	for attempt := b.attempts.Front(); attempt != nil; attempt = attempt.Next() {
		attempt.Value.(context.CancelFunc)()
	}
	b.silentUntil, b.attempts = now+silentFor, list.New()
}

// unheard reports whether an attempt has begun at a node, and that has lately answered nothing.
func (b *circuitBreakers) unheard(node uint64, now time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	h := b.nodes[node]
	return h != nil && now-h.heardAt >= unheardFor
}

// replaced notes that another node leads in the place of one that was unheard.
func (b *circuitBreakers) replaced(node uint64, now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if h := b.nodes[node]; now-h.heardAt >= unheardFor {
		h.giveUp(now)
	}
}

// heard notes a sign of life from a node at which an attempt has begun.
func (b *circuitBreakers) heard(node uint64, now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.nodes[node].heardAt = now
}

// avoid returns a node, or if that is silent the next of the replicas that is not.
func (b *circuitBreakers) avoid(node uint64, replicas []uint64, now time.Duration) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	candidate := node
	for range len(replicas) + 1 {
		if h := b.nodes[candidate]; h == nil || now >= h.silentUntil {
			return candidate
		}
		candidate = after(candidate, replicas)
	}
	return node
}

func after(node uint64, replicas []uint64) uint64 {
	return replicas[(slices.Index(replicas, node)+1)%len(replicas)]
}

// Package lease keeps one process's leases, one in each shard. They tell the
// shard which of the process's slabs may still be named in a commit, and which
// dead slabs its reads may still need.
package lease

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

const (
	// Length is how long a shard's leader keeps a lease that is not renewed.
	Length = 45 * time.Second
	// The time between renewals grows with the number of holders, so that a shard
	// commits about as many a second in a large cluster as in a small one.
	shortestPause  = 2 * time.Second
	pausePerHolder = 200 * time.Millisecond
	// LongestPause is the most time between renewals.
	LongestPause = 8 * time.Second

	timeout = 10 * time.Second
)

// Session is the holder of a set of leases. A restarted process is a new holder.
type Session struct {
	rt     task.Runtime
	meta   *meta.Client
	holder uint64
	shards []shardLease
	// floor is the highest floor among the shardLeases.
	floor atomic.Uint64
	// hurry is notified when some lease wants a renewal now.
	hurry task.Signal

	mu          sync.Mutex
	nextSerial  uint64
	openSerials []uint64
	closedAny   bool
	// slabs has what is known of each open serial.
	slabs map[uint64]openSlab
}

// shardLease is this process's side of its lease in one shard.
type shardLease struct {
	live atomic.Bool

	mu       sync.Mutex
	sequence uint64
	// Slabs with a serial below floor are older than the lease, and fenced.
	floor uint64
	// index is where the last renewal stands in the shard's log.
	index uint64
	reads map[*Read]struct{}
	// renewed is closed after the next renewal that has not been started yet.
	renewed chan struct{}
	// wanted asks for that one at once.
	wanted bool
	// awaited is set if the shard has asked for it to come soon.
	awaited bool
	// current is the renewal under way, if any.
	current *renewal
}

// NewSession returns a holder without leases, for the node with that id. Run gets and keeps them.
func NewSession(rt task.Runtime, client *meta.Client, node uint64) *Session {
	s := &Session{rt: rt, meta: client, holder: entry.NewHolder(node, rt.Random()), shards: make([]shardLease, client.Shards()+1)}
	client.Identify(s.holder)
	s.hurry, s.slabs = task.NewSignal(), map[uint64]openSlab{}
	for i := range s.shards {
		l := &s.shards[i]
		l.reads, l.renewed = map[*Read]struct{}{}, make(chan struct{})
	}
	return s
}

// Holder is the id that the session writes and reads under.
func (s *Session) Holder() uint64 { return s.holder }

// IsLive reports whether Ensure would return at once.
func (s *Session) IsLive(shard uint32) bool { return s.shards[shard].live.Load() }

// Ensure waits until the session has, as far as it knows, a lease in a shard.
func (s *Session) Ensure(ctx context.Context, shard uint32) error {
	if s.IsLive(shard) {
		return nil
	}
	return s.Refresh(ctx, shard)
}

// Refresh renews a lease now, or replaces it. It is the answer to a shard's
// refusal of a slab or a read.
func (s *Session) Refresh(ctx context.Context, shard uint32) error {
	l := &s.shards[shard]
	l.mu.Lock()
	renewed := l.renewed
	l.wanted = true
	l.mu.Unlock()
	s.hurry.Notify()
	if !s.rt.Wait(ctx, renewed, timeout) || !l.live.Load() {
		return fmt.Errorf("%w: no lease in shard %d", meta.ErrUnavailable, shard)
	}
	return nil
}

// describe returns the lease as it should now stand. With a ticket it is a new
// one; the serials are read after the ticket was, so that every slab which the
// shard has called fenced lies below the new floor.
func (s *Session) describe(l *shardLease, ticket *uint64) *catalog.Lease {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if ticket != nil {
		l.floor = s.nextSerial
		s.floor.Store(s.nextSerial)
	}
	l.sequence++
	first, _ := slices.BinarySearch(s.openSerials, l.floor)
	lease := &catalog.Lease{
		Holder: s.holder, Sequence: l.sequence, NextSerial: s.nextSerial, OpenSerials: slices.Clone(s.openSerials[first:]),
	}
	lease.Watermark, lease.Pins = l.cover()
	return lease
}

// OpenSerial numbers a new slab. Commits may name it until CloseSerial.
func (s *Session) OpenSerial() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.openSerials = append(s.openSerials, s.nextSerial)
	s.slabs[s.nextSerial] = openSlab{}
	s.nextSerial++
	return s.nextSerial - 1
}

// CloseSerial has the next renewals fence a slab.
func (s *Session) CloseSerial(serial uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.slabs, serial)
	if i, open := slices.BinarySearch(s.openSerials, serial); open {
		s.openSerials, s.closedAny = slices.Delete(s.openSerials, i, i+1), true
	}
}

// Outdated reports whether a slab is older than one of the leases, whose shard
// therefore refuses it, or has been closed because its record is gone.
func (s *Session) Outdated(serial uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, open := s.slabs[serial]
	return !open || serial < s.floor.Load()
}

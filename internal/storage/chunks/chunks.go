package chunks

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/health"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/codec"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// MaxLength is the length of the chunks that large writes and repacks make.
	MaxLength = 8 << 20

	// retryTimeout bounds all attempts at one write or read, unless a full link is to blame.
	retryTimeout = 20 * time.Second
	// allCopiesSilent is how long a long write waits before a hedge if none of its stores answers. That is more likely the link's fault.
	allCopiesSilent = 2 * time.Second

	cachedSlabs    = 1 << 16
	recentSuspects = 1024
	recentlyGone   = 64
)

var (
	// ErrNoSpace means that fewer than three stores have room.
	ErrNoSpace = errors.New("too few stores have free space")
	// ErrUnavailable means that too few stores answered in time.
	ErrUnavailable = errors.New("too few stores answered")
	// ErrGone means that a slab has been deleted: the read had lost its lease.
	ErrGone = errors.New("the data of this version has been reclaimed")
	// ErrLost means that no store has some bytes, so that no later read will find them.
	ErrLost = errors.New("some of the file's bytes are lost")
)

// LostIn returns the ErrLost for bytes in a slab.
func LostIn(slab uint64) error {
	return fmt.Errorf(`%w: every store has answered, and what is left of slab %x cannot restore them. "quarry fsck" names all such files`, ErrLost, slab)
}

// Client is one process's access to the slabs.
type Client struct {
	rt                    task.Runtime
	meta                  *meta.Client
	session               *lease.Session
	stores                store.Client
	picker, stagingPicker *placement.Picker
	coder                 *slab.ErasureCoder
	rebuilds              *flow.Limit
	longBlocks            *flow.Limit
	logger                *slog.Logger
	buffers               *rpc.BufferPool
	up, down              *health.Link
	laggards              *laggards
	requestsAtOnce        int
	// gateway is set by ServeReach.
	gateway uint64

	places *lru.Cache[uint64, []*catalog.Copy]
	// suspected holds when each slab was last reported to repair.
	suspected *lru.Cache[uint64, time.Duration]
	// refreshed holds when each slab with an unreachable store was last looked up.
	refreshed *lru.Cache[uint64, time.Duration]
	// searched holds when the stores were last asked for each slab.
	searched *lru.Cache[uint64, time.Duration]
	gone     *lru.Cache[uint64, struct{}]
	primers  *lru.Cache[codec.PrimerHash, *codec.Primer]
}

// NewClient returns a Client that writes under the session's leases.
func NewClient(rt task.Runtime, metadata *meta.Client, session *lease.Session, stores store.Client, logger *slog.Logger) *Client {
	// These fail only for a size of zero.
	places, _ := lru.New[uint64, []*catalog.Copy](cachedSlabs)
	suspected, _ := lru.New[uint64, time.Duration](recentSuspects)
	refreshed, _ := lru.New[uint64, time.Duration](recentSuspects)
	searched, _ := lru.New[uint64, time.Duration](recentSuspects)
	gone, _ := lru.New[uint64, struct{}](recentlyGone)
	primers, _ := lru.New[codec.PrimerHash, *codec.Primer](cachedPrimers)
	picker := placement.NewPicker(rt, metadata.Roster)
	return &Client{
		rt: rt, meta: metadata, session: session, stores: stores, logger: logger,
		picker: picker, stagingPicker: picker.ForStaging(), coder: slab.NewErasureCoder(), rebuilds: flow.NewSemaphore(rt, rebuildsAtOnce),
		longBlocks: flow.NewSemaphore(rt, longBlocksAtOnce), buffers: &rpc.BufferPool{}, laggards: newLaggards(),
		up:     health.NewLink(rt, health.LinkConfig{Silence: retryTimeout, FirstScout: allCopiesSilent}),
		down:   health.NewLink(rt, health.LinkConfig{Silence: retryTimeout}),
		places: places, suspected: suspected, refreshed: refreshed, searched: searched, gone: gone, primers: primers, requestsAtOnce: requestsAtOnce,
	}
}

// ForBulk returns a Client for work that moves many bytes and can wait. It is slower to go around a store.
func (c *Client) ForBulk() *Client {
	bulk := *c
	bulk.up = health.NewLink(c.rt, health.LinkConfig{Patient: true, Silence: retryTimeout, FirstScout: allCopiesSilent})
	bulk.down = health.NewLink(c.rt, health.LinkConfig{Patient: true, Silence: retryTimeout})
	bulk.requestsAtOnce = bulkRequestsAtOnce
	return &bulk
}

// WritesWait reports whether long writes wait for their turns, as the way to the stores is full.
func (c *Client) WritesWait() bool { return c.up.IsFull() }

// ReadsWait is WritesWait for the way back.
func (c *Client) ReadsWait() bool { return c.down.IsFull() }

// turnOn returns a transfer's turn on a link, which the access keys share.
func turnOn(ctx context.Context, link *health.Link, bytes int, stores ...string) *health.Turn {
	return link.Turn(keyring.From(ctx).FlowKey(), bytes, stores...)
}

func (c *Client) address(store string) string { return c.meta.Roster().Node(store).Target() }

// slowAfter is how long a store may take over so many bytes before another is tried.
func slowAfter(bytes int) time.Duration {
	const slowBytesPerSecond = 25 << 20
	return 40*time.Millisecond + time.Duration(bytes)*time.Second/slowBytesPerSecond
}

// A sound hard disk has a queue, and a hedge would lengthen those of others. So it gets more time:
// a little for a read or a staged batch, and much for a write of many megabytes.
const hardDiskGrace, hardDiskBulkGrace = 200 * time.Millisecond, 2 * time.Second

// graceOn returns the grace if one of the copies is on a hard disk, and otherwise zero.
func (c *Client) graceOn(grace time.Duration, copies ...*catalog.Copy) time.Duration {
	if slices.ContainsFunc(copies, c.onHardDisk) {
		return grace
	}
	return 0
}

func (c *Client) onHardDisk(held *catalog.Copy) bool {
	return c.meta.Roster().Node(held.Store).GetHardDisk()
}

// silentAfter is how long a read waits for all of a slab's stores before it looks the slab up again.
func silentAfter(bytes int) time.Duration { return 100 * slowAfter(bytes) }

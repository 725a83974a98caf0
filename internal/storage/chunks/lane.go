package chunks

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
)

const (
	// LongestSlabAge bounds how long a lane keeps writing one slab. Until the
	// slab is fenced it can be neither repaired nor rid of aborted repacks.
	LongestSlabAge = 30 * time.Second
	stagingSlabAge = 10 * time.Second

	fullSlabBytes = 128 << 20
	// fullSlabChunks bounds the work of closing or releasing a slab whose chunks are indexed.
	fullSlabChunks = 4096
)

// Lane writes one slab after another, one batch of chunks at a time. So the
// copies of a slab are equal up to its last acknowledged chunk, and a lane that
// meets trouble just leaves the slab: nobody has to agree on what follows there.
type Lane struct {
	client *Client
	kind   catalog.SlabKind
	code   entry.Code
	home   uint32
	// destination is the shard that an upload is expected to be committed in.
	destination uint32

	turn    *flow.Limit
	current *openSlab
	// lastBytes is the length of the slab before.
	lastBytes int64
	// left is closed when the lane leaves the current slab.
	left chan struct{}
}

// NewLane returns a lane for slabs of one kind, recorded in the given shard, or
// with zero in any.
func (c *Client) NewLane(kind catalog.SlabKind, home uint32) *Lane {
	return &Lane{client: c, kind: kind, home: home, turn: flow.NewSemaphore(c.rt, 1)}
}

// NewPackLane returns a lane for a repacker's output in a shard.
func (c *Client) NewPackLane(code entry.Code, home uint32) *Lane {
	lane := c.NewLane(catalog.SlabKind_SLAB_KIND_PACK, home)
	lane.code = code
	return lane
}

// NewUploadLane returns a lane for a long body that will probably be committed in the given shard.
func (c *Client) NewUploadLane(destination uint32) *Lane {
	lane := c.NewLane(catalog.SlabKind_SLAB_KIND_UPLOAD, 0)
	lane.destination = destination
	return lane
}

// excludedShards returns the shards that may not name a new slab: those that are down. A slab
// is repaired and deleted only once all others have fenced it, and should not wait for these.
// An upload cannot be written again, so it keeps its destination, which may be back in time.
func (l *Lane) excludedShards() (shards []uint32) {
	if l.kind == catalog.SlabKind_SLAB_KIND_PACK {
		return nil // Only its home shard may name it anyway.
	}
	for shard := uint32(1); int(shard) <= l.client.meta.Shards(); shard++ {
		if shard != l.destination && l.client.meta.IsDown(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Written is a chunk that is durable on all of its slab's stores.
type Written struct {
	*catalog.NewChunk
	slab *openSlab
}

// Release says that no further commit will name the chunk. It must be called
// once, whatever became of the commit. It deletes nothing: the slab is fenced,
// and then the shards' holds tell what is garbage.
func (w Written) Release() { w.slab.release() }

// Write makes each payload a chunk. It is done with the payloads when it returns.
func (l *Lane) Write(ctx context.Context, payloads [][]byte) ([]Written, error) {
	return l.WriteAtPace(ctx, payloads, Full)
}

// WriteAtPace is Write for background work.
func (l *Lane) WriteAtPace(ctx context.Context, payloads [][]byte, pace Pace) ([]Written, error) {
	c := l.client
	ctx, cancel := c.rt.WithTimeout(ctx, patience)
	defer cancel()
	turn, err := l.turn.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return nil, ErrUnavailable
	}
	defer turn.Release()
	if l.current != nil && l.worn(l.current) {
		l.leave()
	}
	landed, err := (&race{Lane: l, payloads: payloads, pace: pace}).run(ctx)
	if err != nil || landed.slab != l.current {
		l.leave()
	}
	if err != nil {
		return nil, err
	}
	if l.current == nil {
		l.enter(landed.slab)
	}
	written := make([]Written, len(payloads))
	for i, chunk := range landed.chunks {
		written[i] = Written{chunk, l.current}
		l.current.length = chunk.End
	}
	l.current.chunks += len(written)
	l.current.users.Add(int64(len(written)))
	return written, nil
}

// Close leaves the current slab. The lane may be used again.
func (l *Lane) Close() {
	turn, _ := l.turn.Acquire(context.Background(), flow.NoKey, 1) // Only its context could end the wait.
	defer turn.Release()
	l.leave()
}

func (l *Lane) worn(slab *openSlab) bool {
	picker := l.client.picker
	troubled := func(held *catalog.Copy) bool { return !picker.Responsive(held.Store) }
	isBack := func(shard uint32) bool { return !l.client.meta.IsDown(shard) }
	return slab.length*int64(l.code.Needed()) >= fullSlabBytes || l.client.session.Outdated(slab.record.Serial) ||
		slices.ContainsFunc(slab.record.ExcludedShards, isBack) ||
		l.kind != catalog.SlabKind_SLAB_KIND_STAGING && slab.chunks >= fullSlabChunks ||
		slices.ContainsFunc(slab.record.Copies, troubled) && picker.Pick(l.code, l.code.Width()) != nil
}

func (l *Lane) enter(slab *openSlab) {
	left, age := make(chan struct{}), LongestSlabAge
	if l.kind == catalog.SlabKind_SLAB_KIND_STAGING {
		age = stagingSlabAge
	}
	l.current, l.left = slab, left
	l.client.rt.Go(func() {
		if !l.client.rt.Wait(context.Background(), left, age) {
			l.Close()
		}
	})
}

func (l *Lane) leave() {
	if l.current != nil {
		l.current.release()
		l.current, l.lastBytes = nil, l.current.length
		close(l.left)
	}
}

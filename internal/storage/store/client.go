package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/storage/slab"
)

// Client talks to stores. It tries each request once.
type Client struct {
	Network rpc.Network
	// Timeline returns the timeline of a shard whose orders this client carries: to
	// seal, fetch or delete. It is nil in a process that gives none.
	Timeline func(shard uint32) uint64
}

func (c Client) timelineOf(id *CopyID) uint64 {
	if c.Timeline == nil {
		return 0
	}
	return c.Timeline(entry.ShardOf(id.GetSlab()))
}

// Append adds whole frames at the exact end of a copy. A store that has
// restarted since the copy was created answers ErrClosed.
func (c Client) Append(ctx context.Context, address string, request *AppendRequest) error {
	return c.call(ctx, address, routeForSize(appendRoute, int64(len(request.Frames))), request, &Ack{})
}

// Read returns the requested ranges one after another. The caller verifies them.
func (c Client) Read(ctx context.Context, address string, request *ReadRequest) ([]byte, error) {
	pooled, err := c.ReadPooled(ctx, address, request)
	return pooled.GetFrames(), err
}

// PooledBuffer is what a store has read, in memory that can serve another read.
type PooledBuffer struct {
	ReadResponse
	release func()
}

// SetRelease implements rpc.PooledResponse.
func (b *PooledBuffer) SetRelease(release func()) { b.release = release }

// Release ends the use of the frames.
func (b *PooledBuffer) Release() {
	if b.release != nil {
		b.release()
	}
	b.Frames, b.release = nil, nil
}

// ReadPooled is Read for a caller that is soon done with the bytes. After an error
// the buffer is empty.
func (c Client) ReadPooled(ctx context.Context, address string, request *ReadRequest) (*PooledBuffer, error) {
	total, err := request.totalBytes()
	if err != nil {
		return &PooledBuffer{}, err
	}
	response := &PooledBuffer{}
	if err := c.call(ctx, address, routeForSize(readRoute, total), request, response); err != nil {
		return &PooledBuffer{}, err
	}
	if request.Hashed {
		total = sha256.Size
	}
	if int64(len(response.Frames)) != total {
		return &PooledBuffer{}, fmt.Errorf("store %s sent %d bytes for %d: %w", address, len(response.Frames), total, ErrDamaged)
	}
	return response, nil
}

// Seal ends a copy's appends and makes it durable in the given shape.
func (c Client) Seal(ctx context.Context, address string, request *ShapeRequest) error {
	request.Timeline = c.timelineOf(request.Id)
	return c.call(ctx, address, sealRoute, request, &Ack{})
}

// Stop ends a copy's appends for good, cuts nothing off, and describes it. It is a seal to a length that no copy has.
func (c Client) Stop(ctx context.Context, address string, id *CopyID) (*CopyInfo, error) {
	if err := c.Seal(ctx, address, &ShapeRequest{Id: id, Shape: &Shape{Length: slab.MaxLength}}); err != nil && !errors.Is(err, ErrMissing) {
		return nil, err
	}
	infos, err := c.Stat(ctx, address, []*CopyID{id})
	if err != nil {
		return nil, err
	}
	return infos[0], nil
}

// Verify has the store check every frame of a copy.
func (c Client) Verify(ctx context.Context, address string, request *ShapeRequest) error {
	return c.call(ctx, address, verifyRoute, request, &Ack{})
}

// Fetch has the store make a durable, verified copy out of other stores'.
// ErrMissing and ErrDamaged mean that every source answered, and none had some frame.
func (c Client) Fetch(ctx context.Context, address string, request *FetchRequest) error {
	_, err := c.FetchConfirmed(ctx, address, request)
	return err
}

// FetchConfirmed is Fetch, and also reports whether a forgery by one source would have shown.
func (c Client) FetchConfirmed(ctx context.Context, address string, request *FetchRequest) (bool, error) {
	request.Timeline = c.timelineOf(request.Id)
	var response Ack
	err := c.call(ctx, address, fetchRoute, request, &response)
	return response.Confirmed, err
}

// Delete durably removes up to MaxCopies copies of one home shard, whether or not they are there.
func (c Client) Delete(ctx context.Context, address string, ids []*CopyID) error {
	request := &CopyList{Ids: ids}
	if len(ids) > 0 {
		request.Timeline = c.timelineOf(ids[0])
	}
	return c.call(ctx, address, deleteRoute, request, &Ack{})
}

// Purge succeeds once a store has deleted all that no record wants. It needs protocol.ConfirmedReclaims.
func (c Client) Purge(ctx context.Context, address string) error {
	return c.call(ctx, address, purgeRoute, &PurgeRequest{}, &Ack{})
}

// Stat describes up to MaxCopies copies, in the order asked.
func (c Client) Stat(ctx context.Context, address string, ids []*CopyID) ([]*CopyInfo, error) {
	var response CopyInfoList
	if err := c.call(ctx, address, statRoute, &CopyList{Ids: ids}, &response); err != nil {
		return nil, err
	}
	if len(response.Copies) != len(ids) {
		return nil, fmt.Errorf("store %s described %d copies for %d", address, len(response.Copies), len(ids))
	}
	return response.Copies, nil
}

// Find describes all the copies that a store has of up to MaxCopies slabs.
func (c Client) Find(ctx context.Context, address string, slabs []uint64) ([]*CopyInfo, error) {
	return c.find(ctx, address, &FindRequest{Slabs: slabs})
}

// FindConclusively is Find for one slab, but fails if the store's real disk may have other copies than its folder.
func (c Client) FindConclusively(ctx context.Context, address string, slab uint64) ([]*CopyInfo, error) {
	return c.find(ctx, address, &FindRequest{Slabs: []uint64{slab}, Conclusive: true})
}

func (c Client) find(ctx context.Context, address string, request *FindRequest) ([]*CopyInfo, error) {
	var response CopyInfoList
	if err := c.call(ctx, address, findRoute, request, &response); err != nil {
		return nil, err
	}
	return response.Copies, nil
}

// List returns a page of a store's copies. The limit is at most MaxCopies,
// which zero also stands for; a shorter page is the last.
func (c Client) List(ctx context.Context, address string, request *ListRequest) ([]*CopyInfo, error) {
	var response CopyInfoList
	if err := c.call(ctx, address, listRoute, request, &response); err != nil {
		return nil, err
	}
	if err := request.checkPage(response.Copies); err != nil {
		return nil, fmt.Errorf("store %s: %w", address, err)
	}
	return response.Copies, nil
}

// InventoryDigest sums up the copies that a store has of one shard's slabs.
func (c Client) InventoryDigest(ctx context.Context, address string, shard uint32) (*InventoryDigestResponse, error) {
	response := &InventoryDigestResponse{}
	return response, c.call(ctx, address, inventoryDigestRoute, &InventoryDigestRequest{Shard: shard}, response)
}

// Witness tells a store how far some groups have come, and returns all the points that it has then.
func (c Client) Witness(ctx context.Context, address string, request *timeline.Updates) (*timeline.Points, error) {
	return c.points(ctx, address, witnessRoute, request)
}

// Seen returns what a store has of some groups, or without any of all that it has heard of.
func (c Client) Seen(ctx context.Context, address string, groups ...uint32) (*timeline.Points, error) {
	return c.points(ctx, address, seenRoute, &SeenRequest{Groups: groups})
}

func (c Client) points(ctx context.Context, address string, route rpc.Route, request rpc.Message) (*timeline.Points, error) {
	seen := &timeline.Points{}
	if err := c.Network.Call(ctx, address, route, request, seen); err != nil {
		return nil, fmt.Errorf("%s at %s: %w", route.Name, address, err)
	}
	return seen, nil
}

type refusable interface {
	rpc.Message
	GetRefusal() Refusal
}

func (c Client) call(ctx context.Context, address string, route rpc.Route, request rpc.Message, response refusable) error {
	err := c.Network.Call(ctx, address, route, request, response)
	if err == nil {
		err = response.GetRefusal().asError()
	}
	if err != nil {
		return fmt.Errorf("%s at %s: %w", route.Name, address, err)
	}
	return nil
}

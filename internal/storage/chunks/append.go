package chunks

import (
	"context"
	"errors"
	"slices"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

// Pace says how a write presses on the disks.
type Pace int

const (
	// Full syncs once, at the end.
	Full Pace = iota
	// Yielding syncs small slices one by one. Users' fsyncs queue behind whatever the
	// disk has been given, and so are never behind much. On a hard disk, where each sync costs seeks, it is Full.
	Yielding
	// Freeing is Full, and goes on into the emergency space of full stores.
	Freeing
)

// warmCopy is the copy of a slab that readers ask first, and the only one that stays
// in its store's memory: three of a kind would cut the cluster's cache to a third.
// Staging slabs are exempt, being read all over and soon gone. Of a striped slab
// the data fragments stay, and the parity does not.
const warmCopy = 0

const shortSliceBytes, longSliceBytes = 512 << 10, 2 << 20

// append sends frames to one copy in slices, so that network and disk work at the same time.
func (c *Client) append(ctx context.Context, to *openSlab, copyIndex int, offset int64, frames []byte, growthBytes int, pace Pace) error {
	record := to.record
	held, synced := record.Copies[copyIndex], store.Durability_DURABILITY_SYNCED
	if copyIndex >= warmCopy+record.Code.Needed() && record.Kind != catalog.SlabKind_SLAB_KIND_STAGING {
		synced = store.Durability_DURABILITY_SYNCED_UNCACHED
	}
	mostBytes, durability := longSliceBytes, store.Durability_DURABILITY_DEFERRED
	if pace == Yielding && !c.onHardDisk(held) {
		mostBytes, durability = shortSliceBytes, synced
	}
	for len(frames) > 0 {
		sliceBytes := shortSliceBytes
		if len(frames) > sliceBytes {
			sliceBytes = c.up.SliceBytes(shortSliceBytes, mostBytes)
		}
		request := &store.AppendRequest{Id: &store.CopyID{Slab: record.Id, Copy: held.Id}, Offset: offset, Durability: durability, SpaceClass: spaceClassFor(record, pace)}
		request.MayGetGaps = record.Kind == catalog.SlabKind_SLAB_KIND_PACK
		if offset == 0 {
			request.ExpectedBytes, request.UnlessEmptied = to.expectedBytes, slices.Contains(to.anchors, held.Store)
		}
		if request.Frames, frames = slab.CutFrames(frames, sliceBytes); len(frames) == 0 {
			request.Durability, request.GrowthBytes = synced, uint32(growthBytes)
		}
		if err := c.sendSlice(ctx, held.Store, request); err != nil {
			return err
		}
		offset += int64(len(request.Frames))
	}
	return nil
}

// sendSlice repeats a call whose connection broke. A failure would cost a new slab, and each shard a fence for the old one.
func (c *Client) sendSlice(ctx context.Context, to string, request *store.AppendRequest) error {
	const mostCalls = 3
	for calls := 1; ; calls++ {
		err := c.up.Carry(to, len(request.Frames), func() error { return c.stores.Append(ctx, c.address(to), request) })
		if !errors.Is(err, rpc.ErrBroken) || calls == mostCalls {
			return err
		}
		request.Repeat = true
	}
}

func spaceClassFor(record *catalog.Slab, pace Pace) store.SpaceClass {
	switch {
	case pace == Freeing:
		return store.SpaceClass_SPACE_CLASS_EMERGENCY
	case record.Kind == catalog.SlabKind_SLAB_KIND_STAGING:
		return store.SpaceClass_SPACE_CLASS_STAGED
	}
	return store.SpaceClass_SPACE_CLASS_NORMAL
}

package chunks

import (
	"context"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/slab"
	"fernhill.example/quarry/internal/store"
	"fernhill.example/quarry/internal/task"
)

// flight is one attempt to append some chunks to all copies of one slab.
type flight struct {
	slab   *openSlab
	chunks []*catalog.NewChunk

	mu      sync.Mutex
	waiting []string
	err     error
}

// launch starts the appends, and notifies changed when all have succeeded or one has failed.
func (c *Client) launch(ctx context.Context, to *openSlab, payloads [][]byte, changed task.Signal) *flight {
	id, offset := to.record.Id, to.length
	f := &flight{slab: to, chunks: make([]*catalog.NewChunk, len(payloads))}
	frames := make([]byte, 0, storedLength(payloads))
	for i, payload := range payloads {
		chunk := &entry.Chunk{
			Slab: id, Offset: offset + int64(len(frames)), Length: int64(len(payload)),
			Checksum: slab.Checksum(0, payload), Staged: to.record.Kind == catalog.SlabKind_SLAB_KIND_STAGING,
		}
		frames = slab.AppendChunk(frames, id, chunk.Offset, payload)
		f.chunks[i] = &catalog.NewChunk{Chunk: chunk, Serial: to.record.Serial, End: offset + int64(len(frames))}
	}
	for _, place := range to.record.Copies {
		f.waiting = append(f.waiting, place.Store)
	}
	for _, place := range to.record.Copies {
		c.rt.Go(func() {
			err := c.append(ctx, to.record, place, offset, frames)
			if err != nil && ctx.Err() == nil {
				c.picker.Avoid(place.Store)
			}
			if f.answered(place.Store, err) {
				changed.Notify()
			}
		})
	}
	return f
}

// append sends frames to one copy in slices, so that network and disk work at the
// same time. A repacker's are small and synced one by one: users' fsyncs queue behind
// whatever the disk has been given, and so are never behind much.
func (c *Client) append(ctx context.Context, record *catalog.Slab, place *catalog.Copy, offset int64, frames []byte) error {
	sliceBytes, durability := 2<<20, store.Durability_DURABILITY_DEFERRED
	if record.Kind == catalog.SlabKind_SLAB_KIND_PACK {
		sliceBytes, durability = 512<<10, store.Durability_DURABILITY_SYNCED
	}
	for len(frames) > 0 {
		request := &store.AppendRequest{Id: &store.CopyID{Slab: record.Id, Copy: place.Id}, Offset: offset, Durability: durability}
		if request.Frames, frames = slab.CutFrames(frames, sliceBytes); len(frames) == 0 {
			request.Durability = store.Durability_DURABILITY_SYNCED
		}
		if err := c.stores.Append(ctx, c.address(place.Store), request); err != nil {
			return err
		}
		offset += int64(len(request.Frames))
	}
	return nil
}

// answered reports whether the flight is now over.
func (f *flight) answered(name string, err error) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting = slices.DeleteFunc(f.waiting, func(waiting string) bool { return waiting == name })
	if f.err == nil {
		f.err = err
	}
	return f.err != nil || len(f.waiting) == 0
}

// state returns the stores that have not answered, and the first failure.
func (f *flight) state() ([]string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.waiting), f.err
}

func storedLength(payloads [][]byte) (length int64) {
	for _, payload := range payloads {
		length += slab.StoredLength(int64(len(payload)))
	}
	return length
}

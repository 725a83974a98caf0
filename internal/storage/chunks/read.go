package chunks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/slab"
)

const (
	requestBytes   = 1 << 20
	requestParts   = 1024
	requestsAtOnce = 8
	// fetchedBlockBytes bounds the stored blocks that one read has in memory. A few
	// bytes of a file can need a whole block.
	fetchedBlockBytes = 4 << 20
	decodesAtOnce     = 4
)

// Part is an extent of at most MaxLength, and where its bytes are to go.
type Part struct {
	*entry.Extent
	Into []byte
}

func (p Part) frames() (offset, length, skip int64) {
	return slab.Locate(p.Chunk.Offset, p.Chunk.Length, p.Skip, p.Length)
}

func (p Part) matchesCommit() bool {
	return p.Length != p.Chunk.Length || slab.Checksum(0, p.Into) == p.Chunk.Checksum
}

// ReadError is the only error of Read. The parts in all other slabs were filled.
type ReadError struct {
	Slabs []uint64
	Cause error
}

func (e *ReadError) Error() string { return e.Cause.Error() }
func (e *ReadError) Unwrap() error { return e.Cause }

func (e *ReadError) has(slab uint64) bool { return slices.Contains(e.Slabs, slab) }

func (e *ReadError) add(slab uint64, cause error) {
	if !e.has(slab) {
		e.Slabs, e.Cause = append(e.Slabs, slab), cmp.Or(e.Cause, cause)
	}
}

// Read fills the parts with verified bytes, and uses the slice up. Of a compressed
// chunk it fetches the blocks that the parts touch, each once.
func (c *Client) Read(ctx context.Context, parts []Part) error {
	blocks := blocksOf(parts)
	plain := slices.DeleteFunc(parts, func(p Part) bool { return p.Chunk.Compression != nil })
	var failure ReadError
	for len(plain) > 0 || len(blocks) > 0 {
		count, bytes := 0, 0
		for ; count < len(blocks) && bytes < fetchedBlockBytes; count++ {
			bytes += int(blocks[count].StoredLength())
		}
		batch, buffer := blocks[:count], c.buffers.Get(bytes)
		c.readStored(ctx, append(plain, storedParts(batch, *buffer)...), &failure)
		errs := make([]error, count)
		task.Each(c.rt, count, decodesAtOnce, func(i int) {
			if !failure.has(batch[i].chunk.Slab) {
				errs[i] = batch[i].decode()
			}
		})
		for i, err := range errs {
			if err != nil {
				failure.add(batch[i].chunk.Slab, err)
			}
		}
		c.buffers.Put(buffer)
		plain, blocks = nil, slices.DeleteFunc(blocks[count:], func(b *block) bool { return failure.has(b.chunk.Slab) })
	}
	if failure.Cause == nil {
		return nil
	}
	return &failure
}

// readStored fills parts that count their chunks' stored bytes. It makes every request
// once before it repeats any, or a lost slab would use up the time that the others have.
func (c *Client) readStored(ctx context.Context, parts []Part, failure *ReadError) {
	ctx, cancel := c.rt.WithTimeout(ctx, retryTimeout)
	defer cancel()
	backoff := task.Backoff{First: 20 * time.Millisecond, Longest: time.Second}
	for requests := requestsFor(parts); len(requests) > 0; {
		errs := make([]error, len(requests))
		task.Each(c.rt, len(requests), requestsAtOnce, func(i int) { requests[i], errs[i] = c.readSlab(ctx, requests[i]) })
		hopeful := func(err error) bool { return err != nil && !errors.Is(err, ErrGone) }
		again := slices.ContainsFunc(errs, hopeful) && backoff.Sleep(ctx, c.rt)
		var repeated [][]Part
		for i, err := range errs {
			if err == nil {
				continue
			}
			switch id := requests[i][0].Chunk.Slab; {
			case !hopeful(err):
				failure.add(id, err)
			case again:
				repeated = append(repeated, requests[i])
			default:
				failure.add(id, fmt.Errorf("%w with slab %x: %w", ErrUnavailable, id, err))
			}
		}
		requests = repeated
	}
}

// requestsFor sorts the parts, and cuts them into runs that lie in one slab.
func requestsFor(parts []Part) (requests [][]Part) {
	slices.SortFunc(parts, func(a, b Part) int {
		return cmp.Or(compareChunks(a.Chunk, b.Chunk), cmp.Compare(a.Skip, b.Skip))
	})
	for len(parts) > 0 {
		count, bytes := 0, int64(0)
		for count < min(len(parts), requestParts) && bytes < requestBytes && parts[count].Chunk.Slab == parts[0].Chunk.Slab {
			_, length, _ := parts[count].frames()
			bytes += length
			count++
		}
		requests, parts = append(requests, parts[:count:count]), parts[count:]
	}
	return requests
}

// readSlab tries the copies where the slab was last seen. With an error it returns
// the parts that are still to be filled, and the next try looks the slab up again.
func (c *Client) readSlab(ctx context.Context, parts []Part) ([]Part, error) {
	chunk := parts[0].Chunk
	copies, err := c.locate(ctx, chunk.Slab)
	if err == nil && chunk.Code.Striped() {
		err = c.readStripe(ctx, copies, parts)
	} else if err == nil {
		parts, err = c.readCopies(ctx, copies, parts)
	}
	if err != nil {
		c.places.Remove(chunk.Slab)
	}
	return parts, err
}

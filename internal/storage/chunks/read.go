package chunks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/health"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	requestBytes   = 1 << 20
	requestParts   = 1024
	requestsAtOnce = 8
	// A repack's round gathers small pieces from hundreds of staging slabs, so its time goes into round trips.
	bulkRequestsAtOnce = 32
	// fetchedBlockBytes bounds the stored blocks that one read has in memory. A few
	// bytes of a file can need a whole block.
	fetchedBlockBytes = 4 << 20
	// longBlocksAtOnce bounds the reads of a process that need a whole chunk as one block.
	longBlocksAtOnce = 8
	// mostSingleFrames is how many frames that have failed by themselves are asked for singly again.
	// More are no scattered damage, and each of their requests would also look the slab up.
	mostSingleFrames = 32
)

// Part is an extent of at most MaxLength, and where its bytes are to go.
type Part struct {
	*entry.Extent
	Into []byte
}

func (p Part) frames() (offset, length, skip int64) {
	return slab.Locate(p.Chunk.Offset, p.Chunk.Length, p.Skip, p.Length)
}

// ReadError is the only error of Read. All bytes that it has not missed were filled.
type ReadError struct {
	Slabs []uint64
	Cause error
	// chunks holds the ranges of their stored bytes that were not filled. hopeless holds the slabs that
	// failed for another reason than damage, which would keep a further read waiting in vain.
	chunks   map[entry.ChunkPlace][]slab.Span
	hopeless map[uint64]bool
	// mayReturn holds the slabs that failed for another reason than a certain loss.
	mayReturn map[uint64]bool
}

func (e *ReadError) Error() string { return e.Cause.Error() }
func (e *ReadError) Unwrap() error { return e.Cause }

// Missed reports whether some part of a chunk was not filled.
func (e *ReadError) Missed(chunk *entry.Chunk) bool {
	return e.missedStored(chunk, 0, chunk.Length)
}

// MayReturn reports whether some part of a chunk was missed that a later read may get.
func (e *ReadError) MayReturn(chunk *entry.Chunk) bool {
	return e.Missed(chunk) && e.mayReturn[chunk.Slab]
}

func (e *ReadError) missedStored(chunk *entry.Chunk, from, to int64) bool {
	return slices.ContainsFunc(e.chunks[chunk.Place()], func(s slab.Span) bool { return s.Offset < to && from < s.End() })
}

// Filled returns the runs of an extent that were filled. If its chunk was missed for another
// reason than damage there are none, as all of it may be read later.
func (e *ReadError) Filled(x *entry.Extent) (runs []*entry.Extent) {
	if !e.Missed(x.Chunk) {
		return []*entry.Extent{x}
	} else if e.hopeless[x.Chunk.Slab] {
		return nil
	}
	origin, from := x.Offset-x.Skip, x.Offset
	endRun := func(to int64) {
		if run := x.Clip(from, to); from < to && run != nil {
			runs = append(runs, run)
		}
	}
	for position := x.Skip; position < x.Skip+x.Length; {
		piece := pieceAt(x.Chunk, position)
		if e.missedStored(x.Chunk, piece.StoredFrom, piece.StoredTo) {
			endRun(origin + position)
			from = origin + piece.To
		}
		position = piece.To
	}
	endRun(x.End())
	return runs
}

// FilledAll reports whether no byte of an extent was missed.
func (e *ReadError) FilledAll(x *entry.Extent) bool {
	runs := e.Filled(x)
	return len(runs) == 1 && runs[0].Length == x.Length
}

// pieceAt returns the least of a chunk that can be read by itself: a compressed block, or else a frame.
func pieceAt(chunk *entry.Chunk, position int64) entry.Block {
	if hasBlocks(chunk) {
		return blockAt(chunk, position)
	}
	share := chunk.Code.Share(chunk.Length)
	within := position % share
	from := position - within%slab.FramePayloadBytes
	to := min(from+slab.FramePayloadBytes, position-within+share)
	return entry.Block{From: from, To: to, StoredFrom: from, StoredTo: to}
}

func (e *ReadError) add(chunk *entry.Chunk, from, length int64, cause error) {
	if e.Cause == nil {
		e.Cause, e.chunks, e.hopeless, e.mayReturn = cause, map[entry.ChunkPlace][]slab.Span{}, map[uint64]bool{}, map[uint64]bool{}
	}
	if !slices.Contains(e.Slabs, chunk.Slab) {
		e.Slabs = append(e.Slabs, chunk.Slab)
	}
	place := chunk.Place()
	e.chunks[place] = append(e.chunks[place], slab.Span{Offset: from, Length: length})
	e.hopeless[chunk.Slab] = e.hopeless[chunk.Slab] || !errors.Is(cause, store.ErrDamaged) && !errors.Is(cause, ErrLost)
	e.mayReturn[chunk.Slab] = e.mayReturn[chunk.Slab] || !errors.Is(cause, ErrLost)
}

func (e *ReadError) addAll(parts []Part, cause error) {
	for _, part := range parts {
		e.add(part.Chunk, part.Skip, part.Length, cause)
	}
}

// givesUp reports whether a block is not worth fetching any more.
func (e *ReadError) givesUp(b *block) bool {
	if e.hopeless[b.chunk.Slab] {
		e.add(b.chunk, b.StoredFrom, b.StoredLength(), e.Cause)
	}
	return e.hopeless[b.chunk.Slab]
}

// Read fills the parts with verified bytes, and uses the slice up. Of a compressed
// chunk it fetches the blocks that the parts touch, each once.
func (c *Client) Read(ctx context.Context, parts []Part) error {
	memory := blockMemories.Get().(*blockMemory)
	defer memory.release()
	blocks := memory.blocksOf(parts)
	plain := slices.DeleteFunc(parts, func(p Part) bool { return hasBlocks(p.Chunk) })
	var failure ReadError
	for len(plain) > 0 || len(blocks) > 0 {
		count, bytes := 0, 0
		for ; count < len(blocks) && bytes < fetchedBlockBytes; count++ {
			bytes += int(blocks[count].StoredLength())
		}
		turn := c.longBlocks.Claim(flow.NoKey)
		if bytes >= MaxLength {
			_ = turn.Grow(ctx, 1) // If the context has ended, so does the read.
		}
		batch, buffer := blocks[:count], c.buffers.Get(bytes)
		c.readStored(ctx, memory.storedParts(plain, batch, *buffer), &failure)
		c.decodeAll(ctx, batch, &failure)
		c.buffers.Put(buffer)
		turn.Release()
		plain, blocks = nil, slices.DeleteFunc(blocks[count:], failure.givesUp)
	}
	if failure.Cause == nil {
		return nil
	}
	return &failure
}

// readStored fills parts that count their chunks' stored bytes. It makes every request
// once before it repeats any, or a lost slab would use up the time that the others have.
func (c *Client) readStored(ctx context.Context, parts []Part, failure *ReadError) {
	ctx, cancel := c.down.WithRunningTime(ctx, retryTimeout, lengthOf(parts))
	defer cancel()
	backoff := task.Backoff{First: 20 * time.Millisecond, Longest: time.Second}
	var cut []Part
	isFrame := map[*entry.Extent]bool{}
	for requests, tries := requestsFor(parts), 1; len(requests) > 0; tries++ {
		errs := make([]error, len(requests))
		task.Each(c.rt, len(requests), c.requestsAtOnce, func(i int) { requests[i], errs[i] = c.readSlab(ctx, requests[i], tries) })
		hopeful := func(err error) bool { return err != nil && !errors.Is(err, ErrGone) }
		again := slices.ContainsFunc(errs, hopeful) && backoff.Sleep(ctx, c.rt)
		var repeated, singly [][]Part
		var failedFrames []Part
		for i, err := range errs {
			if err == nil {
				continue
			}
			switch id := requests[i][0].Chunk.Slab; {
			case !hopeful(err):
				failure.addAll(requests[i], err)
			case !again:
				failure.addAll(requests[i], fmt.Errorf("%w with slab %x: %w", ErrUnavailable, id, err))
			case isFrame[requests[i][0].Extent]:
				failedFrames = append(failedFrames, requests[i]...)
			// A copy that is missing at the first try has most likely been moved.
			case errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrMissing) && tries > 1:
				singly, cut = appendFrames(singly, requests[i]), append(cut, requests[i]...)
			default:
				repeated = append(repeated, requests[i])
			}
		}
		for _, request := range singly {
			isFrame[request[0].Extent] = true
		}
		requests = slices.Concat(repeated, singly, requestsForFailed(c.dropLost(ctx, failedFrames, failure)))
	}
	for _, part := range cut {
		if !failure.Missed(part.Chunk) && !part.matchesCommit() {
			failure.add(part.Chunk, part.Skip, part.Length, fmt.Errorf("%w with slab %x: %w", ErrUnavailable, part.Chunk.Slab, store.ErrDamaged))
		}
	}
}

func lengthOf(parts []Part) (bytes int) {
	for _, part := range parts {
		bytes += int(part.Length)
	}
	return bytes
}

// appendFrames appends one request for each frame that the parts touch. A request fails
// on a store as a whole, so in a larger one damage in different places would add up.
func appendFrames(requests [][]Part, parts []Part) [][]Part {
	for _, part := range parts {
		share := part.Chunk.Code.Share(part.Chunk.Length)
		for done := int64(0); done < part.Length; {
			within := (part.Skip + done) % share
			length := min(part.Length-done, share-within, slab.FramePayloadBytes-within%slab.FramePayloadBytes)
			frame := Part{&entry.Extent{Chunk: part.Chunk, Skip: part.Skip + done, Length: length}, part.Into[done : done+length]}
			requests, done = append(requests, []Part{frame}), done+length
		}
	}
	return requests
}

// requestsForFailed returns the next requests for frames that have had requests of their own in vain.
func requestsForFailed(frames []Part) [][]Part {
	if len(frames) > mostSingleFrames {
		return requestsFor(frames)
	}
	return slices.Collect(slices.Chunk(frames, 1))
}

// telling chooses between two stores' failures. That of a store which has answered says more than another's silence.
func telling(earlier, later error) error {
	if errors.Is(earlier, store.ErrDamaged) || errors.Is(earlier, store.ErrMissing) && !errors.Is(later, store.ErrDamaged) {
		return earlier
	}
	return later
}

// requestsFor sorts the parts, and cuts them into runs that lie in one slab.
func requestsFor(parts []Part) (requests [][]Part) {
	slices.SortFunc(parts, func(a, b Part) int {
		return cmp.Or(compareChunks(a.Chunk, b.Chunk), cmp.Compare(a.Skip, b.Skip))
	})
	for len(parts) > 0 {
		count, spans, bytes := 0, 0, int64(0)
		for last := (slab.Span{}); count < len(parts) && spans < requestParts && bytes < requestBytes && parts[count].Chunk.Slab == parts[0].Chunk.Slab; count++ {
			if offset, length, _ := parts[count].frames(); last != (slab.Span{Offset: offset, Length: length}) { // As spanList.add does.
				last, spans, bytes = slab.Span{Offset: offset, Length: length}, spans+1, bytes+length
			}
		}
		requests, parts = append(requests, parts[:count:count]), parts[count:]
	}
	return requests
}

// readSlab tries the copies where the slab was last seen. With an error it returns
// the parts that are still to be filled, and the next try looks the slab up again.
func (c *Client) readSlab(ctx context.Context, parts []Part, try int) ([]Part, error) {
	chunk := parts[0].Chunk
	copies, err := c.locate(ctx, chunk)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	places := &placesInUse{client: c, chunk: chunk, copies: copies, abandon: cancel}
	if bytes := lengthOf(parts); len(copies) > 0 && try == 1 && bytes > health.LongCallBytes { // A wait starts the timeout anew, so only the first try has one.
		places.onLink = turnOn(ctx, c.down, bytes, c.byPreference(copies, warmCopy)[0].Store)
		defer places.onLink.Leave()
		err = places.onLink.Await(ctx)
	}
	if err == nil && chunk.Code.Striped() {
		err = c.readStripe(ctx, places, parts)
	} else if err == nil {
		parts, err = c.readCopies(ctx, places, parts)
	}
	if err != nil && errors.Is(context.Cause(ctx), errMoved) {
		return parts, errMoved
	} else if err != nil {
		c.places.Remove(chunk.Slab)
	}
	return parts, err
}

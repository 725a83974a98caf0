package files

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/storage/chunks"
)

const (
	// A client that takes longer than slowClient for a chunk or a window gets no shared memory for the next.
	slowClient = 2 * time.Second
	// spillBufferBytes is all the memory that a body has while it goes by way of the disk.
	spillBufferBytes = 64 << 10
)

// errBodyEnded is not io.EOF, which a damaged temporary file would give too.
var errBodyEnded = errors.New("the body has ended")

// chunker cuts a long body into chunks. A chunk gathers in memory if there is some
// and the client is quick, and otherwise spills to a temporary file. So when slow
// clients have taken the memory, other uploads get slower but are not refused.
type chunker struct {
	*receiver
	from        *bufio.Reader
	chunkLength int64
	slow        bool
	onDisk      scratchFile
}

// bufferedChunk is a chunk in memory, until it is released.
type bufferedChunk struct {
	data    []byte
	release func()
}

func (r *receiver) newChunker(ctx context.Context, from io.Reader, chunkLength int64) (*chunker, error) {
	onDisk, err := r.scratch.newFile(ctx)
	return &chunker{receiver: r, from: bufio.NewReaderSize(from, 1), chunkLength: chunkLength, onDisk: onDisk}, err
}

// next returns errBodyEnded at the end of the body.
func (in *chunker) next(ctx context.Context) (bufferedChunk, error) {
	if _, err := in.from.Peek(1); err == io.EOF {
		return bufferedChunk{}, errBodyEnded
	} else if err != nil {
		return bufferedChunk{}, brokenBody(err)
	}
	began := in.rt.Elapsed()
	memory := in.streamMemory.Claim(flowKeyOf(ctx))
	if in.slow || !memory.TryGrow(2*in.chunkLength) { // The chunk, and its frames.
		length, sum, err := in.gatherOnDisk()
		if in.slow = in.rt.Elapsed()-began > slowClient; err != nil {
			return bufferedChunk{}, err
		}
		return in.drain(ctx, length, sum)
	}
	chunk := in.newBufferedChunk(memory.Release)
	var err error
	if chunk.data, err = fill(chunk.data, in.from); err != nil {
		chunk.release()
		return bufferedChunk{}, brokenBody(err)
	}
	in.slow = in.rt.Elapsed()-began > slowClient
	return chunk, nil
}

func (in *chunker) newBufferedChunk(giveBack func()) bufferedChunk {
	if in.chunkLength < chunks.MaxLength {
		return bufferedChunk{make([]byte, in.chunkLength), giveBack} // The pool's would be up to twice what was reserved.
	}
	buffer := in.buffers.Get(chunks.MaxLength)
	return bufferedChunk{*buffer, func() {
		in.buffers.Put(buffer)
		giveBack()
	}}
}

func (in *chunker) gatherOnDisk() (length int64, sum uint64, err error) {
	hash := xxhash.New()
	for buffer := make([]byte, spillBufferBytes); length < in.chunkLength; {
		data, err := fill(buffer[:min(spillBufferBytes, in.chunkLength-length)], in.from)
		if err != nil {
			return 0, 0, brokenBody(err)
		}
		if len(data) == 0 {
			break
		}
		if err := in.onDisk.writeAt(data, length); err != nil {
			return 0, 0, fmt.Errorf("%w: neither memory nor disk for a long body: %s", ErrOverloaded, err.Error())
		}
		_, _ = hash.Write(data) // It cannot fail.
		length += int64(len(data))
	}
	return length, hash.Sum64(), nil
}

// drain waits only for chunks that the stores are taking, never for a client.
func (in *chunker) drain(ctx context.Context, length int64, sum uint64) (bufferedChunk, error) {
	permit, err := in.draining.Acquire(ctx, flowKeyOf(ctx), 1)
	if err != nil {
		return bufferedChunk{}, err
	}
	chunk := in.newBufferedChunk(permit.Release)
	chunk.data = chunk.data[:length]
	if err := in.onDisk.readAt(chunk.data, 0, sum); err != nil {
		chunk.release()
		return bufferedChunk{}, fmt.Errorf("read a chunk of a long body back: %w", err)
	}
	return chunk, nil
}

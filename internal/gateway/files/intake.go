package files

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"fernhill.example/quarry/internal/storage/chunks"
)

const (
	// slowClient is how long a chunk or a window may take a client that gets memory for the next.
	slowClient = 2 * time.Second
	// dripBytes is all the memory that a body has while it goes by way of the disk.
	dripBytes = 64 << 10
)

// errBodyEnded is not io.EOF, which a damaged temporary file would give too.
var errBodyEnded = errors.New("the body has ended")

// intake cuts a long body into chunks. A chunk gathers in memory if there is some
// and the client is quick, and otherwise in a temporary file. So slow clients, however
// many, cost the others a detour and never a refusal.
type intake struct {
	*Service
	from        *bufio.Reader
	chunkLength int64
	slow        bool
	onDisk      scratchFile
}

// arrival is a chunk in memory, until it is released.
type arrival struct {
	data    []byte
	release func()
}

func (s *Service) newIntake(ctx context.Context, from io.Reader, chunkLength int64) (*intake, error) {
	onDisk, err := s.newScratchFile(ctx)
	return &intake{Service: s, from: bufio.NewReaderSize(from, 1), chunkLength: chunkLength, onDisk: onDisk}, err
}

// next returns errBodyEnded at the end of the body.
func (in *intake) next(ctx context.Context) (arrival, error) {
	if _, err := in.from.Peek(1); err == io.EOF {
		return arrival{}, errBodyEnded
	} else if err != nil {
		return arrival{}, brokenBody(err)
	}
	began := in.rt.Elapsed()
	memory := in.streamMemory.Claim(shareholder(ctx))
	if in.slow || !memory.TryGrow(2*in.chunkLength) { // The chunk, and its frames.
		length, err := in.gatherOnDisk()
		if in.slow = in.rt.Elapsed()-began > slowClient; err != nil {
			return arrival{}, err
		}
		return in.drain(ctx, length)
	}
	a := in.newArrival(memory.Release)
	var err error
	if a.data, err = fill(a.data, in.from); err != nil {
		a.release()
		return arrival{}, brokenBody(err)
	}
	in.slow = in.rt.Elapsed()-began > slowClient
	return a, nil
}

func (in *intake) newArrival(giveBack func()) arrival {
	if in.chunkLength < chunks.MaxLength {
		return arrival{make([]byte, in.chunkLength), giveBack} // The pool's would be up to twice what was reserved.
	}
	buffer := in.buffers.Get(chunks.MaxLength)
	return arrival{*buffer, func() {
		in.buffers.Put(buffer)
		giveBack()
	}}
}

func (in *intake) gatherOnDisk() (length int64, err error) {
	for buffer := make([]byte, dripBytes); length < in.chunkLength; {
		data, err := fill(buffer[:min(dripBytes, in.chunkLength-length)], in.from)
		if err != nil {
			return 0, brokenBody(err)
		}
		if len(data) == 0 {
			break
		}
		if err := in.onDisk.writeAt(data, length); err != nil {
			return 0, fmt.Errorf("%w: neither memory nor disk for a long body: %s", ErrOverloaded, err.Error())
		}
		length += int64(len(data))
	}
	return length, nil
}

// drain waits only for chunks that the stores are taking, never for a client.
func (in *intake) drain(ctx context.Context, length int64) (arrival, error) {
	turn, err := in.draining.Acquire(ctx, shareholder(ctx), 1)
	if err != nil {
		return arrival{}, err
	}
	a := in.newArrival(turn.Release)
	a.data = a.data[:length]
	if _, err := in.onDisk.file.ReadAt(a.data, 0); err != nil {
		a.release()
		return arrival{}, fmt.Errorf("read a chunk of a long body back: %w", err)
	}
	return a, nil
}

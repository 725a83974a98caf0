package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/task"
)

const (
	// A body of up to stagedBytes shares a staging slab with other files' writes.
	// Those above smallBytes have lanes of their own, and delay no log record.
	smallBytes  = 64 << 10
	stagedBytes = 1 << 20
)

var (
	smallLimits  = task.BatchLimits{Workers: 2, BatchWeight: 1 << 20, QueueWeight: 32 << 20}
	mediumLimits = task.BatchLimits{Workers: 4, BatchWeight: 4 << 20, QueueWeight: 256 << 20}

	errLongAppend = fmt.Errorf("%w: an append has at most %d bytes", ErrTooLarge, MaxAppendBytes)
)

// body is a request's bytes, once they are on the stores.
type body struct {
	written     []chunks.Written
	fingerprint uint64
	// staged keeps a small body, in case its slab is fenced before the commit.
	staged   []byte
	memory   *budget
	reserved int64
}

func (b *body) chunks() []*catalog.NewChunk {
	list := make([]*catalog.NewChunk, len(b.written))
	for i, w := range b.written {
		list[i] = w.NewChunk
	}
	return list
}

func (b *body) releaseChunks() {
	for _, w := range b.written {
		w.Release()
	}
	b.written = nil
}

func (b *body) release() {
	b.releaseChunks()
	if b.memory != nil {
		b.memory.give(b.reserved)
	}
}

func brokenBody(cause error) error {
	return fmt.Errorf("%w: the body could not be read: %s", ErrInvalid, cause.Error())
}

// receive reads a request's body, and makes it durable.
func (s *Service) receive(ctx context.Context, request *Request, b *body) error {
	if request.Length > stagedBytes {
		return s.upload(ctx, request, request.Body, b)
	}
	reserved := request.Length
	if reserved < 0 {
		reserved = stagedBytes
	}
	if err := s.stagingMemory.take(ctx, s.rt, reserved); err != nil {
		return err
	}
	b.memory, b.reserved = &s.stagingMemory, reserved

	var data []byte
	var err error
	if request.Length >= 0 {
		data = make([]byte, request.Length)
		_, err = io.ReadFull(request.Body, data)
	} else {
		data, err = io.ReadAll(io.LimitReader(request.Body, stagedBytes+1))
	}
	switch {
	case err != nil:
		return brokenBody(err)
	case len(data) > stagedBytes:
		return s.upload(ctx, request, io.MultiReader(bytes.NewReader(data), request.Body), b)
	}
	b.staged, b.fingerprint = data, xxhash.Sum64(data)
	if len(data) == 0 {
		return nil
	}
	return s.restage(ctx, b)
}

// stagedWrite is a small body that waits for its batch.
type stagedWrite struct {
	data    []byte
	done    chan struct{}
	written chunks.Written
	err     error
}

// restage writes a small body to the current staging slab.
func (s *Service) restage(ctx context.Context, b *body) error {
	if b.staged == nil {
		return errors.New("the gateway lost its lease during the upload")
	}
	b.releaseChunks()
	stager := s.smallWrites
	if len(b.staged) > smallBytes {
		stager = s.mediumWrites
	}
	w := &stagedWrite{data: b.staged, done: make(chan struct{})}
	const bookkeepingBytes = 256
	if !stager.Add(w, len(w.data)+bookkeepingBytes) {
		return ErrOverloaded
	}
	// The chunk must be released even if the client has gone, so this waits for it.
	s.rt.Wait(context.Background(), w.done, task.Forever)
	if w.err == nil {
		b.written = []chunks.Written{w.written}
	}
	return errors.Join(w.err, ctx.Err())
}

func (s *Service) newStager(limits task.BatchLimits) *task.Batcher[*stagedWrite] {
	lanes := make([]*chunks.Lane, limits.Workers)
	for i := range lanes {
		lanes[i] = s.chunks.NewLane(catalog.SlabKind_SLAB_KIND_STAGING, 0)
	}
	return task.NewBatcher(s.rt, limits, func(worker int, batch []*stagedWrite) {
		payloads := make([][]byte, len(batch))
		for i, w := range batch {
			payloads[i] = w.data
		}
		written, err := lanes[worker].Write(context.Background(), payloads)
		for i, w := range batch {
			if w.err = err; err == nil {
				w.written = written[i]
			}
			close(w.done)
		}
	})
}

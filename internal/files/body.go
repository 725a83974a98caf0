package files

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
)

var errLongAppend = fmt.Errorf("%w: an append has at most %d bytes", ErrTooLarge, MaxAppendBytes)

// body is a request's bytes.
type body struct {
	written []chunks.Written
	hash    uint64
	// small is a body that is staged on its way to each commit that needs it.
	small  []byte
	buffer *[]byte
	// reserved is its share of the staging memory.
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

func (s *Service) releaseBody(b *body) {
	b.releaseChunks()
	if b.buffer != nil {
		s.buffers.Put(b.buffer)
	}
	s.stagingMemory.give(b.reserved)
}

func brokenBody(cause error) error {
	return fmt.Errorf("%w: the body could not be read: %s", ErrInvalid, cause.Error())
}

// receive reads a small body into memory, and a large one onto the stores.
func (s *Service) receive(ctx context.Context, request *Request, b *body) error {
	if request.Length > stagedBytes {
		return s.stream(ctx, request, request.Body, b)
	}
	var data []byte
	// A body of unknown length is given room in two steps, as most are small.
	for _, most := range [...]int64{smallBytes, stagedBytes + 1} {
		if request.Length >= 0 {
			most = request.Length
		}
		if most > stagedBytes && s.stagingMemory.halfUsed() {
			return s.streamAfter(ctx, request, data, b) // Slow ones must leave room for small writes.
		}
		if err := s.stagingMemory.take(ctx, s.rt, most-b.reserved); err != nil {
			return err
		}
		b.reserved = most
		b.buffer = s.buffers.Get(int(most))
		buffer := *b.buffer
		read, err := fill(buffer[copy(buffer, data):], request.Body)
		if err != nil {
			return brokenBody(err)
		}
		if data = buffer[:len(data)+len(read)]; request.Length >= 0 || len(data) < len(buffer) {
			break
		}
	}
	switch {
	case int64(len(data)) < request.Length:
		return brokenBody(io.ErrUnexpectedEOF)
	case len(data) > stagedBytes:
		return s.streamAfter(ctx, request, data, b)
	}
	b.small, b.hash = data, xxhash.Sum64(data)
	return nil
}

// streamAfter streams a body whose start has been read. A stream takes that in at
// once, so its memory is given back.
func (s *Service) streamAfter(ctx context.Context, request *Request, start []byte, b *body) error {
	s.stagingMemory.give(b.reserved)
	b.reserved, b.buffer = 0, nil
	return s.stream(ctx, request, io.MultiReader(bytes.NewReader(start), request.Body), b)
}

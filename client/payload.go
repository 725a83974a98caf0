package client

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
)

const (
	// unknownSize marks a payload that can be read only once.
	unknownSize = -1
	// maxBufferedBytes is how much of a stream is kept so that it can be sent again.
	maxBufferedBytes = 16 << 20
)

// payload is a request's body. Each attempt opens a reader of its own, because
// the transport may still be reading that of an abandoned one.
type payload struct {
	size int64
	open func() io.Reader
	// stream is set if the size is unknown.
	stream *stream
}

// rewind ends an attempt's reading, and reports whether the next can have all the bytes.
func (p payload) rewind() bool { return p.stream == nil || p.stream.rewind() }

// stream is a body whose start is kept. It can be sent again until an attempt has read beyond that.
type stream struct {
	start []byte
	rest  io.Reader

	mu       sync.Mutex
	attempt  int
	consumed bool
}

func (s *stream) rewind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.attempt++
	return !s.consumed
}

func (s *stream) open() io.Reader {
	s.mu.Lock()
	defer s.mu.Unlock()
	return io.MultiReader(bytes.NewReader(s.start), restOfStream{s, s.attempt})
}

type restOfStream struct {
	*stream
	reader int
}

func (r restOfStream) Read(into []byte) (int, error) {
	r.mu.Lock()
	current := r.reader == r.attempt
	r.consumed = r.consumed || current
	r.mu.Unlock()
	if !current {
		return 0, io.ErrClosedPipe
	}
	return r.rest.Read(into)
}

func bytesPayload(data []byte) payload {
	return payload{size: int64(len(data)), open: func() io.Reader { return bytes.NewReader(data) }}
}

// lend returns a payload that stops reading the caller's memory or file once takeBack has returned.
// The transport may go on reading a body after its request has been answered.
func (p payload) lend() (lent payload, takeBack func()) {
	if p.size == 0 || p.size == unknownSize {
		return p, func() {}
	}
	loan := &loan{}
	return payload{size: p.size, open: func() io.Reader { return lentReader{p.open(), loan} }}, loan.end
}

type loan struct {
	mu    sync.Mutex
	ended bool
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = true
}

type lentReader struct {
	source io.Reader
	loan   *loan
}

func (r lentReader) Read(into []byte) (int, error) {
	r.loan.mu.Lock()
	defer r.loan.mu.Unlock()
	if r.loan.ended {
		return 0, io.ErrClosedPipe
	}
	return r.source.Read(into)
}

func readerPayload(ctx context.Context, source io.Reader) (payload, error) {
	if buffer, ok := source.(*bytes.Buffer); ok { // As a stream it could not be taken back.
		return bytesPayload(buffer.Next(buffer.Len())), nil
	}
	flowing := interruptible(ctx, source)
	head, err := io.ReadAll(io.LimitReader(flowing, maxBufferedBytes+1))
	if err != nil || len(head) <= maxBufferedBytes {
		return bytesPayload(head), err
	}
	if file, ok := source.(seekableAt); ok {
		// A pipe has the methods too, but fails to seek.
		if position, err := file.Seek(0, io.SeekCurrent); err == nil {
			start := position - int64(len(head))
			end, err := file.Seek(0, io.SeekEnd)
			if err != nil {
				return payload{}, err
			}
			if end >= position && start >= 0 {
				return sectionPayload(ctx, file, start, end-start), nil
			}
		}
	}
	whole := &stream{start: head, rest: flowing}
	return payload{unknownSize, whole.open, whole}, nil
}

func sectionPayload(ctx context.Context, file io.ReaderAt, start, size int64) payload {
	return payload{size: size, open: func() io.Reader {
		switch section := io.NewSectionReader(file, start, size); file.(type) {
		case *os.File, *bytes.Reader, *strings.Reader: // A file that can seek waits for no peer.
			return section
		default:
			return interruptible(ctx, section)
		}
	}}
}

type seekableAt interface {
	io.ReaderAt
	io.Seeker
}

// interruptible returns a reader that fails when a context ends, even if its source blocks.
func interruptible(ctx context.Context, source io.Reader) io.Reader {
	switch source.(type) {
	case *bytes.Reader, *strings.Reader:
		return source
	default:
		return &interruptibleReader{ctx: ctx, source: source}
	}
}

type interruptibleReader struct {
	ctx    context.Context
	source io.Reader
	// buffer is its own, as a read that was given up may still fill it.
	buffer []byte
}

func (r *interruptibleReader) Read(into []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	const maxReadBytes = 256 << 10
	size := min(len(into), maxReadBytes)
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	var n int
	done := make(chan error, 1)
	go func() {
		var err error
		n, err = r.source.Read(r.buffer)
		done <- err
	}()
	select {
	case err := <-done:
		return copy(into, r.buffer[:n]), err
	case <-r.ctx.Done():
		return 0, context.Cause(r.ctx)
	}
}

package rpc

import (
	"errors"
	"sync"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/tcp"
)

const (
	// writeBytes is the most plain text that goes into one system call.
	writeBytes = 256 << 10
	// pendingBytes has room for that, and for what TLS adds to it.
	pendingBytes = writeBytes + writeBytes/32
)

// socket stands below TLS and buffers what it writes. By itself crypto/tls would make a
// system call for each 16 KiB, and could not go on after a write that would have blocked.
type socket struct {
	*tcp.Conn
	buffers *BufferPool
	// buffered is false during the handshake.
	buffered bool
	// heard is set whenever bytes arrive.
	heard atomic.Bool

	// mu is needed because TLS also writes of its own accord while it reads.
	mu      sync.Mutex
	pending *[]byte // It is nil while there is nothing to write.
	written int
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.heard.Store(true)
	return count, err
}

func (s *socket) Write(encrypted []byte) (int, error) {
	if !s.buffered {
		return s.Conn.Write(encrypted)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pending == nil {
		s.pending = s.buffers.Get(pendingBytes)
		*s.pending = (*s.pending)[:0]
	}
	if len(*s.pending)+len(encrypted) > pendingBytes {
		return 0, errors.New("TLS has written more than was asked of it")
	}
	*s.pending = append(*s.pending, encrypted...)
	return len(encrypted), nil
}

// tryFlush writes what the kernel takes at once, and reports whether that was all.
// It leaves errors for flush to find.
func (s *socket) tryFlush() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pending != nil {
		s.advance(s.TryWrite((*s.pending)[s.written:]))
	}
	return s.pending == nil
}

// flush waits until the kernel has taken everything.
func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pending == nil {
		return nil
	}
	count, err := s.Conn.Write((*s.pending)[s.written:])
	s.advance(count)
	return err
}

func (s *socket) advance(count int) {
	if s.written += count; s.written == len(*s.pending) {
		s.buffers.Put(s.pending)
		s.pending, s.written = nil, 0
	}
}

package httpserver

import (
	"errors"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

// With -http_persistent, ffmpeg pipelines its uploads and closes the socket as soon as it has
// written the last. Megabytes may then still be in its kernel, which drops them when an
// answer reaches the closed socket. So once uploads in chunks have been seen to queue up on a
// connection, their answers are held back until the client pauses or has sent all.

const (
	// pause is how long a client must send nothing to get the answers that were held back.
	pause = 250 * time.Millisecond
	// maxHeldBytes has room for about 2,500 answers. Beyond that they are sent.
	maxHeldBytes = 1 << 20
	// allHeldBytes is what the connections of one port can hold together.
	allHeldBytes = 32 << 20
)

func mayBePipelined(r *http.Request) bool {
	return r.Method == http.MethodPut && !r.Close && r.ContentLength < 0
}

// holdingSocket is a socket whose writes can be held back while its peer is sending.
type holdingSocket struct {
	socket
	// wanted is set while a request that mayBePipelined is answered.
	wanted atomic.Bool
	// heard is set by each read, and cleared by each call of lookForPause.
	heard     atomic.Bool
	heldBytes atomic.Int64

	mu   sync.Mutex
	held []byte
	// memory is claimed for what is held.
	memory flow.Claim
	// looking is set while a call of lookForPause is due.
	looking bool
}

func (s *holdingSocket) Read(buffer []byte) (int, error) {
	count, err := s.socket.Read(buffer)
	if count > 0 && s.heldBytes.Load() > 0 {
		s.heard.Store(true)
	}
	return count, err
}

func (s *holdingSocket) Write(data []byte) (int, error) {
	if !s.wanted.Load() && s.heldBytes.Load() == 0 {
		return s.socket.Write(data)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted.Load() && len(s.held)+len(data) <= maxHeldBytes && (len(s.held) > 0 || s.hasInput()) && s.memory.TryGrow(int64(len(data))) {
		if !s.looking {
			s.looking = true
			time.AfterFunc(pause, s.lookForPause)
		}
		s.hold(append(s.held, data...))
		return len(data), nil
	}
	if err := s.flush(); err != nil {
		return 0, err
	}
	return s.socket.Write(data)
}

// hold sets what is held, which must have been claimed.
func (s *holdingSocket) hold(answers []byte) {
	if s.held = answers; answers == nil {
		s.memory.Release()
	}
	s.heldBytes.Store(int64(len(answers)))
}

// hasInput reports whether bytes have arrived that have not been read.
func (s *holdingSocket) hasInput() (has bool) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed socket has none.
			count, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			has = count > 0
		})
	}
	return has
}

// flush keeps what it could not send only if another try can succeed.
func (s *holdingSocket) flush() error {
	if len(s.held) == 0 {
		return nil
	}
	count, err := s.socket.Write(s.held)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		s.hold(s.held[count:])
	} else {
		s.hold(nil)
	}
	return err
}

// flushBriefly is for callers that must not wait long for a client.
func (s *holdingSocket) flushBriefly() {
	if len(s.held) > 0 && s.SetWriteDeadline(time.Now().Add(pause)) == nil {
		_ = s.flush() // If the connection is broken, its next read says so.
	}
}

func (s *holdingSocket) lookForPause() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.heard.Swap(false) && !s.hasInput() {
		s.flushBriefly()
	}
	if s.looking = len(s.held) > 0; s.looking {
		time.AfterFunc(pause, s.lookForPause)
	}
}

// finish sends what is held, or drops it.
func (s *holdingSocket) finish() {
	if s.heldBytes.Load() == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushBriefly()
	s.hold(nil)
}

func (s *holdingSocket) CloseWrite() error {
	s.finish()
	return s.socket.CloseWrite()
}

func (s *holdingSocket) Close() error {
	s.finish()
	return s.socket.Close()
}

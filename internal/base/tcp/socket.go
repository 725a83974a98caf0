package tcp

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var errNotPolled = errors.New("the connection is in no Poller")

// socket is an accepted connection that can leave Go's poller for a Poller. Go's would wake a thread for each
// request, even if no goroutine waited there. The socket moves back by itself as soon as a read or a write has to wait.
// It is its own syscall.RawConn.
type socket struct {
	local, remote net.Addr
	// unpolled is called, without the mutex, when the Poller will report nothing further.
	unpolled func()

	mu sync.RWMutex
	// file is nil while the socket is in poller, which has its descriptor.
	file       pollable
	raw        syscall.RawConn
	poller     *Poller
	descriptor int
	closed     bool
	// These are the deadlines.
	readBy, writeBy time.Time
}

// pollable is a socket in Go's poller.
type pollable interface {
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
	Close() error
}

// moveTo must not overlap a read or a write. Go cannot let go of a descriptor, so the socket goes on under a copy.
func (s *socket) moveTo(poller *Poller, in *Inbox) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil || s.closed {
		return s.failure(nil)
	}
	if failure := s.raw.Control(func(own uintptr) { s.descriptor, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) }); failure != nil || err != nil {
		return errors.Join(failure, err)
	}
	if err := poller.add(s.descriptor, in); err != nil {
		return errors.Join(err, syscall.Close(s.descriptor))
	}
	_ = s.file.Close() // The connection lives on in the copy.
	s.file, s.raw, s.poller = nil, nil, poller
	return nil
}

// moveBack returns the socket as Go's poller has it, or nil if it is closed.
func (s *socket) moveBack() syscall.RawConn {
	defer s.unpolled()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil && !s.closed {
		s.poller.remove(s.descriptor)
		file := os.NewFile(uintptr(s.descriptor), "")
		s.raw, _ = file.SyscallConn() // These three fail only if Go's poller has no room, and then so does the wait.
		_, _ = file.SetReadDeadline(s.readBy), file.SetWriteDeadline(s.writeBy)
		s.file = file
	}
	return s.raw
}

// failure needs the mutex. It wraps an error as a net.TCPConn's RawConn does.
func (s *socket) failure(err error) error {
	if s.closed {
		err = net.ErrClosed
	} else if _, wrapped := errors.AsType[*net.OpError](err); wrapped || err == nil {
		return err
	}
	return &net.OpError{Op: "raw", Net: "tcp", Source: s.local, Addr: s.remote, Err: err}
}

func (s *socket) Control(do func(descriptor uintptr)) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.file != nil && !s.closed {
		return s.raw.Control(do)
	} else if !s.closed {
		do(uintptr(s.descriptor))
	}
	return s.failure(nil)
}

func (s *socket) Read(step func(descriptor uintptr) bool) error {
	return s.transfer(step, &s.readBy, syscall.RawConn.Read)
}

func (s *socket) Write(step func(descriptor uintptr) bool) error {
	return s.transfer(step, &s.writeBy, syscall.RawConn.Write)
}

func (s *socket) transfer(step func(uintptr) bool, deadline *time.Time, wait func(syscall.RawConn, func(uintptr) bool) error) (err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	raw := s.raw
	switch {
	case s.closed, raw == nil && !deadline.IsZero() && time.Until(*deadline) <= 0:
		return s.failure(os.ErrDeadlineExceeded)
	case raw == nil && step(uintptr(s.descriptor)):
		return nil
	}
	if s.mu.RUnlock(); raw == nil {
		raw = s.moveBack()
	}
	if err = net.ErrClosed; raw != nil {
		err = wait(raw, step)
	}
	if s.mu.RLock(); err == nil {
		return nil
	}
	return s.failure(err)
}

// once takes one step, whatever the deadlines are. It fails unless the socket is in a Poller.
func (s *socket) once(step func(descriptor uintptr)) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed || s.file != nil {
		return s.failure(errNotPolled)
	}
	step(uintptr(s.descriptor))
	return nil
}

func (s *socket) SetReadDeadline(deadline time.Time) error {
	return s.setDeadline(&s.readBy, deadline, pollable.SetReadDeadline)
}

func (s *socket) SetWriteDeadline(deadline time.Time) error {
	return s.setDeadline(&s.writeBy, deadline, pollable.SetWriteDeadline)
}

func (s *socket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

func (s *socket) setDeadline(kept *time.Time, deadline time.Time, set func(pollable, time.Time) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if *kept = deadline; s.file == nil {
		return s.failure(nil)
	}
	return s.failure(set(s.file, deadline))
}

func (s *socket) LocalAddr() net.Addr                   { return s.local }
func (s *socket) RemoteAddr() net.Addr                  { return s.remote }
func (s *socket) SyscallConn() (syscall.RawConn, error) { return s, nil }

func (s *socket) CloseWrite() (err error) {
	failure := s.Control(func(descriptor uintptr) { err = syscall.Shutdown(int(descriptor), syscall.SHUT_WR) })
	return errors.Join(failure, err)
}

func (s *socket) Close() error {
	defer s.unpolled()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return s.failure(nil)
	}
	if s.closed = true; s.file != nil {
		return s.file.Close()
	}
	s.poller.remove(s.descriptor)
	return syscall.Close(s.descriptor)
}

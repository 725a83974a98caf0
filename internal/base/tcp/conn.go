// Package tcp reads and writes TCP connections without waking Go's monitor thread.
//
// The runtime assumes that any system call may block. So the first one after an idle moment
// wakes its monitor thread (sysmon), which then polls every 20 µs until the process is idle
// again. A node under a light load would do that for nearly every message.
// A socket never blocks, because the runtime has made it non-blocking, so its reads and
// writes can be raw system calls, of which the runtime takes no notice.
package tcp

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// Conn is a TCP connection with the deadlines and errors of net.TCPConn.
type Conn struct {
	tcpConn
	raw         syscall.RawConn
	read, write transfer
}

// tcpConn is net.TCPConn without its reads and writes.
type tcpConn interface {
	pollable
	syscall.Conn
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
	SetDeadline(time.Time) error
	CloseWrite() error
}

// transfer is the read or the write in progress. Keeping it here spares each an allocation.
type transfer struct {
	mu    sync.Mutex
	data  []byte
	count int
	err   error
	// step makes system calls, and reports false if it has to wait for the socket.
	step func(descriptor uintptr) bool
}

// New takes over a TCP connection, and closes anything else.
func New(plain net.Conn) (*Conn, error) {
	tcp, ok := plain.(*net.TCPConn)
	if !ok {
		return nil, errors.Join(errors.New("not a TCP connection"), plain.Close())
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	c := &Conn{tcpConn: tcp, raw: raw}
	c.read.step, c.write.step = c.read.readSome, c.write.writeAll
	return c, nil
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := c.read.run(buffer, c.raw.Read)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, c.describe("read", err)
}

func (c *Conn) Write(data []byte) (int, error) {
	count, err := c.write.run(data, c.raw.Write)
	return count, c.describe("write", err)
}

// TryWrite writes what the kernel takes at once. It leaves errors for Write to find.
func (c *Conn) TryWrite(data []byte) (count int) {
	_ = c.raw.Write(func(descriptor uintptr) bool {
		count, _ = write(descriptor, data)
		return true
	})
	return count
}

func (t *transfer) run(data []byte, poll func(step func(uintptr) bool) error) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.data, t.count, t.err = data, 0, nil
	err := poll(t.step)
	if t.data = nil; err != nil {
		return t.count, errors.Unwrap(err)
	}
	return t.count, t.err
}

func (t *transfer) readSome(descriptor uintptr) bool {
	t.count, t.err = read(descriptor, t.data)
	return !errors.Is(t.err, syscall.EAGAIN)
}

func (t *transfer) writeAll(descriptor uintptr) bool {
	for t.err = nil; t.count < len(t.data) && t.err == nil; {
		var count int
		count, t.err = write(descriptor, t.data[t.count:])
		t.count += count
	}
	return !errors.Is(t.err, syscall.EAGAIN)
}

// describe wraps an error as package net does.
func (c *Conn) describe(operation string, err error) error {
	if err == nil {
		return nil
	}
	if number, ok := errors.AsType[syscall.Errno](err); ok {
		err = os.NewSyscallError(operation, number)
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

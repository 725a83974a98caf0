package rpc

import (
	"context"
	"errors"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"

	"fernhill.example/quarry/internal/flow"
)

// tlsRecordBytes is the most that TLS encrypts at once. crypto/tls makes a
// system call for each record, however much it was given to write.
const tlsRecordBytes = 16 << 10

// corkedTLS is TLS that hands all the records of one write to the kernel together.
type corkedTLS struct {
	credentials.TransportCredentials
	buffers *BufferPool
	// handshakes bounds a server's connections whose peers have not yet shown a certificate.
	handshakes *flow.Lobby
}

func (c corkedTLS) Clone() credentials.TransportCredentials {
	return corkedTLS{c.TransportCredentials.Clone(), c.buffers, c.handshakes}
}

func (c corkedTLS) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	below := &cork{Conn: raw}
	secure, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, below)
	if err != nil {
		return nil, nil, err
	}
	return &corkedConn{Conn: secure, below: below, buffers: c.buffers}, info, nil
}

func (c corkedTLS) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	defer c.handshakes.Enter(flow.AddressKey(raw.RemoteAddr().String()), 1, raw).Leave()
	below := &cork{Conn: raw}
	secure, info, err := c.TransportCredentials.ServerHandshake(below)
	if err != nil {
		return nil, nil, err
	}
	return &corkedConn{Conn: secure, below: below, buffers: c.buffers}, info, nil
}

// corkedConn stands above TLS. It has one writer at a time.
type corkedConn struct {
	net.Conn
	below   *cork
	buffers *BufferPool
}

func (c *corkedConn) Write(plain []byte) (int, error) {
	if len(plain) <= tlsRecordBytes {
		return c.Conn.Write(plain)
	}
	buffer := c.buffers.Get(len(plain) + len(plain)/32) // With room for the records' headers.
	defer c.buffers.Put(buffer)
	c.below.hold(*buffer)
	count, err := c.Conn.Write(plain)
	return count, errors.Join(err, c.below.flush())
}

// Close leaves out TLS's farewell, which would wait behind a blocked flush.
// HTTP/2 notices a cut stream by itself.
func (c *corkedConn) Close() error { return c.below.Close() }

// cork stands below TLS, which also writes of its own accord while it reads.
type cork struct {
	net.Conn
	mu   sync.Mutex
	held []byte // While it is nil, writes pass.
}

func (c *cork) hold(buffer []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = buffer[:0]
}

func (c *cork) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(record)
	}
	c.held = append(c.held, record...)
	return len(record), nil
}

func (c *cork) flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.Conn.Write(c.held)
	c.held = nil
	return err
}

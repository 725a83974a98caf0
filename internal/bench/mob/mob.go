// Package mob is a crowd of hostile clients, for benchmarks and tests. Each client has one
// raw connection at a time, and comes back when that is closed.
package mob

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// comeBackWithin spreads the clients' arrivals, the first and all later ones.
	comeBackWithin = 2 * time.Second
	dialTimeout    = 10 * time.Second
)

// Mob says who attacks what.
type Mob struct {
	Address string
	// TLS is nil for a plain connection.
	TLS     *tls.Config
	Clients int
	// Act is what a client does with a connection. The connection is closed when Act returns.
	Act func(*Client)
}

// Counts counts what a mob has achieved.
type Counts struct {
	// Connections were made, and Served requests were answered with a success.
	Connections, Served atomic.Int64
}

// Run attacks until ctx ends, and returns once all its connections are closed.
func (m Mob) Run(ctx context.Context, counts *Counts) {
	var clients sync.WaitGroup
	for number := range m.Clients {
		clients.Go(func() {
			for c := (Client{Number: number, ctx: ctx, counts: counts}); c.Pause(rand.N(comeBackWithin)); {
				m.visit(&c)
			}
		})
	}
	clients.Wait()
}

func (m Mob) visit(c *Client) {
	socket, err := (&net.Dialer{Timeout: dialTimeout, Control: useAllPorts}).DialContext(c.ctx, "tcp", m.Address)
	if err != nil {
		return
	}
	defer socket.Close()
	defer context.AfterFunc(c.ctx, func() { _ = socket.Close() })()
	// Both are to spare the attacker's own machine: its ports, and its memory.
	_, _ = socket.(*net.TCPConn).SetLinger(0), socket.(*net.TCPConn).SetReadBuffer(64<<10)
	if c.conn = socket; m.TLS != nil {
		config := m.TLS.Clone()
		config.ServerName, _, _ = net.SplitHostPort(m.Address)
		c.conn = tls.Client(socket, config)
	}
	c.answers = bufio.NewReaderSize(c.conn, 512)
	c.counts.Connections.Add(1)
	m.Act(c)
}

// useAllPorts keeps the attacker from starving itself. Linux looks for a free port among the even
// ones first, which takes long once some 14,000 are in use, unless it is given a range.
func useAllPorts(_, _ string, socket syscall.RawConn) error {
	const localPortRange, lowest = 51, 1024
	if runtime.GOOS != "linux" {
		return nil
	}
	return socket.Control(func(fd uintptr) {
		// The system's own range still applies, and an old kernel does without.
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, localPortRange, lowest)
	})
}

// Client is one of a mob. Its methods report whether it can go on.
type Client struct {
	Number int

	ctx     context.Context
	counts  *Counts
	conn    net.Conn
	answers *bufio.Reader
}

// Send writes bytes.
func (c *Client) Send(parts ...[]byte) bool {
	for _, part := range parts {
		if _, err := c.conn.Write(part); err != nil {
			return false
		}
	}
	return true
}

// Ask sends a request, and takes all of its answer.
func (c *Client) Ask(request ...[]byte) bool {
	if !c.Send(request...) {
		return false
	}
	answer, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return false
	}
	if answer.StatusCode < http.StatusBadRequest {
		c.counts.Served.Add(1)
	}
	_, err = io.Copy(io.Discard, answer.Body)
	return err == nil && !answer.Close && answer.StatusCode < http.StatusBadRequest
}

// Linger waits until the server sends something or hangs up, and returns false then. It
// returns true if neither has happened within a time.
func (c *Client) Linger(within time.Duration) bool {
	_ = c.conn.SetReadDeadline(time.Now().Add(within)) // If this fails, so does the read.
	_, err := c.answers.Peek(1)
	return errors.Is(err, os.ErrDeadlineExceeded)
}

// Pause does nothing for a time, not even read.
func (c *Client) Pause(pause time.Duration) bool {
	select {
	case <-time.After(pause):
		return true
	case <-c.ctx.Done():
		return false
	}
}

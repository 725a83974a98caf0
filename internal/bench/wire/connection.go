package wire

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/tcp"
)

const (
	defaultTimeout = 30 * time.Second
	// maxInlineBody is the largest body that is copied behind its head, so that
	// both leave in one system call.
	maxInlineBody   = 16 << 10
	streamChunk     = 256 << 10
	maxErrorMessage = 1 << 10
)

// connection carries one exchange at a time.
type connection struct {
	socket    deadlineSocket
	host      string
	in        *bufio.Reader
	out       []byte
	unwatch   func() bool
	open      *atomic.Int64 // counts this one among its client's
	reusable  bool          // the last exchange ended at a message boundary
	idleSince time.Time
}

func dial(ctx context.Context, target *server, open *atomic.Int64) (*connection, error) {
	socket, err := target.connect(ctx)
	if err != nil {
		return nil, err
	}
	c := &connection{socket: deadlineSocket{conn: socket}, host: target.address, open: open}
	open.Add(1)
	c.in = bufio.NewReader(&c.socket)
	c.unwatch = context.AfterFunc(ctx, func() { _ = socket.Close() })
	return c, nil
}

// connect goes through package tcp, or the runtime would hand a sender's place to another thread in many a write.
func (s *server) connect(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialled, err := new(net.Dialer).DialContext(ctx, "tcp", s.address)
	if err != nil {
		return nil, err
	}
	plain, err := tcp.New(dialled)
	if err != nil {
		return nil, err
	} else if s.trust == nil {
		return plain, nil
	}
	secured := tls.Client(plain, s.trust)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	return secured, nil
}

func (c *connection) close() {
	c.unwatch()
	c.open.Add(-1)
	_ = c.socket.conn.Close() // nothing that matters is unsent
}

func (c *connection) exchange(request *Request, consume func(io.Reader) error) (Response, error) {
	c.reusable = false
	c.socket.timeout = cmp.Or(request.Timeout, defaultTimeout)
	if err := c.send(request); err != nil {
		return Response{}, fmt.Errorf("send %s: %w", request, err)
	}
	response, frame, err := readHead(c.in)
	if err != nil {
		return Response{}, fmt.Errorf("await %s: %w", request, err)
	}
	if request.Method == http.MethodHead || response.Status == http.StatusNoContent {
		frame.length, frame.chunked = 0, false
	}
	body := frame.body(c.in)
	var refusal error
	if response.Status/100 != 2 {
		message, _ := io.ReadAll(io.LimitReader(body, maxErrorMessage)) // the status stands without it
		refusal = &StatusError{Request: request.String(), Status: response.Status, Message: string(bytes.TrimSpace(message))}
	} else if consume != nil {
		if err := consume(body); err != nil {
			return response, err
		}
	}
	c.reusable = frame.finish(c.in, body) == nil && !frame.last
	return response, refusal
}

// answers asks a question that needs no work, and takes any answer.
func (c *connection) answers() bool {
	_, _ = c.exchange(&Request{Method: http.MethodOptions, Path: "*"}, nil)
	return c.reusable
}

func (c *connection) send(request *Request) error {
	c.out = request.appendHead(c.out[:0], c.host)
	rest := request.Body
	if len(rest) <= maxInlineBody {
		c.out, rest = append(c.out, rest...), nil
	}
	_, err := c.socket.Write(c.out)
	switch {
	case err != nil:
	case request.Stream != nil:
		_, err = io.CopyBuffer(&c.socket, request.Stream, make([]byte, streamChunk))
	case len(rest) > 0:
		_, err = c.socket.Write(rest)
	}
	return err
}

// deadlineSocket times out on silence, not on the length of a transfer.
type deadlineSocket struct {
	conn     net.Conn
	timeout  time.Duration
	deadline time.Time
}

// extend moves the deadline only once it is off by a second, as that is not cheap.
func (s *deadlineSocket) extend() error {
	wanted := time.Now().Add(s.timeout)
	if wanted.Sub(s.deadline).Abs() < time.Second {
		return nil
	}
	s.deadline = wanted
	return s.conn.SetDeadline(wanted)
}

func (s *deadlineSocket) Read(buffer []byte) (int, error) {
	if err := s.extend(); err != nil {
		return 0, err
	}
	return s.conn.Read(buffer)
}

func (s *deadlineSocket) Write(buffer []byte) (int, error) {
	if err := s.extend(); err != nil {
		return 0, err
	}
	return s.conn.Write(buffer)
}

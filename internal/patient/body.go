package patient

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"time"
)

type connKey struct{}

func belowTLS(c net.Conn) *conn {
	if secured, ok := c.(*tls.Conn); ok {
		c = secured.NetConn()
	}
	return c.(*conn)
}

func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, belowTLS(c))
}

// connOf returns nil for a request that another server has received.
func connOf(r *http.Request) *conn {
	c, _ := r.Context().Value(connKey{}).(*conn)
	return c
}

// connWithBody returns nil for a request that has no body.
func connWithBody(r *http.Request) *conn {
	if r.ContentLength == 0 {
		return nil
	}
	return connOf(r)
}

// awaitBody gives the client its time for the next byte. It fails only on a closed connection, as the read then does.
func (c *conn) awaitBody() { _ = c.SetReadDeadline(time.Now().Add(c.writerStall)) }

// Body returns a request's body, which fails when its sender stands still.
func Body(r *http.Request) io.Reader {
	c := connWithBody(r)
	if c == nil {
		return r.Body
	}
	if r.ContentLength > 0 {
		c.watch.forgo()
	}
	return &body{c, r.Body}
}

type body struct {
	conn *conn
	from io.Reader
}

func (b *body) Read(buffer []byte) (int, error) {
	b.conn.awaitBody()
	count, err := b.from.Read(buffer)
	if err == io.EOF {
		_ = b.conn.SetReadDeadline(time.Time{}) // Left in force, it would cancel the request later.
	}
	return count, err
}

package patient

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"
)

type connKey struct{}

// ConnContext is for the field of that name in a server on a patient listener.
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, c)
}

// Body returns a request's body, which fails when its sender stands still. Once a body
// of known length is in, its request is no longer cancelled if the client hangs up.
func Body(r *http.Request) io.Reader {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok || r.ContentLength == 0 {
		return r.Body
	}
	c.unwatched.Store(r.ContentLength > 0)
	return &body{c, r.Body}
}

type body struct {
	conn *conn
	from io.Reader
}

func (b *body) Read(buffer []byte) (int, error) {
	// Both fail only on a closed connection, as the read then does.
	_ = b.conn.SetReadDeadline(time.Now().Add(writerStall))
	count, err := b.from.Read(buffer)
	if err == io.EOF {
		_ = b.conn.SetReadDeadline(time.Time{}) // Left in force, it would cancel the request later.
	}
	return count, err
}

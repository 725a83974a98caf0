package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"time"
)

const (
	// Each end of a connection sends a heartbeat at this interval. It breaks the connection
	// after maxSilentIntervals without a byte, so within 15 seconds, or when its own
	// bytes have gone unacknowledged for one interval.
	heartbeatInterval  = 5 * time.Second
	maxSilentIntervals = 2
)

var errSilent = errors.New("the peer has fallen silent")

// connection is either end of a connection whose handshake is over.
type connection struct {
	tls    *tls.Conn
	socket *socket
	// restricted is set on the server's end of a restricted peer's connection.
	restricted bool
}

// close leaves out TLS's close_notify, which could block. A record that is cut short is noticed anyway.
func (c connection) close() { _ = c.socket.Close() }

// run sends what is put into the outbox, and hands each record that arrives to take, on this
// goroutine. It goes on until ctx ends or something fails, closes the connection and the outbox, and says why.
func (c connection) run(ctx context.Context, out *outbox, take func(incoming) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	go c.watch(ctx, out, fail)
	out.open(c)
	records := recordReader{stream: c.tls, buffers: c.socket.buffers, restricted: c.restricted}
	for {
		record, err := records.next()
		if err == nil && record.kind != kindHeartbeat {
			err = take(record)
		}
		if err != nil {
			fail(err)
			out.close()
			c.close()
			return context.Cause(ctx)
		}
	}
}

// watch sends and expects heartbeats. It counts intervals instead of reading a clock,
// so that a process which has itself been frozen does not take its peers for dead.
func (c connection) watch(ctx context.Context, out *outbox, fail context.CancelCauseFunc) {
	defer out.close() // The reader may be waiting for room in it.
	defer c.close()
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for silent := 0; silent < maxSilentIntervals; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if silent++; c.socket.heard.Swap(false) {
			silent = 0
		}
		_, _ = out.offer(outgoing{kind: kindHeartbeat}) // A full outbox has enough to send.
	}
	fail(errSilent)
}

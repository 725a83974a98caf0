package httpserver

import (
	"context"
	"net/http"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// hangUpCheck is how often the kernel is asked about a connection whose end cannot be read.
const hangUpCheck = time.Second

// A request's own context never ends. A client may close its side of the connection and still
// wait for the answer, or, like ffmpeg, send a file and leave. Handlers are bounded all the same:
// a body that breaks off fails its read, an answer that nobody takes fails its write, and
// each call to another node has a timeout of its own.

// Connection returns a context that ends when the client of a request hangs up, when the server
// stops, and at the latest when the handler returns.
func Connection(r *http.Request) context.Context {
	s := sessionOf(r)
	if s == nil {
		return r.Context()
	}
	if s.watch.ctx == nil {
		s.watch.begin(s)
	}
	return s.watch.ctx
}

// UntilHangUp returns a context that also ends with the Connection of a request. It is
// for work that may take very long, and is of no use once nobody waits for it.
func UntilHangUp(ctx context.Context, r *http.Request) context.Context {
	connection := Connection(r)
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(connection, func() { cancel(context.Cause(connection)) })
	return ctx
}

// hangUpWatch reads ahead to learn whether a client hangs up. That takes a goroutine, so it
// is done only for the few requests that ask.
type hangUpWatch struct {
	ctx    context.Context
	cancel context.CancelFunc
	// conn is what is being read, until done is closed.
	conn *conn
	done chan struct{}
}

func (w *hangUpWatch) begin(s *session) {
	w.ctx, w.cancel = context.WithCancel(s.server.running)
	if s.answer.failed {
		w.cancel()
	}
	ctx, cancel := w.ctx, w.cancel
	// The end of a connection lies behind its unread bytes, so then only the kernel knows of it.
	poll := func() {
		for ctx.Err() == nil {
			if task.Sleep(ctx, task.System(), hangUpCheck); s.conn.age.Left() {
				cancel()
			}
		}
	}
	// And a request that has begun in the buffer would get the date of a further read.
	if !s.body.ended() || s.in.Buffered() > 0 {
		go poll()
		return
	}
	w.conn, w.done = s.conn, make(chan struct{})
	w.conn.allowForRead(forever)
	go func() {
		defer close(w.done)
		// A byte that comes instead is the next request's, and stays in the buffer.
		if _, err := s.in.Peek(1); err != nil {
			cancel()
		}
		poll()
	}()
}

// noteHangUp is for a write that has failed.
func (w *hangUpWatch) noteHangUp() {
	if w.ctx != nil {
		w.cancel()
	}
}

func (w *hangUpWatch) end() {
	if w.ctx == nil {
		return
	}
	if w.cancel(); w.conn != nil {
		w.conn.allowForRead(0)
		<-w.done
	}
	*w = hangUpWatch{}
}

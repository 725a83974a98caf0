package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// link is one way to a peer. It is dialled when first needed, and again when it is needed after it broke.
type link struct {
	ctx    context.Context // It ends when the peer is closed.
	client *Client
	target Target
	class  TrafficClass

	calls   atomic.Int64
	current atomic.Pointer[session]
}

// session returns the current session, or starts one. While the peer is down it returns
// one that has ended, so that calls fail at once instead of waiting for each attempt to connect.
func (l *link) session() *session {
	for {
		if s := l.current.Load(); s != nil {
			return s
		}
		if s := newSession(l.class, &l.client.buffers); l.current.CompareAndSwap(nil, s) {
			go l.run(s)
			return s
		}
	}
}

// run dials until it succeeds, and is then the reading goroutine of that connection.
func (l *link) run(s *session) {
	connection, err := l.dial()
	if err != nil {
		s.end(err)
	}
	close(s.settled)
	for backoff := (task.Backoff{First: 20 * time.Millisecond, Longest: 150 * time.Millisecond}); err != nil; {
		if !backoff.Sleep(l.ctx, task.System()) {
			return
		}
		s = newSession(l.class, &l.client.buffers)
		close(s.settled)
		if connection, err = l.dial(); err != nil {
			s.end(err)
		}
		l.current.Store(s)
	}
	err = connection.run(l.ctx, s.outbox, s.deliver)
	l.current.Store(nil) // This comes first, so that a caller's retry finds a new session.
	s.end(err)
}

func (l *link) dial() (connection, error) {
	return dial(l.ctx, l.client.config, l.target, l.class, &l.client.buffers)
}

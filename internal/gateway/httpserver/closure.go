package httpserver

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/tcp"
)

// longestAlert is more than an alert takes on the wire.
const longestAlert = 128

// closure tells whether a client has ended TLS. One that closes in the orderly way sends close_notify
// and keeps TCP open until it gets ours, so the kernel does not know that it has left.
type closure struct {
	// isNext is set while nothing lies between the current request and the socket's unread bytes.
	wasRead, isNext atomic.Bool
}

// lookForClosure follows the last byte of a write. It looks only at what TLS has read already.
func (s *session) lookForClosure() {
	if s.security == nil || s.in.Buffered() > 0 || s.watch.ctx != nil {
		return
	}
	s.conn.allowForRead(0)
	_, err := s.in.Peek(1)
	s.conn.age.closure.wasRead.Store(errors.Is(err, io.EOF))
	s.conn.age.closure.isNext.Store(err != nil)
}

// hasCome is safe on any goroutine.
func (c *closure) hasCome(inbox *tcp.Inbox) bool {
	if wasRead := c.wasRead.Load(); wasRead || !c.isNext.Load() {
		return wasRead
	}
	var unread records
	unread.note(inbox.Peek(make([]byte, longestAlert)), time.Time{})
	return unread.count == 1 && unread.mayEndInAlert()
}

package httpserver

import (
	"context"
	"net/http"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

// Recorder is a connection as package recording sees it, which keeps the order of ffmpeg's writes. The server itself keeps none between connections.
type Recorder struct{ s *session }

func isRecorders(r *http.Request) bool {
	return (r.Method == http.MethodPut || r.Method == http.MethodDelete) && hasFFmpegsHeaders(r)
}

// turnIntoPut does that to a recorder's plain POST of a file. ffmpeg sends that unless it is given -method, and for the one
// file of -hls_flags single_file even then. It would not notice a refusal.
func turnIntoPut(r *http.Request) bool {
	if r.Method != http.MethodPost || r.URL.RawQuery != "" || !strings.HasPrefix(r.URL.Path, "/v1/files/") || !hasFFmpegsHeaders(r) {
		return false
	}
	r.Method = http.MethodPut
	return true
}

// WasPosted reports whether a put came as a recorder's POST, which may last as long as its recording.
func WasPosted(r *http.Request) bool {
	s := sessionOf(r)
	return s != nil && s.posted
}

// RecorderOf returns the connection of a request, if that is a put or a delete with ffmpeg's headers.
func RecorderOf(r *http.Request) (_ Recorder, ok bool) {
	if !isRecorders(r) {
		return Recorder{}, false
	}
	s := sessionOf(r)
	return Recorder{s}, s != nil
}

// These methods are for the goroutine of the connection's own request.

// IsFirst reports whether the request is its connection's first.
func (c Recorder) IsFirst() bool { return c.s.requests == 1 }

// NewPlace returns a place behind all connections that have been accepted so far.
func (c Recorder) NewPlace() uint64 { return c.s.conn.admission.places.Add(1) }

// Identify makes the request one of a recorder's, whose writes are not refused for those with the same id and an earlier place.
// Its connection ceases to be a stranger.
func (c Recorder) Identify(id, place uint64) {
	c.s.writer = writer{id, place}
	c.s.conn.age.recorder.Store(true)
	c.s.introduce()
}

// AfterRequest has a function called once the handler has ended.
func (c Recorder) AfterRequest(call func(stored bool)) { c.s.afterRequest = call }

// Strangers returns the connections of this one's address, before a place, whose first request may yet turn out to be a recorder's.
func (c Recorder) Strangers(before uint64) (found []Recorder) {
	server := c.s.server
	server.mu.Lock()
	defer server.mu.Unlock()
	for next := server.strangers.Front(); next != nil && next.Value.(*session).place < before; next = next.Next() {
		if other := next.Value.(*session); other.conn.address == c.s.conn.address {
			found = append(found, Recorder{other})
		}
	}
	return found
}

// introduce takes a session off the list of strangers, unless it has left it.
func (s *session) introduce() {
	if stranger := s.stranger.Load(); stranger != nil {
		s.server.mu.Lock()
		defer s.server.mu.Unlock()
		s.server.strangers.Remove(stranger)
		s.stranger.Store(nil)
	}
}

// The following are safe on any goroutine.

// IsStranger reports whether Strangers would still return the connection.
func (c Recorder) IsStranger() bool { return c.s.stranger.Load() != nil }

// Place tells the order in which connections were accepted.
func (c Recorder) Place() uint64 { return c.s.place }

// Address is the client's, without its port.
func (c Recorder) Address() flow.Key { return c.s.conn.address }

// Accepted is when the server took the connection.
func (c Recorder) Accepted() time.Time { return c.s.conn.age.accepted }

// Open ends when the server closes the connection.
func (c Recorder) Open() context.Context { return c.s.conn.open }

// Backlog returns how many bytes have been dealt with and how many have come, and for how long the server has waited for more.
// If that is zero, the server is busy with what it has.
func (c Recorder) Backlog() (used, received int64, quiet time.Duration) {
	return c.s.conn.age.inbox.Backlog()
}

// Pass says that a later write has stopped waiting for the connection's request. If that is a recorder's, it then undoes nothing.
func (c Recorder) Pass() { c.s.conn.age.passed.Store(true) }

// Package sender carries what a server knows about the client of a request, in the request's context.
package sender

import (
	"context"
	"time"
)

// Sender is the client of one request. Its methods are safe for concurrent use.
type Sender interface {
	// Ages returns how long ago the request began to arrive, at the most, and how long ago the
	// last of its bytes so far was sent. Both include the time that they lay unread.
	Ages() (first, last time.Duration)
	// HeadAge returns how long ago the request's first bytes were sent, at the least.
	HeadAge() time.Duration
	// LeastAge is HeadAge without its presumptions about a client that has left: the head is known to be that old.
	LeastAge() time.Duration
	// Leeway returns how much later than Ages says the request counts as having begun, in the order of writes.
	// It is zero unless the true moment is unknown. A request is then judged by the earliest only for being too old.
	Leeway() time.Duration
	// HeadLeeway returns how much older than HeadAge the head may be. That counts against the writes of other gateways.
	// Against this one's it does not, as the request may have to follow one of those. It can grow when the body ends.
	HeadLeeway() time.Duration
	// Left reports whether the client has closed the connection, or its own half of it.
	Left() bool
}

type contextKey struct{}

// With returns a context for the requests of a Sender.
func With(ctx context.Context, s Sender) context.Context {
	return context.WithValue(ctx, contextKey{}, s)
}

// From returns the Sender of a request. Without one, it is the caller itself.
func From(ctx context.Context) Sender {
	if s, ok := ctx.Value(contextKey{}).(Sender); ok {
		return s
	}
	return caller{}
}

// NoteStored tells the server that a request has taken effect, whatever its answer will say.
func NoteStored(ctx context.Context) {
	if s, ok := From(ctx).(interface{ NoteStored() }); ok {
		s.NoteStored()
	}
}

// caller has only just asked, and waits for its answer.
type caller struct{}

func (caller) Ages() (first, last time.Duration) { return 0, 0 }
func (caller) HeadAge() time.Duration            { return 0 }
func (caller) LeastAge() time.Duration           { return 0 }
func (caller) Leeway() time.Duration             { return 0 }
func (caller) HeadLeeway() time.Duration         { return 0 }
func (caller) Left() bool                        { return false }

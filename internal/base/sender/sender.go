// Package sender carries what a server knows about the client of a request, in the request's context.
package sender

import (
	"context"
	"time"
)

// Simultaneous is how close two requests must be for either to count as the later one.
const Simultaneous = 20 * time.Millisecond

// Sender is the client of one request. Its methods are safe for concurrent use.
type Sender interface {
	Ages() Ages
	// Left reports whether the client has closed the connection, or its own half of it.
	Left() bool
	// Progress notes that the request has got a step further, and returns how long it has stalled so far.
	Progress() (stalled time.Duration)
}

// Ages say how long ago a request reached this machine. After a pause, only bounds are known.
type Ages struct {
	// Its first bytes came between Most and Least ago. It must not undo a write that is younger than Most, and no
	// request that is older than Least may undo it. Least may be too high by Simultaneous.
	Most, Least time.Duration
	// InTurn replaces Most against the writes of this gateway. It is lower if the request is known to follow one of them.
	InTurn time.Duration
	// Last is the age of the last of its bytes so far.
	Last time.Duration
	// Held is all its time in this gateway since its turn came, or since the gateway last waited for its client.
	Held time.Duration
}

type contextKey struct{}

// With returns a context for the requests of a Sender.
func With(ctx context.Context, s Sender) context.Context {
	return &Context{ctx, s}
}

// Context is what With returns, for a caller that has the memory for it.
type Context struct {
	context.Context
	Sender Sender
}

// Value is that of a context.Context.
func (c *Context) Value(key any) any {
	if key == (contextKey{}) {
		return c.Sender
	}
	return c.Context.Value(key)
}

// From returns the Sender of a request. Without one, it is the caller itself.
func From(ctx context.Context) Sender {
	if s, ok := ctx.Value(contextKey{}).(Sender); ok {
		return s
	}
	return caller{}
}

// Detach returns a context for work that a request does not wait for. It never ends, and its steps are not the request's.
func Detach(ctx context.Context) context.Context { return With(context.WithoutCancel(ctx), caller{}) }

// WithSteps returns a context for work that several requests share. Each Progress in it calls step.
func WithSteps(ctx context.Context, step func()) context.Context {
	return With(ctx, shared{step: step})
}

type shared struct {
	caller
	step func()
}

func (s shared) Progress() time.Duration {
	s.step()
	return 0
}

// NoteRefused tells the server that a request has not taken effect, though its answer may leave that open.
func NoteRefused(ctx context.Context) {
	if s, ok := From(ctx).(interface{ NoteRefused() }); ok {
		s.NoteRefused()
	}
}

// NoteReading tells the server that a request reads stored bytes. See Stalls.NoteReading.
func NoteReading(ctx context.Context) {
	if s, ok := From(ctx).(interface{ NoteReading() }); ok {
		s.NoteReading()
	}
}

// caller has only just asked, and waits for its answer.
type caller struct{}

func (caller) Ages() Ages              { return Ages{} }
func (caller) Left() bool              { return false }
func (caller) Progress() time.Duration { return 0 }

package httpserver

import (
	"net/http"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/base/task"
)

// AsyncHandler serves the commonest requests in two halves that never block, so that no goroutine has to wait between them.
// A handler may be one too.
type AsyncHandler interface {
	// Takes reports from its head whether a request is for Begin, in place of ServeHTTP.
	Takes(*http.Request) bool
	// Begin and End may read the body only if BodyArrived. Begin has ready called once, on any goroutine and perhaps before it returns.
	Begin(w http.ResponseWriter, r *http.Request, ready func()) Begun
	// NoteBacklog says how many connections wait for the loop to read them, and for how long the first has. It must not block.
	NoteBacklog(requests int, waited time.Duration)
}

// Begun is a request that Begin has been given.
type Begun interface {
	// End follows ready, and writes a short answer. If it reports false instead, Retry follows.
	End() bool
	// Retry does the rest, and may block as any handler does.
	Retry()
	// ListMemory adds what End will touch, or after that what the next Begin will. It may be called while the request is under way.
	ListMemory(*prefetch.List)
}

// LastBegun returns to Begin what it has returned for the connection's last request, if End has ended that and its head was short, and otherwise nil.
// Its memory is the cheapest for the next, since the loop has fetched it.
func LastBegun(w http.ResponseWriter) Begun { return w.(*answer).session.async.begun }

// InFrontOf returns a wrapper that is an AsyncHandler if the handler inside it is. The requests which that takes go around the wrapper.
func InFrontOf(inner, wrapper http.Handler) http.Handler {
	async, ok := inner.(AsyncHandler)
	if !ok {
		return wrapper
	}
	return struct {
		http.Handler
		AsyncHandler
	}{wrapper, async}
}

// asyncRequest is a session's memory for its requests to an AsyncHandler.
type asyncRequest struct {
	begun Begun
	// End is due once Begin has returned and ready has been called, in either order. missing counts those two down.
	missing atomic.Int32
	ready   func()
	// due tells a goroutine of that, for a session that is not in the loop.
	due task.Signal
	// endedAtOnce is set if a request has gone from Begin to End in the worker's present turn.
	endedAtOnce bool
}

// openAsync decides where Begin is called. The loop does so only with a whole body at hand, as no step can then wait for the client.
func (s *session) openAsync(r *http.Request) step {
	if s.plain == nil || r.ContentLength > mostGatheredBytes {
		return s.blocking((*session).begin)
	}
	if s.others = 0; !s.conn.inLoop || s.body.arrived() {
		return (*session).begin
	}
	s.conn.allowForRead(gatherTime)
	return (*session).gatherBody
}

func (s *session) begin() step {
	a, inLoop := &s.async, s.conn.inLoop
	if a.ready == nil {
		a.ready, a.due = s.countDown, task.NewSignal()
	}
	a.missing.Store(2)
	a.begun, s.next = s.server.async.Begin(&s.answer, s.enterHandler(), a.ready), (*session).end
	if inLoop {
		s.listNeeded()
		s.server.loop.begun.Add(1)
	}
	switch {
	case a.missing.Add(-1) > 0:
		if inLoop {
			return nil
		}
		<-a.due
	case inLoop && a.endedAtOnce: // A pipeline must not keep its worker.
		s.server.loop.addEnding(s)
		return nil
	default: // As after a refusal.
		a.endedAtOnce = true
	}
	return (*session).end
}

func (s *session) countDown() {
	switch {
	case s.async.missing.Add(-1) > 0:
	case s.conn.inLoop:
		s.server.loop.addEnding(s)
	default:
		s.async.due.Notify()
	}
}

func (s *session) end() step {
	if s.conn.inLoop {
		s.server.loop.begun.Add(-1)
	}
	if !s.async.begun.End() {
		return s.blocking((*session).retry)
	}
	return (*session).answered
}

func (s *session) retry() step {
	begun := s.async.begun
	s.async.begun = nil
	begun.Retry()
	return (*session).answered
}

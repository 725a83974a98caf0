package httpserver

import "net/http"

// If each unawaited append waited for the commit of the one before it, a client could send them faster than they are stored.
// So their handlers keep the order from where a body is in, and such an append waits only until the one before it has got there.

// Queue returns nil unless an Append must be made behind those that are queued for its key and name. Its handler
// may call the result, on its own goroutine, once the append has its place in that queue. The next one then begins.
func Queue(r *http.Request) (letNextIn func()) {
	s := sessionOf(r)
	if s == nil || s.turn == nil || !s.turn.queues {
		return nil
	}
	return func() { s.line.update(s.turn, func(t *turn) { t.queued = true }) }
}

// mayQueue is false on a kept connection, unless its append has to wait for one whose client has left.
func (t *turn) mayQueue() bool { return t.Append && (t.first || t.afterHangUp) }

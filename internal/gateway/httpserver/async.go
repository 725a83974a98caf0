package httpserver

import "net/http"

// AsyncHandler serves the commonest requests in two halves that never block, so that no goroutine has to wait between them.
// A handler may be one too.
type AsyncHandler interface {
	// Takes reports from its head whether a request is for Begin, in place of ServeHTTP.
	Takes(*http.Request) bool
	// Begin may read the body only if BodyArrived. It has ready called once, on any goroutine and perhaps before it returns.
	Begin(w http.ResponseWriter, r *http.Request, ready func()) Begun
}

// Begun is a request that Begin has been given.
type Begun interface {
	// End follows ready, and writes a short answer. If it reports false instead, Retry follows.
	End() bool
	// Retry does the rest, and may block as any handler does.
	Retry()
}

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

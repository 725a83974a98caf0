package patient

import (
	"context"
	"net/http"
)

// net/http cancels a request as soon as its client closes its side of the connection.
// But a client may do that and still wait for the answer, or, like ffmpeg, send a file
// and leave. So handlers get a context that the connection does not end. A body that
// breaks off still fails its read, an answer that nobody takes fails its write, and
// each call to another node has a timeout of its own.

type connectionKey struct{}

func detach(r *http.Request) *http.Request {
	return r.WithContext(context.WithValue(context.WithoutCancel(r.Context()), connectionKey{}, r.Context()))
}

// Connection returns a context that ends when the client of a request hangs up, or the server stops.
func Connection(r *http.Request) context.Context {
	if ctx, ok := r.Context().Value(connectionKey{}).(context.Context); ok {
		return ctx
	}
	return r.Context()
}

// UntilHangUp returns the request with a context that also ends with its Connection. It is
// for work that may take very long, and is of no use once nobody waits for it.
func UntilHangUp(r *http.Request) *http.Request {
	connection := Connection(r)
	ctx, cancel := context.WithCancelCause(r.Context())
	context.AfterFunc(connection, func() { cancel(context.Cause(connection)) }) // At the latest when the handler returns.
	return r.WithContext(ctx)
}

// onlyReads reports whether a request has no purpose but its answer.
func onlyReads(r *http.Request) bool {
	return r.Method == http.MethodGet || r.Method == http.MethodHead
}

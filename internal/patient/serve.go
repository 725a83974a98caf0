package patient

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	maxHeaderBytes = 32 << 10
	stopGrace      = 2 * time.Second
)

var errStopping = errors.New("the gateway is stopping")

// Stopping reports whether a context from UntilHangUp has ended because its server is stopping.
func Stopping(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errStopping) }

// Serve serves HTTP on a listener from Listen until ctx ends. Requests then get a moment to finish.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	requests, cancelRequests := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancelRequests(errStopping)
	server := newServer(handler)
	server.MaxHeaderBytes = maxHeaderBytes
	server.BaseContext = func(net.Listener) context.Context { return requests }
	server.ErrorLog = slog.NewLogLogger(logger.Handler(), slog.LevelWarn) // A handler's panic goes here.
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	defer time.AfterFunc(stopGrace/2, func() { cancelRequests(errStopping) }).Stop()
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopGrace)
	defer cancel()
	if server.Shutdown(grace) != nil {
		return server.Close()
	}
	return nil
}

// newServer returns a server for a patient listener, which may be wrapped in TLS.
func newServer(handler http.Handler) *http.Server {
	timed := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*conn)
		c.answerOptional.Store(!onlyReads(r))
		if r.ContentLength != 0 {
			c.awaitBody() // net/http itself reads what a handler leaves, such as the body of a refused request.
		}
		handler.ServeHTTP(w, detach(r))
	})
	return &http.Server{Handler: timed, ConnContext: withConn, IdleTimeout: readerStall, ReadHeaderTimeout: time.Minute}
}

package patient

import (
	"container/list"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"fernhill.example/quarry/internal/flow"
	"fernhill.example/quarry/internal/task"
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
	go func() {
		if kind := os.Getenv("QUARRY_TRIAL_SERVER"); kind != "" {
			failed <- serveTrial(kind, listener, handler)
		}
		failed <- server.Serve(listener)
	}()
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
		c := connOf(r)
		c.beginRequest(r)
		defer c.endRequest()
		c.answerOptional.Store(!onlyReads(r))
		c.holding.wanted.Store(mayBePipelined(r))
		c.arrival.begin(r)
		defer c.arrival.leave()
		if r.ContentLength != 0 {
			c.awaitBody() // net/http itself reads what a handler leaves, such as the body of a refused request.
		}
		if r.Method != http.MethodOptions || r.RequestURI != "*" { // That one asks for nothing but a 200.
			handler.ServeHTTP(w, detach(r))
		}
	})
	accepted := &arrivals{byAddress: map[flow.Key]*list.List{}}
	heldAnswers := flow.NewLimit(task.System(), flow.Config{Capacity: allHeldBytes})
	noteState := func(c net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew: // This is called in the order of acceptance.
			address := belowTLS(c).address
			belowTLS(c).arrival = accepted.add(address)
			belowTLS(c).holding.memory = heldAnswers.Claim(address)
		case http.StateIdle:
			belowTLS(c).becomeIdle()
		case http.StateClosed:
			belowTLS(c).arrival.leave()
		}
	}
	return &http.Server{
		Handler: timed, ConnContext: withConn, ConnState: noteState, IdleTimeout: readerStall, ReadHeaderTimeout: time.Minute,
		DisableGeneralOptionsHandler: true, // It would serve requests whose heads nobody is charged for.
	}
}

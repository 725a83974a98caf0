package httpapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"fernhill.example/quarry/internal/patient"
)

const (
	maxHeaderBytes = 32 << 10
	stopGrace      = 2 * time.Second
)

var errStopping = errors.New("the gateway is stopping")

func stopping(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errStopping) }

// Serve serves HTTP on a patient listener until ctx ends. Requests then get a moment to finish.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	requests, cancelRequests := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancelRequests(errStopping)
	server := patient.NewServer(handler)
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

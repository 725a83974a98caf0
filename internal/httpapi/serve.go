package httpapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"
)

const (
	// A client may be as slow as it likes, but may not stand still for longer than these.
	readerStall = 5 * time.Minute
	writerStall = 2 * time.Minute
	// progressCheck is how often a blocked write looks whether any byte has gone.
	progressCheck = 10 * time.Second

	maxHeaderBytes = 32 << 10
	stopGrace      = 2 * time.Second
)

var errStopping = errors.New("the gateway is stopping")

func stopping(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errStopping) }

// Serve serves HTTP until ctx ends. Requests then get a moment to finish.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	requests, cancelRequests := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancelRequests(errStopping)
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderBytes, IdleTimeout: readerStall, ReadHeaderTimeout: time.Minute,
		BaseContext: func(net.Listener) context.Context { return requests },
		ErrorLog:    slog.NewLogLogger(logger.Handler(), slog.LevelWarn), // A handler's panic goes here.
	}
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

// Listen returns a listener whose connections break when a client stops taking bytes.
func Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	return patientListener{listener}, err
}

type patientListener struct{ net.Listener }

func (l patientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return patientConn{conn.(*net.TCPConn)}, nil
}

type patientConn struct{ *net.TCPConn }

// Write times the client's stalls, not the write: one window of a file may take
// a slow reader an hour.
func (c patientConn) Write(data []byte) (written int, err error) {
	for stalled := time.Duration(0); stalled < readerStall; stalled += progressCheck {
		if err := c.SetWriteDeadline(time.Now().Add(progressCheck)); err != nil {
			return written, err
		}
		var count int
		count, err = c.TCPConn.Write(data[written:])
		if written += count; !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		if count > 0 {
			stalled = -progressCheck
		}
	}
	return written, err
}

// patientBody is a request's body that fails when its sender stands still.
type patientBody struct {
	x     *exchange
	ended bool
}

func (b *patientBody) Read(buffer []byte) (int, error) {
	if b.ended {
		return 0, io.EOF // A deadline set now would cancel the request later.
	}
	// Without deadlines, a stalled body ends with its connection.
	_ = http.NewResponseController(b.x.w).SetReadDeadline(time.Now().Add(writerStall))
	count, err := b.x.r.Body.Read(buffer)
	b.ended = err == io.EOF
	return count, err
}

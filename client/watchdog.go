package client

import (
	"context"
	"errors"
	"io"
	"time"
)

var errStalled = errors.New("the gateway stalled")

// watchdog ends an attempt on a gateway that is frozen or cut off. It runs only
// while the gateway is being waited for, so a transfer may take any time, and
// the program at this end may be as slow as it likes.
type watchdog struct {
	timeout time.Duration
	timer   *time.Timer
	cancel  context.CancelCauseFunc
}

func startWatchdog(ctx context.Context, timeout time.Duration) (context.Context, *watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &watchdog{timeout, time.AfterFunc(timeout, func() { cancel(errStalled) }), cancel}
}

func (w *watchdog) rest()  { w.timer.Stop() }
func (w *watchdog) watch() { w.timer.Reset(w.timeout) }

func (w *watchdog) end() {
	w.rest()
	w.cancel(nil)
}

// sourceError is a failure to read what was to be sent.
type sourceError struct{ error }

func (e *sourceError) Unwrap() error { return e.error }

// sentBody is a request's body. The gateway is waited for between its reads.
type sentBody struct {
	source   io.Reader
	watch    *watchdog
	progress func(sentBytes int64)
	sent     int64
}

func (b *sentBody) Read(buffer []byte) (int, error) {
	b.watch.rest()
	defer b.watch.watch()
	n, err := b.source.Read(buffer)
	if b.sent += int64(n); b.progress != nil {
		b.progress(b.sent)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = &sourceError{err}
	}
	return n, err
}

func (b *sentBody) Close() error { return nil }

// receivedBody is a response's body. The gateway is waited for during its reads.
type receivedBody struct {
	body  io.ReadCloser
	watch *watchdog
	quiet bool
}

func (b *receivedBody) Read(buffer []byte) (int, error) {
	if !b.quiet {
		b.watch.watch()
		defer b.watch.rest()
	}
	return b.body.Read(buffer)
}

func (b *receivedBody) Close() error {
	defer b.watch.end()
	return b.body.Close()
}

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

// upload is a request's body. The gateway is waited for between its reads.
type upload struct {
	source   io.Reader
	watch    *watchdog
	progress func(sentBytes int64)
	sent     int64
}

func (u *upload) Read(buffer []byte) (int, error) {
	u.watch.rest()
	defer u.watch.watch()
	n, err := u.source.Read(buffer)
	if u.sent += int64(n); u.progress != nil {
		u.progress(u.sent)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = &sourceError{err}
	}
	return n, err
}

func (u *upload) Close() error { return nil }

// download is a response's body. The gateway is waited for during its reads.
type download struct {
	body  io.ReadCloser
	watch *watchdog
	quiet bool
}

func (d *download) Read(buffer []byte) (int, error) {
	if !d.quiet {
		d.watch.watch()
		defer d.watch.rest()
	}
	return d.body.Read(buffer)
}

func (d *download) Close() error {
	defer d.watch.end()
	return d.body.Close()
}

package client

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

var errKeyTooOld = fmt.Errorf("cluster %w: it may have forgotten the idempotency key", ErrUnavailable)

// doubt is what is known of the attempts at a write that got no clear answer.
type doubt struct {
	raised bool
	// since is when the first of them had been sent whole, and so the earliest at which a
	// receipt can have been issued. It is zero if none got that far.
	since time.Time
}

// add takes note of the next attempt.
func (d *doubt) add(attempt outcome) {
	if !attempt.inDoubt {
		return
	}
	if d.raised = true; d.since.IsZero() {
		d.since = attempt.sentAt
	}
}

// olderThan looks at both clocks: the monotonic one stops while the machine sleeps, and the wall clock may be set back.
func (d doubt) olderThan(limit time.Duration, now time.Time) bool {
	return !d.since.IsZero() && max(now.Sub(d.since), now.Round(0).Sub(d.since)) >= limit
}

// qualify makes the error of the last attempt speak of them all.
func (d doubt) qualify(err error) error {
	if err == nil || !d.raised || errors.Is(err, ErrUnknownOutcome) {
		return err
	}
	// A malformed request is refused every time. Any other refusal says nothing of the earlier attempts.
	_, isOfBody := errors.AsType[*sourceError](err) // That may have been read from a cluster, whose refusal is none of this write.
	refusal, refused := errors.AsType[*Error](err)
	if refused && !isOfBody && refusal.Code == ErrPreconditionFailed { // It binds every attempt with the same key.
		return err
	}
	if refused && !isOfBody && !Temporary(err) && refusal.Code != ErrBadRequest {
		last := *refusal
		last.inconclusive = true
		err = &last
	}
	return fmt.Errorf("%w (%w)", err, ErrUnknownOutcome)
}

// departure is how far one attempt has come. The transport's goroutines write to it.
type departure struct {
	now         func() time.Time
	earlier     doubt
	connections atomic.Int32
	sent        atomic.Pointer[time.Time]
}

func (d *departure) noteSent() { d.sent.CompareAndSwap(nil, new(d.now())) }

func (d *departure) sentAt() time.Time {
	if at := d.sent.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

// tooLate reports whether the receipt of what was sent before may be gone.
func (d *departure) tooLate() bool {
	return d.earlier.olderThan(maxRetryFor, d.now()) || doubt{since: d.sentAt()}.olderThan(maxRetryFor, d.now())
}

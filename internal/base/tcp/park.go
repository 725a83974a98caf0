package tcp

import (
	"errors"
	"io"
	"os"
	"syscall"
	"time"
)

// A connection in a Poller is read by TryRead, and parked when that finds nothing. No goroutine then waits for it.
// The Poller reports each arrival, so a socket that has been read to its end needs no further system call to be known as empty.

// Waker is the owner of a connection in a Poller.
type Waker interface {
	// Wake ends each Park, and must not block.
	Wake()
}

// parking is the part of an Inbox that a Poller needs.
type parking struct {
	// waker is set while the connection is in a Poller.
	waker Waker
	// drained is set while the socket is known to be empty, and the Poller will say when it no longer is.
	drained bool
	// reported is set if the Poller has reported something since the last look.
	reported bool
	// ending is set once the socket has had a hang-up, an error or urgent data. A short read then does not show it to be empty.
	ending bool
	// until is zero unless the connection is parked.
	until time.Time
	// alarm rings at alarmAt, unless that is zero. It is moved only to an earlier time, which spares most requests a timer.
	alarm   *time.Timer
	alarmAt time.Time
}

// MoveTo puts the connection into a Poller, unless it is there. It must not overlap a read or a write.
// The connection stays until a Read or a Write has to wait.
func (in *Inbox) MoveTo(poller *Poller, waker Waker) error {
	if err := in.socket.moveTo(poller, in); err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waker = waker
	return nil
}

// TryRead is for a connection in a Poller. Where Read would wait, it fails with os.ErrDeadlineExceeded.
func (in *Inbox) TryRead(buffer []byte) (int, error) {
	in.mu.Lock()
	drained := in.drained
	if in.mu.Unlock(); drained {
		return 0, os.ErrDeadlineExceeded
	}
	var count int
	var err error
	if failure := in.socket.once(func(descriptor uintptr) { count, err = in.readInto(descriptor, buffer) }); failure != nil {
		err = errors.Unwrap(failure)
	}
	switch {
	case err == nil && (count > 0 || len(buffer) == 0):
		return count, nil
	case errors.Is(err, syscall.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	case err == nil:
		return 0, io.EOF
	}
	return count, in.conn.describe("read", err)
}

// TryWrite is for a connection in a Poller. It writes what the kernel takes at once, and leaves errors for Write to find.
func (in *Inbox) TryWrite(data []byte) (count int) {
	_ = in.socket.once(func(descriptor uintptr) { count, _ = write(descriptor, data) })
	return count
}

// Park reports false if TryRead may find something. Otherwise Wake will be called once: when
// bytes come, when the connection ends or is closed, or at a deadline.
func (in *Inbox) Park(until time.Time) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.drained {
		in.until, in.waiting, in.used = until, true, in.read
		in.setAlarm()
	}
	return in.drained
}

func (in *Inbox) setAlarm() {
	if !in.alarmAt.IsZero() && !in.until.Before(in.alarmAt) {
		return
	}
	if in.alarmAt = in.until; in.alarm == nil {
		in.alarm = time.AfterFunc(time.Until(in.until), in.ring)
	} else {
		in.alarm.Reset(time.Until(in.until))
	}
}

func (in *Inbox) ring() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.alarmAt = (time.Time{}); time.Until(in.until) > 0 {
		in.setAlarm()
	} else {
		in.unpark()
	}
}

func (in *Inbox) unpark() {
	if !in.until.IsZero() {
		in.until = time.Time{}
		in.waker.Wake()
	}
}

// notice takes a Poller's report. The socket had nothing new at absentAt, or else the Poller was woken as soon as it had.
func (in *Inbox) notice(absentAt time.Time, ending bool) {
	_ = in.socket.once(func(descriptor uintptr) { // A socket that has left has no use for it.
		in.mu.Lock()
		defer in.mu.Unlock()
		if in.reported, in.ending = true, in.ending || ending; !in.drained {
			return
		}
		if absentAt.After(in.lookedAt) {
			in.lookedAt = absentAt
		} else if absentAt.IsZero() {
			in.waiting = true
			in.catchUp(descriptor)
		}
		in.waiting = false
		in.doubt()
	})
}

// doubt follows whatever may have made the socket readable. If nobody is about to read it, the watcher has to look.
func (in *Inbox) doubt() {
	if in.drained = false; in.until.IsZero() {
		in.watch()
	}
	in.unpark()
}

// leavePoller follows the socket's move back to Go's poller, or its close.
func (in *Inbox) leavePoller() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.waker == nil {
		return
	}
	if now, wokeAt := in.watcher.beat(); in.drained && !wokeAt.After(in.lookedAt) {
		in.lookedAt = now
	}
	if in.doubt(); in.alarm != nil {
		in.alarm.Stop()
	}
	in.waker, in.alarmAt = nil, time.Time{}
}

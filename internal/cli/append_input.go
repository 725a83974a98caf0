package cli

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pollPause = 100 * time.Millisecond
	// lastWords is how long a producer, which may have had the same signal, can still write.
	lastWords = 500 * time.Millisecond
	// maxLastBytes bounds what is read after a signal. No pipe holds more.
	maxLastBytes = 1 << 20
)

// stoppableInput reads a file or a pipe, and can be made to end early. It reads only
// when there is something to read, so that no call is left waiting to take bytes that nobody would store.
type stoppableInput struct {
	file *os.File
	// local says that the input is a file, which keeps what is not read.
	local bool
	// exhausted is set at the input's own end.
	exhausted bool

	finishedAt atomic.Pointer[time.Time]
	aborted    atomic.Bool

	// listened is how long Read has waited for the input since finish, and lastBytes what it has read.
	// Time in which it could not read, as when the cluster was slow, takes nothing from the producer's.
	listened  time.Duration
	lastBytes int
	midLine   bool
	// lineBytes is how much it has read beyond that, only to end a line.
	lineBytes int
}

// finish ends the input once the pipe has been emptied, at the end of a line if one comes.
func (in *stoppableInput) finish() { in.finishedAt.CompareAndSwap(nil, new(time.Now())) }

// finishingFor is the time since finish, or negative before it.
func (in *stoppableInput) finishingFor() time.Duration {
	if at := in.finishedAt.Load(); at != nil {
		return time.Since(*at)
	}
	return -1
}

// endedByItself reports whether the input's end was reached, and no signal can have caused that.
// A signal to a whole pipeline may end the producer a moment before it is noticed here.
func (in *stoppableInput) endedByItself() bool {
	if !in.exhausted || in.local {
		return in.exhausted
	}
	time.Sleep(lastWords)
	return in.finishedAt.Load() == nil
}

// abort ends the input at once.
func (in *stoppableInput) abort() { in.aborted.Store(true) }

func (in *stoppableInput) Read(buffer []byte) (int, error) {
	for {
		finishing, began := in.finishedAt.Load() != nil, time.Now()
		lineOnly := finishing && (in.listened >= lastWords || in.lastBytes >= maxLastBytes || in.local)
		switch {
		case in.aborted.Load(), lineOnly && !in.midLine:
			return 0, io.EOF
		case lineOnly && in.isReady():
			return in.readToLineEnd(buffer)
		case lineOnly && in.listened >= 2*lastWords:
			return 0, io.EOF
		}
		ready, err := in.poll(pollPause)
		if finishing {
			in.listened += min(time.Since(began), pollPause)
		}
		if lineOnly || errors.Is(err, unix.EINTR) || err == nil && ready == 0 {
			continue
		}
		n, err := in.read(buffer)
		if finishing {
			in.lastBytes += n
		}
		return n, err
	}
}

// readToLineEnd reads what is waiting of a line. It takes single bytes, so that the next line stays whole for the next reader of the pipe.
func (in *stoppableInput) readToLineEnd(buffer []byte) (n int, err error) {
	if in.lineBytes >= maxPortionBytes {
		return 0, io.EOF // The input may have no lines.
	}
	for more := true; more && n < len(buffer); more = err == nil && in.midLine && in.isReady() {
		var count int
		count, err = in.read(buffer[n : n+1])
		n += count
	}
	in.lineBytes += n
	return n, err
}

func (in *stoppableInput) read(buffer []byte) (int, error) {
	n, err := in.file.Read(buffer)
	if n > 0 {
		in.midLine = buffer[n-1] != '\n'
	}
	in.exhausted = errors.Is(err, io.EOF)
	return n, err
}

func (in *stoppableInput) poll(wait time.Duration) (ready int, _ error) {
	return unix.Poll([]unix.PollFd{{Fd: int32(in.file.Fd()), Events: unix.POLLIN}}, int(wait.Milliseconds()))
}

// isReady reports whether a read would return at once.
func (in *stoppableInput) isReady() bool {
	for {
		if ready, err := in.poll(0); !errors.Is(err, unix.EINTR) {
			return ready > 0
		}
	}
}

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

	// listened is how long Read has watched the input since finish, and lastBytes what it has read.
	// Time in which it could not read, as when the cluster was slow, takes nothing from the producer's.
	listened  time.Duration
	lastBytes int
	midLine   bool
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
		allowed := in.allowance(len(buffer))
		if allowed == 0 {
			return 0, io.EOF
		}
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(in.file.Fd()), Events: unix.POLLIN}}, int(pollPause.Milliseconds()))
		if finishing {
			in.listened += min(time.Since(began), pollPause)
		}
		if errors.Is(err, unix.EINTR) || err == nil && ready == 0 {
			continue
		}
		n, err := in.file.Read(buffer[:allowed])
		if n > 0 {
			in.midLine = buffer[n-1] != '\n'
		}
		if finishing {
			in.lastBytes += n
		}
		in.exhausted = errors.Is(err, io.EOF)
		return n, err
	}
}

// allowance is how much of what was asked for may be read.
func (in *stoppableInput) allowance(asked int) int {
	if in.aborted.Load() {
		return 0
	} else if in.finishedAt.Load() == nil {
		return asked
	}
	switch {
	case in.listened < lastWords && in.lastBytes < maxLastBytes && !in.local:
		return asked
	case in.listened < 2*lastWords && in.midLine:
		return 1 // The next line stays whole, for the next reader of the pipe.
	default:
		return 0
	}
}

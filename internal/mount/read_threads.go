package mount

import (
	"maps"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/client"
)

// hiddenPause is how long the next piece of a hidden call is reckoned with.
const hiddenPause = 2 * time.Second

// cursors are those of a handle. The pieces of its threads' calls can alternate, so a call that another interrupts keeps its cursor until it returns.
type cursors struct {
	mu      sync.Mutex
	current cursor
	// call is the last that has used the current one.
	call        call
	interrupted map[call]*cursor
	// shared says that two pieces have come at once. Only then can hidden calls have been interrupted.
	shared bool
	hidden []pieceEnd
}

// pieceEnd is where a long piece of a hidden call has ended.
type pieceEnd struct {
	offset, rewriteVersion int64
	at                     time.Time
}

// read takes a piece of a call, which is zero if it is not known.
func (s *cursors) read(r reading, of call) (int, error) {
	came, alone := time.Now(), s.mu.TryLock()
	if !alone {
		s.mu.Lock()
	}
	defer s.mu.Unlock()
	s.shared = s.shared || !alone
	if own := s.interrupted[of]; own != nil && s.resumes(own, r) {
		return own.read(r)
	}
	s.turnTo(of, r)
	n, err := s.current.read(r)
	if err == nil && of == (call{}) && !r.paged && s.mayMix(r.offset, n, came) {
		return 0, client.ErrChanged
	}
	return n, err
}

// resumes tells an interrupted call from its thread's next, which has the same count after a call such as io_submit.
func (s *cursors) resumes(own *cursor, r reading) bool {
	if r.offset != own.next || r.offset != s.current.next {
		return r.offset == own.next
	}
	asked := own.file.m.threads.argumentsOf(r.thread)
	return asked.thread == 0 || asked.form != unknownForm
}

func (s *cursors) turnTo(next call, r reading) {
	threads := &s.current.file.m.threads
	maps.DeleteFunc(s.interrupted, func(owner call, c *cursor) bool {
		returned := owner == next || threads.presentRead(owner.thread) != owner
		if returned {
			c.closeStream()
		}
		return returned
	})
	if last := s.call; last.thread != 0 && last.thread != r.thread && threads.presentRead(last.thread) == last {
		if s.interrupted == nil {
			s.interrupted = map[call]*cursor{}
		}
		if s.interrupted[last] = new(s.current); r.offset == s.current.next { // The stream goes to the first that reads on.
			s.interrupted[last].stream = nil
		} else {
			s.current.stream = nil
		}
	}
	s.call = next
}

// mayMix takes note of a piece that has been read, and reports whether it may belong to a call that began with another version.
func (s *cursors) mayMix(offset int64, length int, came time.Time) bool {
	version := s.current.version.RewriteVersion
	s.hidden = slices.DeleteFunc(s.hidden, func(end pieceEnd) bool { return came.Sub(end.at) > hiddenPause })
	if length >= longPieceBytes {
		s.hidden = append(s.hidden, pieceEnd{offset + int64(length), version, time.Now()})
	}
	return s.shared && slices.ContainsFunc(s.hidden, func(end pieceEnd) bool { return end.offset == offset && end.rewriteVersion != version })
}

func (s *cursors) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current.closeStream()
	for _, c := range s.interrupted {
		c.closeStream()
	}
}

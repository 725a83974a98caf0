package mount

import (
	"maps"
	"sync"
	"time"
)

// secondTries has the threads whose open has met a name that was out of date. The kernel then looks the name up and opens
// again, but only once. So that open gets what its lookup has found, even if the name has passed on meanwhile.
type secondTries struct {
	mu       sync.Mutex
	byThread map[uint32]secondTry
}

// secondTryTime is how long a try is remembered. No open follows it if its name is gone.
const secondTryTime = time.Minute

type secondTry struct {
	flags uint32
	found opening
	noted time.Time
}

func (s *secondTries) expect(thread uint32, try secondTry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byThread == nil {
		s.byThread = map[uint32]secondTry{}
	}
	maps.DeleteFunc(s.byThread, func(_ uint32, old secondTry) bool { return time.Since(old.noted) > secondTryTime })
	if try.noted = time.Now(); thread != 0 {
		s.byThread[thread] = try
	}
}

// haveFound reports whether the kernel must not keep a file's name, as an open that had no lookup of its own could then pass for a second try.
func (s *secondTries) haveFound(id string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, try := range s.byThread {
		if try.found.info.FileID == id {
			return true
		}
	}
	return false
}

func (s *secondTries) take(thread uint32) (secondTry, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	try, expected := s.byThread[thread]
	delete(s.byThread, thread)
	return try, expected
}

package mount

import (
	"io"
	"maps"
	"sync"
	"syscall"
	"time"

	"fernhill.example/quarry/client"
)

// keptBytes bounds the files that a reader can finish after they have been deleted or replaced.
const keptBytes = 64 << 10

// opening is what a name led to as it was opened.
type opening struct {
	key  string
	info client.Info
	// content is nil unless the file is small, and opened only to be read.
	content []byte
}

// look takes a guess at the file's size.
func (m *Mount) look(key string, size int64, flags uint32) (found opening, err error) {
	found.key = key
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY || size > keptBytes {
		found.info, err = m.file(key).Stat(m.ctx)
		return found, err
	}
	stream, err := m.file(key).OpenRange(m.ctx, 0, keptBytes)
	if err != nil {
		return found, err
	}
	defer stream.Close()
	found.info = stream.Info()
	if content, err := io.ReadAll(stream); err == nil && int64(len(content)) == found.info.Size { // A failure is left to the reads.
		found.content = content
	}
	return found, nil
}

// secondTries has the threads whose open has met a name that was out of date. The kernel then looks the name up and opens
// again, but only once. So that open gets what its lookup has found, even if the name has passed on meanwhile.
type secondTries struct {
	mu       sync.Mutex
	byThread map[uint32]secondTry
}

// secondTryTime is when one is forgotten that has come to no open, as its name was gone.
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

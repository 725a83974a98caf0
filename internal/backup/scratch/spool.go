package scratch

import (
	"bytes"
	"io"
	"os"
)

// Spool collects bytes, in memory up to a limit and then in a file without a name. It does not encrypt them.
type Spool struct {
	limit  int
	memory []byte
	file   *os.File
	size   int64
}

// NewSpool returns an empty one.
func NewSpool(memoryBytes int) *Spool { return &Spool{limit: memoryBytes} }

func (s *Spool) Write(more []byte) (_ int, err error) {
	if s.size += int64(len(more)); s.size <= int64(s.limit) {
		s.memory = append(s.memory, more...)
		return len(more), nil
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "quarry-spool-*"); err != nil {
			return 0, failure(err)
		}
		if err = os.Remove(s.file.Name()); err == nil {
			_, err = s.file.Write(s.memory)
		}
		s.memory = nil
	}
	if err == nil {
		_, err = s.file.Write(more)
	}
	if err != nil {
		return 0, failure(err)
	}
	return len(more), nil
}

// Bytes returns all that was written, if that is still in memory.
func (s *Spool) Bytes() (all []byte, inMemory bool) { return s.memory, s.file == nil }

// Reader reads all that was written.
func (s *Spool) Reader() *io.SectionReader {
	if s.file == nil {
		return io.NewSectionReader(bytes.NewReader(s.memory), 0, s.size)
	}
	return io.NewSectionReader(spooled{s.file}, 0, s.size)
}

// Close frees the disk. The garbage collector does that too, for one that is dropped.
func (s *Spool) Close() {
	if s.file != nil {
		_ = s.file.Close() // Nobody needs its bytes.
	}
}

// Reset forgets all that was written.
func (s *Spool) Reset() {
	s.Close()
	*s = Spool{limit: s.limit}
}

// spooled tells a failure of the temporary folder from damage to the bytes' source.
type spooled struct{ file *os.File }

func (s spooled) ReadAt(into []byte, offset int64) (int, error) {
	count, err := s.file.ReadAt(into, offset)
	if err != nil {
		err = failure(err)
	}
	return count, err
}

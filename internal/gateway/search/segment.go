package search

import (
	"cmp"
	"errors"
	"math"

	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/roster"
)

// longLineBytes is for a line that is held whole, beside the memory of its segment, and for its decoded message.
const longLineBytes = 2 * logline.MaxBytes

// segment is the lines of a file that begin in [from, to). It is scanned in the background, as far as it has room for matches.
type segment struct {
	search   *search
	source   *source
	from, to int64
	// The first segment of a span begins with a line. No line of its final one begins at to, and none of any goes beyond limit.
	first, final bool
	limit        int64
	// cut says that the limit may lie within a line.
	cut bool
	// helper, unless nil, is to scan it. It counts as work that could be shared until it is first started.
	helper *roster.Node
	counts bool
	// last is set on the segment that closes its source.
	last bool
	// lateFormat is set if only the scan has shown the file to be compressed. The segment is then all of the file, and those behind it are void.
	lateFormat *format

	// scanning tells whether the segment has ended. Until it does tell, the fields below are its own.
	scanning *task.Future[bool]
	scanner
	core               core
	buffer, lineBuffer *[]byte
	// met is the format that the scan has stopped at.
	met *format
}

func (s *segment) format() *format { return cmp.Or(s.lateFormat, s.source.format) }

// bufferBytes leaves room to find the end of a short file.
func (s *segment) bufferBytes() int64 {
	if s.format() != nil {
		return scanBytes
	}
	return min(scanBytes, s.limit-s.from+2)
}

func (s *segment) memoryBytes() int64 {
	if s.helper != nil {
		return 32<<10 + 4*sharedLineBytes
	}
	return s.scanningBytes()
}

// scanningBytes is the memory for a scan in this gateway.
func (s *segment) scanningBytes() int64 {
	text := s.bufferBytes()
	return 32<<10 + 2*text + min(encodingGrowth*text, MaxLineBytes) + min(text, mostFound)*bytesPerFound + s.decoderBytes() + s.search.pattern.MemoryBytes(text)
}

func (s *segment) decoderBytes() int64 {
	if s.format() == nil {
		return 0
	}
	return s.format().memoryBytes + min(s.source.size, windowBytes)
}

// goOn drops the matches of the first segment in the queue, and looks for the next. That one is in the search's own memory.
func (s *segment) goOn() error {
	if s.met != nil {
		s.releaseBuffers()
		s.scanner, s.lateFormat, s.met, s.to, s.source.to = scanner{}, s.met, nil, math.MaxInt64, math.MaxInt64
	}
	err := s.search.own.need(s.search.ctx, forSegment, s.scanningBytes())
	if err == nil {
		s.start()
	}
	return err
}

func (s *segment) start() {
	shared, end := s.counts && s.helper != nil, func() {}
	if s.counts {
		s.counts, end = false, s.search.peers.begin(s.helper)
	}
	s.scanning = task.Start(s.search.rt, func() (ended bool, err error) {
		defer end()
		if shared {
			return s.scanElsewhere(), nil
		}
		ended, err = s.scanOn()
		if name, ok := errors.AsType[compressedError](err); ok && s.format() == nil {
			s.met, err = formatNamed(string(name))
		}
		return ended, err
	})
}

func (s *segment) scanOn() (ended bool, err error) {
	if s.from == s.to {
		return true, nil
	}
	defer s.core.leave(s.search)
	if s.buffer == nil {
		s.buffer = s.search.buffers.Get(int(s.bufferBytes()))
		s.lineBuffer = s.search.buffers.Get(len(*s.buffer))
		s.lines, s.key, s.encode = *s.lineBuffer, s.source.key, s.search.Encode
		s.sieve, s.room, s.offset, s.lastStart = s.newSieve(), *s.buffer, s.from, s.to
		if s.borrowLine = s.borrowLongLine; s.format() == nil {
			s.gaps, s.textFrom = s.source.gaps, s.openStored
		}
		if s.most = mostFound; !s.search.Newest {
			s.most = int(min(s.search.Limit, s.search.LimitPerFile, mostFound))
		}
		// Only the segment before can tell whether a line begins right at the edge, so that line is its own.
		if s.amidLine = !s.first; s.final {
			s.lastStart--
		}
		if s.text, err = s.openText(s.from); err != nil {
			return false, err
		}
	}
	return s.scan(s.source.ctx)
}

// newSieve takes a compressed file as a whole, like the search of a period does.
func (s *segment) newSieve() sieve {
	v := s.search.sieveFor(s.source, &s.core)
	if s.format() != nil && v.committed.From < v.committed.To {
		v.committed = files.Range{To: math.MaxInt64}
	}
	return v
}

// length counts the bytes of the file that the segment stands for.
func (s *segment) length() int64 {
	if s.format() != nil {
		return s.source.size
	}
	return s.to - s.from
}

// borrowLongLine waits without a core, which those who have the buffers may need.
func (s *segment) borrowLongLine() ([]byte, func(), error) {
	s.core.leave(s.search)
	permit, err := s.search.borrow(forLongLine, longLineBytes)
	if err == nil {
		err = s.core.take(s.search)
	}
	if err != nil {
		permit.Release()
		return nil, nil, err
	}
	buffer := s.search.buffers.Get(logline.MaxBytes)
	return *buffer, func() {
		s.search.buffers.Put(buffer)
		permit.Release()
	}, nil
}

func (s *segment) releaseBuffers() {
	if s.buffer != nil {
		s.search.buffers.Put(s.buffer)
		s.search.buffers.Put(s.lineBuffer)
		s.buffer, s.lineBuffer = nil, nil
	}
}

func (s *segment) close() {
	_, _ = s.scanning.Result() // It has been reported, or is not wanted.
	s.releaseBuffers()
	if s.last {
		s.source.Close()
	}
}

package search

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/gateway/files"
)

const (
	// MaxLineBytes is how much of a line is reported. All of it is searched.
	MaxLineBytes = 1 << 20
	// windowBytes are read at once, but at first only edgeBytes for the line that crosses an edge.
	windowBytes, edgeBytes = 1 << 20, 16 << 10
	// scanBytes hold an unfinished line and a window.
	scanBytes = MaxLineBytes + windowBytes
	// A scan pauses when it has found so many lines, or as many bytes as it has room for.
	mostFound, bytesPerFound = 16 << 10, 40
	// A longer line than longestEncoded is kept as it is, since encoding may multiply its bytes by encodingGrowth.
	longestEncoded, encodingGrowth = 64 << 10, 8

	byteOrderMark = "\ufeff"
)

// found is a matching line, whose record or first bytes are lines[from:to] of its scanner.
type found struct {
	offset, length int64
	from, to       int
	// at is its own time, if that is wanted.
	at int64
	// mayBeRecord says that it begins like a JSON object.
	mayBeRecord bool
}

// scanner collects the matching lines of a text, in bounded memory.
type scanner struct {
	sieve
	// mayRank, if set, takes a line's own time.
	mayRank    func(at int64) bool
	text       io.Reader
	key        string
	encode     Encoder
	borrowLine lender
	// textFrom returns the text behind a part of one of the gaps.
	gaps     gaps
	textFrom func(offset int64) io.Reader
	// lastStart is the greatest offset at which a line may begin. amidLine is set until the first one has begun.
	lastStart int64
	amidLine  bool
	most      int
	// awaited makes a long scan pause now and then, to show what it has.
	awaited atomic.Bool

	// unread lies in room, and begins at offset. err is what comes behind it.
	room, unread []byte
	offset       int64
	err          error

	found []found
	lines []byte
	// passed is the start of the first line that has not been searched, or zero if that is unknown.
	passed int64
	// untimed counts the matching lines that have gone by their commit for lack of a time.
	untimed int64
}

// scan replaces what was found with the next matches, and reports whether they are the last. They are valid even with an error.
func (s *scanner) scan(ctx context.Context) (ended bool, err error) {
	s.found, s.lines = s.found[:0], s.lines[:0]
	for searched, began := 0, s.offset; ; { // The first searched of the unread bytes have no newline.
		atEnd := s.err == io.EOF //nolint:errorlint // Only a bare EOF is the end.
		if s.offset > s.lastStart || atEnd && len(s.unread) == 0 {
			return true, nil
		} else if s.full() || s.offset-began > segmentBytes && s.awaited.Load() || cmp.Or(ctx.Err(), s.pattern.Err()) != nil {
			return false, cmp.Or(ctx.Err(), s.pattern.Err())
		}
		switch newline := bytes.IndexByte(s.unread[searched:], '\n'); {
		case s.amidLine && newline >= 0:
			s.skip(newline + 1)
			s.amidLine = false
		case s.amidLine && len(s.unread) > 0:
			s.skip(len(s.unread))
			s.passGap()
		case s.offset == 0 && bytes.HasPrefix(s.unread, []byte(byteOrderMark)):
			s.skip(len(byteOrderMark))
			s.lastStart = max(s.lastStart, s.offset)
		case s.offset == 0 && input.IsUTF16(s.unread):
			return false, errUTF16
		case s.offset == 0 && input.Compression(s.unread) != "":
			return false, compressedError(input.Compression(s.unread))
		case newline >= 0:
			s.scanLines(ctx, s.unread[:bytes.LastIndexByte(s.unread, '\n')+1])
		case atEnd:
			s.scanLines(ctx, s.unread)
		case s.err != nil:
			return false, s.err
		case len(s.unread) > MaxLineBytes && len(s.found) > 0: // That line may take any time.
			return false, nil
		case len(s.unread) > MaxLineBytes:
			if err := s.scanLongLine(ctx); err != nil {
				return false, err
			}
		default:
			searched = len(s.unread)
			s.read()
			continue
		}
		searched = 0
	}
}

func (s *scanner) record(f found) []byte {
	if f.length <= longestEncoded {
		return s.lines[f.from:f.to]
	}
	return s.encode(nil, Match{Key: s.key, Offset: f.offset, Line: s.lines[f.from:f.to], Length: f.length})
}

func (s *scanner) full() bool { return len(s.found) >= s.most || len(s.lines) >= len(s.room)+edgeBytes }

func (s *scanner) skip(count int) { s.unread, s.offset = s.unread[count:], s.offset+int64(count) }

// passGap leaves out most of the gap in which the unread bytes lie, if they do. It returns how much.
func (s *scanner) passGap() int64 {
	end := s.offset + int64(len(s.unread))
	spare := s.gaps.spareAt(end)
	if spare == 0 || s.err != nil || s.gaps.around(end).From > s.offset {
		return 0
	}
	s.offset, s.text = s.offset+spare, s.textFrom(end+spare)
	return spare
}

// read adds to the unread bytes. Behind the last start it reads the more, the longer that line has proved.
func (s *scanner) read() {
	kept := copy(s.room, s.unread)
	toEdge := s.lastStart - s.offset - int64(kept)
	wanted := min(max(toEdge, -toEdge), windowBytes-edgeBytes) + edgeBytes
	count, err := s.text.Read(s.room[kept:min(len(s.room), kept+int(wanted))])
	s.unread, s.err = s.room[:kept+count], err
}

// scanLines takes whole lines from the start of the unread bytes.
func (s *scanner) scanLines(ctx context.Context, text []byte) {
	if last := s.lastStart - s.offset; last < int64(len(text)) {
		if rest := bytes.IndexByte(text[last:], '\n'); rest >= 0 {
			text = text[:int(last)+rest+1]
		}
	}
	searched := 0
	for line := range s.filter.lines(ctx, text) {
		m := Match{Key: s.key, Offset: s.offset + int64(line.From), Line: line.Text, Length: int64(len(line.Text))}
		at, hasFields := s.sieve.read(line.Text)
		if !hasFields || !s.isTimely(at, m.Offset, s.offset+int64(line.To)) {
			continue
		}
		s.keep(m, at)
		if searched = line.To; s.full() {
			break
		}
	}
	if !s.full() && cmp.Or(ctx.Err(), s.pattern.Err()) == nil {
		searched = len(text)
	}
	s.skip(searched)
	s.passed = s.offset
}

func (s *scanner) keep(m Match, at int64) {
	from := len(s.lines)
	if m.Length <= longestEncoded {
		s.lines = s.encode(s.lines, m)
	} else {
		s.lines = append(s.lines, m.Line[:min(m.Length, MaxLineBytes)]...)
	}
	s.found = append(s.found, found{m.Offset, m.Length, from, len(s.lines), at, at == logline.NoTime && logline.MayBeRecord(m.Line)})
}

// scanLongLine takes the line that the unread bytes begin, and keeps only its start.
func (s *scanner) scanLongLine(ctx context.Context) error {
	f := found{offset: s.offset, from: len(s.lines), to: len(s.lines) + MaxLineBytes, mayBeRecord: logline.MayBeRecord(s.unread)}
	s.lines = append(s.lines, s.unread[:MaxLineBytes]...)
	line := &longLine{ctx: ctx, scanner: s}
	at, passes, err := s.judgeLong(s.unread, line, s.borrowLine)
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, line); err != nil {
		return err
	}
	if f.length, f.at, s.passed = line.length, at, s.offset; passes && s.isTimely(at, f.offset, s.offset) {
		s.found = append(s.found, f)
	} else {
		s.lines = s.lines[:f.from]
	}
	return nil
}

func (s *scanner) isTimely(at, from, to int64) bool {
	if at == logline.NoTime && s.byEvent() {
		s.untimed++
	}
	return s.inPeriod(lineindex.TimesAt(at), files.Range{From: from, To: to}) && (s.mayRank == nil || s.mayRank(at))
}

// longLine reads a scanner's next line, without its end.
type longLine struct {
	ctx     context.Context
	scanner *scanner
	length  int64
	ended   bool
}

func (l *longLine) Read(buffer []byte) (int, error) {
	s := l.scanner
	if !l.ended && l.length >= logline.MaxBytes { // A shorter line is held whole.
		l.length += s.passGap()
	}
	for !l.ended && len(s.unread) < len("\r\n") && s.err == nil {
		s.read()
	}
	for _, end := range []string{"\n", "\r\n"} {
		if !l.ended && bytes.HasPrefix(s.unread, []byte(end)) {
			s.skip(len(end))
			l.ended = true
		}
	}
	switch {
	case l.ended:
		return 0, io.EOF
	case l.ctx.Err() != nil:
		return 0, l.ctx.Err()
	case len(s.unread) == 0:
		return 0, s.err
	}
	text, _, _ := bytes.Cut(s.unread[:min(len(s.unread), len(buffer))], []byte("\n"))
	if len(text) > 1 { // A CR waits until the byte behind it is known.
		text = bytes.TrimSuffix(text, []byte("\r"))
	}
	s.skip(copy(buffer, text))
	l.length += int64(len(text))
	return len(text), nil
}

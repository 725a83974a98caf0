package search

import (
	"bytes"
	"io"

	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/gateway/files"
)

// The lines around a match are read again when it is reported. So segments and plans know nothing of them.

// MaxContext bounds the lines before a match, and those behind it.
const MaxContext = 10_000

const blockBytes, cachedBlocks = 256 << 10, 8

// surroundings reads anywhere in one file's text. That is quick near the last read, and in a compressed file otherwise only forwards.
type surroundings struct {
	// segment only opens the text.
	segment *segment
	sieve   sieve
	// The lines before shown have been reported, or are not wanted.
	shown int64

	blocks [cachedBlocks]struct {
		end  int64
		text []byte
	}
	// text goes on at the start of the block next.
	text io.Reader
	next int64
	head []byte
}

func (r *search) surroundingsOf(s *segment) *surroundings {
	if r.around == nil || r.around.segment.source != s.source || r.around.segment.lateFormat != s.lateFormat {
		reader := &segment{search: r, source: s.source, lateFormat: s.lateFormat, limit: s.source.size}
		r.around = &surroundings{segment: reader, sieve: reader.newSieve(), shown: s.source.stop.within.Offset}
	}
	return r.around
}

// from returns some of the text at an offset, or none at its end.
func (a *surroundings) from(offset int64) (_ []byte, err error) {
	defer a.segment.core.leave(a.segment.search)
	for wanted := offset / blockBytes; ; a.next++ {
		if b := &a.blocks[wanted%cachedBlocks]; b.end == wanted+1 {
			return b.text[min(offset%blockBytes, int64(len(b.text))):], nil
		}
		if a.text == nil || a.next > wanted || a.next < wanted && a.segment.format() == nil {
			if a.text, err = a.segment.openText(wanted * blockBytes); err != nil {
				return nil, err
			}
			a.next = wanted
		}
		b := &a.blocks[a.next%cachedBlocks]
		buffer := bytes.NewBuffer(b.text[:0])
		buffer.Grow(blockBytes + bytes.MinRead)
		if _, err := buffer.ReadFrom(io.LimitReader(a.text, blockBytes)); err != nil {
			return nil, err
		}
		b.end, b.text = a.next+1, buffer.Bytes()
	}
}

// ReadAt may read less than it is asked for.
func (a *surroundings) ReadAt(buffer []byte, offset int64) (int, error) {
	text, err := a.from(offset)
	if len(text) == 0 && err == nil {
		err = io.EOF
	}
	return copy(buffer, text), err
}

// lineAt returns the line that begins at an offset, and where the next does. That is the same offset at the text's end.
func (a *surroundings) lineAt(offset int64) (_ Match, next int64, _ error) {
	m, last := Match{Key: a.segment.source.key, Offset: offset}, byte(0)
	for a.head, next = a.head[:0], offset; ; {
		text, err := a.from(next)
		part, _, ends := bytes.Cut(text, []byte("\n"))
		if a.head = append(a.head, part[:min(len(part), MaxLineBytes-len(a.head))]...); len(part) > 0 {
			last = part[len(part)-1]
		}
		if m.Length, next = m.Length+int64(len(part)), next+int64(len(part)); ends {
			if next++; last == '\r' {
				m.Length--
			}
		}
		if ends || len(text) == 0 {
			m.Line = a.head[:min(m.Length, MaxLineBytes)]
			return m, next, err
		}
	}
}

// back returns the start of the line that lies some lines before another, but of none that has been shown.
func (a *surroundings) back(offset, lines int64) (int64, error) {
	for end := offset - 1; end > a.shown && lines > 0; {
		start := max((end-1)/blockBytes*blockBytes, a.shown)
		text, err := a.from(start)
		if err != nil {
			return 0, err
		}
		newline := bytes.LastIndexByte(text[:min(end-start, int64(len(text)))], '\n')
		if end = start + int64(max(newline, 0)); newline >= 0 {
			offset, lines = end+1, lines-1
		}
	}
	if lines > 0 {
		return a.shown, nil
	}
	return offset, nil
}

// ahead returns the end of the lines that follow a match, up to the next match. Behind the last one of a file, any line is context.
func (a *surroundings) ahead(f found, lines int64, isLast bool) (int64, error) {
	_, end, err := a.lineAt(f.offset)
	for ; lines > 0 && err == nil; lines-- {
		m, next, err := a.lineAt(end)
		if err != nil || next == end {
			return end, err
		}
		if matches, err := a.matches(m, next); matches && !isLast || err != nil {
			return end, err
		}
		end = next
	}
	return end, err
}

func (a *surroundings) matches(m Match, next int64) (passes bool, err error) {
	var at int64
	switch {
	case m.Offset >= a.segment.source.to:
		return false, nil
	case m.Length <= MaxLineBytes:
		at, passes = a.sieve.judge(m.Line)
	default:
		defer a.segment.core.leave(a.segment.search)
		at, passes, err = a.sieve.judgeLong(m.Line, io.NewSectionReader(a, m.Offset, m.Length), a.segment.borrowLongLine)
	}
	return passes && a.sieve.inPeriod(lineindex.TimesAt(at), files.Range{From: m.Offset, To: next}), err
}

// around returns the lines that are to be shown for a match. They have been read once, so that a failure seldom comes between them.
func (a *surroundings) around(f found, q Query) (lines files.Range, err error) {
	if lines.From, err = a.back(f.offset, q.ContextBefore); err != nil {
		return lines, err
	}
	if lines.From == 0 {
		if start, _ := a.from(0); bytes.HasPrefix(start, []byte(byteOrderMark)) { // A failure shows again.
			lines.From = int64(len(byteOrderMark))
		}
	}
	lines.To, err = a.ahead(f, q.ContextAfter, a.segment.source.reported+1 >= q.LimitPerFile)
	return lines, err
}

// show reports a match with the lines around it. It tells a failure of the file from one of the sink.
func (a *surroundings) show(f found, q Query, sink Sink) (failure, err error) {
	lines, failure := a.around(f, q)
	var record []byte
	for offset := lines.From; offset < lines.To && failure == nil && err == nil; {
		var m Match
		if m, offset, failure = a.lineAt(offset); failure == nil {
			m.Context, m.Apart = m.Offset != f.offset, a.shown > 0 && m.Offset > a.shown
			if record, a.shown = q.Encode(record[:0], m), offset; !m.Context {
				a.segment.source.reported++
			}
			err = sink.Match(record)
		}
	}
	return failure, err
}

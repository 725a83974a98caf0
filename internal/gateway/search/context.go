package search

import (
	"bytes"
	"cmp"
	"io"

	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/logline"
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
	// The lines before shown have been reported, or are not wanted. Those from there to owedTo belong behind the last match.
	shown, owedTo int64
	// unread is the first failure to read a long line.
	unread error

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
		r.around = &surroundings{segment: reader, sieve: reader.newSieve(), shown: s.source.stop.within.Offset, owedTo: s.source.stop.owedTo}
	}
	return r.around
}

func (a *surroundings) cursor() Cursor {
	c := a.segment.source.cursor(a.shown)
	if a.owedTo > a.shown {
		c.owedTo = a.owedTo
	}
	return c
}

// from returns some of the text at an offset, or none at its end.
func (a *surroundings) from(offset int64) ([]byte, error) {
	wanted := offset / blockBytes
	b := &a.blocks[wanted%cachedBlocks]
	if b.end != wanted+1 {
		if err := a.load(wanted); err != nil {
			a.text = nil
			return nil, err
		}
	}
	return b.text[min(offset%blockBytes, int64(len(b.text))):], nil
}

// load reads a block into the cache.
func (a *surroundings) load(wanted int64) (err error) {
	r := a.segment.search
	a.segment.core.leave(r)
	if err := r.own.need(r.ctx, forSurroundings, (cachedBlocks+1)*blockBytes+MaxLineBytes+a.segment.decoderBytes()+r.pattern.MemoryBytes(MaxLineBytes)); err != nil {
		return err
	}
	defer a.segment.core.leave(r)
	for ; a.blocks[wanted%cachedBlocks].end != wanted+1; a.next++ {
		if a.text == nil || a.next > wanted || a.next < wanted && a.segment.format() == nil {
			if a.text, err = a.segment.openText(wanted * blockBytes); err != nil {
				return err
			}
			a.next = wanted
		}
		b := &a.blocks[a.next%cachedBlocks]
		buffer := bytes.NewBuffer(b.text[:0])
		buffer.Grow(blockBytes + bytes.MinRead)
		b.end = 0
		if _, err := buffer.ReadFrom(io.LimitReader(a.text, blockBytes)); err != nil {
			return err
		}
		b.end, b.text = a.next+1, buffer.Bytes()
	}
	return nil
}

func (a *surroundings) gaps() gaps {
	if a.segment.format() != nil {
		return nil
	}
	return a.segment.source.gaps
}

// longLine reads a line as a scanner does. Each read ends with a core.
func (a *surroundings) longLine(m Match) io.Reader {
	offset, end := m.Offset, m.Offset+m.Length
	return readerFunc(func(buffer []byte) (int, error) {
		if offset-m.Offset >= logline.MaxBytes {
			offset += a.gaps().spareAt(offset)
		}
		text, err := a.from(offset)
		if err == nil {
			err = a.segment.core.pace(a.segment.search)
		}
		count := copy(buffer, text[:min(int64(len(text)), end-offset)])
		if offset, a.unread = offset+int64(count), cmp.Or(a.unread, err); count == 0 && err == nil {
			err = io.EOF
		}
		return count, err
	})
}

// lineAt returns the line that begins at an offset, and where the next does. That is the same offset at the text's end.
func (a *surroundings) lineAt(offset int64) (_ Match, next int64, _ error) {
	m, last := Match{Key: a.segment.source.key, Offset: offset}, byte(0)
	for a.head, next = a.head[:0], offset; ; {
		if end := a.gaps().around(next).To; len(a.head) == MaxLineBytes && end > next {
			m.Length, next, last = m.Length+end-next, end, 0
		}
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
		if gap := a.gaps().around(end - 1); gap.From < end-1 {
			end = gap.From
			continue
		}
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
	defer a.segment.core.leave(a.segment.search)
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
	if m.Offset >= a.segment.source.to {
		return false, nil
	} else if err := a.segment.core.pace(a.segment.search); err != nil {
		return false, err
	}
	var at int64
	if m.Length <= MaxLineBytes {
		at, passes = a.sieve.judge(m.Line)
	} else {
		at, passes, err = a.sieve.judgeLong(m.Line, a.longLine(m), a.segment.borrowLongLine)
	}
	return passes && a.sieve.inPeriod(lineindex.TimesAt(at), files.Range{From: m.Offset, To: next}), cmp.Or(err, a.unread, a.sieve.pattern.Err())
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
	if failure != nil {
		return failure, nil
	}
	return a.send(lines, f.offset, q, sink)
}

// showOwed reports the rest of the context within which an earlier answer has ended.
func (a *surroundings) showOwed(q Query, sink Sink) (failure, err error) {
	if a.owedTo <= a.shown {
		return nil, nil
	}
	if failure, err = a.send(files.Range{From: a.shown, To: a.owedTo}, -1, q, sink); failure == nil && err == nil {
		err = sink.Passed(a.cursor())
	}
	return failure, err
}

// send reports some lines, of which all but the one at an offset are context.
func (a *surroundings) send(lines files.Range, match int64, q Query, sink Sink) (failure, err error) {
	var record []byte
	for offset := lines.From; offset < lines.To && err == nil; {
		m, next, failure := a.lineAt(offset)
		if failure = cmp.Or(failure, a.segment.search.needRecord(m.Length)); failure != nil {
			return failure, nil
		} else if next == offset { // Only a forged cursor reaches beyond the text.
			a.owedTo = 0
			break
		}
		m.Context, m.Apart = m.Offset != match, a.shown > 0 && m.Offset > a.shown
		if record, a.shown, offset = q.Encode(record[:0], m), next, next; !m.Context {
			a.segment.source.reported++
			a.owedTo = lines.To
		}
		err = sink.Match(record)
	}
	return nil, err
}

package primed

import (
	"encoding/binary"
	"math/bits"
)

// Decode returns a record of some length, which lies in the Scratch, or nil if the stored bytes are none.
// Any bytes are safe to decode, but there is no checksum: damage may well give another record.
func (p *Primer) Decode(stored []byte, length int, s *Scratch) []byte {
	var header [2 + columns - 1]int
	for i := range header {
		number, size := binary.Uvarint(stored)
		if size <= 0 || number > MostRecordBytes {
			return nil
		}
		header[i], stored = int(number), stored[size:]
	}
	sequenceRows, literalRows := header[0], header[1]
	if length > MostRecordBytes || len(stored) > MostRecordBytes || max(sequenceRows, literalRows) > MostRecordBytes/columns {
		return nil
	}
	copy(s.stream[:], stored)
	ends := [columns]int{header[2], header[2] + header[3], header[2] + header[3] + header[4], len(stored)}
	r := reader{stream: &s.stream, bit: [columns]int{0, 8 * ends[0], 8 * ends[1], 8 * ends[2]}}
	of := &p.symbols
	r.readRows(&s.sequences, sequenceRows, &of[counts], &of[lengths], &of[highPlaces], &of[lowPlaces])
	r.readRows(&s.literals, literalRows, &of[literals], &of[literals], &of[literals], &of[literals])
	for column, end := range ends {
		if (r.bit[column]+7)>>3 != end { // Whatever was read beyond the stored bytes is refused here.
			return nil
		}
	}
	s.use(p)
	return s.assemble(columns*sequenceRows, columns*literalRows, MostSampleBytes+length)
}

// symbolTable has, for the next bits of a stream, the symbol in the high byte and the length of its code in the low one.
type symbolTable [1 << longestCode]uint16

func (t *symbolTable) take(word uint64, symbol *byte) (rest uint64) {
	found := t[word&(1<<longestCode-1)]
	*symbol = byte(found >> 8)
	return word >> (found & 63)
}

// reader has a position in each column's stream.
type reader struct {
	stream *buffer
	bit    [columns]int
}

// peek returns at least 56 bits, under a mark that shows how far the word has been shifted since.
func (r *reader) peek(column int) uint64 {
	return r.stream.word(r.bit[column]>>3)>>(r.bit[column]&7) | 1<<63
}

func (r *reader) readRows(into *buffer, rows int, t0, t1, t2, t3 *symbolTable) {
	for at, end := 0, columns*rows; at < end; {
		a, b, c, d := r.peek(0), r.peek(1), r.peek(2), r.peek(3)
		if row := into.from(at); at+codesInAWord*columns <= end {
			a, b, c, d = t0.take(a, &row[0]), t1.take(b, &row[1]), t2.take(c, &row[2]), t3.take(d, &row[3])
			a, b, c, d = t0.take(a, &row[4]), t1.take(b, &row[5]), t2.take(c, &row[6]), t3.take(d, &row[7])
			a, b, c, d = t0.take(a, &row[8]), t1.take(b, &row[9]), t2.take(c, &row[10]), t3.take(d, &row[11])
			a, b, c, d = t0.take(a, &row[12]), t1.take(b, &row[13]), t2.take(c, &row[14]), t3.take(d, &row[15])
			a, b, c, d = t0.take(a, &row[16]), t1.take(b, &row[17]), t2.take(c, &row[18]), t3.take(d, &row[19])
			at += codesInAWord * columns
		} else {
			for ; at < end; at += columns {
				row = into.from(at)
				a, b, c, d = t0.take(a, &row[0]), t1.take(b, &row[1]), t2.take(c, &row[2]), t3.take(d, &row[3])
			}
		}
		r.bit[0] += bits.LeadingZeros64(a)
		r.bit[1] += bits.LeadingZeros64(b)
		r.bit[2] += bits.LeadingZeros64(c)
		r.bit[3] += bits.LeadingZeros64(d)
	}
}

// assemble carries out the sequences. A short run is copied in whole words, whose excess the next run replaces.
func (s *Scratch) assemble(sequenceBytes, literalBytes, end int) []byte {
	w, at, used := &s.window, MostSampleBytes, 0
	for next := 0; next < sequenceBytes; next += columns {
		sequence := s.sequences.from(next)
		count, length, place := int(sequence[counts]), int(sequence[lengths]), int(binary.BigEndian.Uint16(sequence[highPlaces:]))
		if at+count+length > end {
			return nil
		}
		if count <= 32 {
			to, from := w.from(at), s.literals.from(used)
			copy16(to, from, 0)
			copy16(to, from, 16)
		} else {
			copy(w[at:at+count], s.literals[used:])
		}
		at, used = at+count, used+count
		isNear := (MostSampleBytes - 1 - place) >> 63
		start := place ^ (place^(at+MostSampleBytes-place))&isNear
		if length <= slack && uint(start) <= uint(at-16) {
			to, from := w.from(at), w.from(start)
			copy16(to, from, 0)
			copy16(to, from, 16)
			copy16(to, from, 32)
			copy16(to, from, 48)
		} else if uint(start) < uint(at) {
			for done := 0; done < length; { // The match may overlap its source.
				done += copy(w[at+done:at+length], w[start:at+done])
			}
		} else {
			return nil
		}
		at += length
	}
	if uint(literalBytes-used-(end-at)) >= columns {
		return nil
	}
	copy(w[at:end], s.literals[used:])
	return w[MostSampleBytes:end]
}

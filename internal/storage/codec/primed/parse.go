package primed

import (
	"encoding/binary"
	"math/bits"
)

const (
	placeBits = 14
	// The table of a record's own strings has an entry for about each byte, within these bounds.
	leastRecentBits, mostRecentBits = 8, 13
	// leastMatch is how many bytes are hashed, and must agree.
	leastMatch = 6
	beyondHash = 64 - 8*leastMatch
)

// hash is in the high bits.
func hash(word uint64) uint64 { return word << beyondHash * 0xcf1bbcdcb7a56463 }

// parse leaves a record's sequences and literals in the Scratch, and returns how many bytes each have.
//
// Its time goes into branches that the CPU has guessed wrongly. So where it can, it computes both ways and takes one.
func (e *Encoder) parse(record []byte, s *Scratch) (sequenceBytes, literalBytes int) {
	s.use(e.Primer)
	w := &s.window
	end := MostSampleBytes + copy(w[MostSampleBytes:][:MostRecordBytes], record)
	*w.from(end) = [slack]byte{} // What lies behind the record must not decide between two matches.
	recentMask := uint64(1)<<min(max(bits.Len(uint(len(record)))-1, leastRecentBits), mostRecentBits) - 1
	clear(s.recent[:recentMask+1])
	done := MostSampleBytes
	for {
		at, far, near := e.find(s, done, end, recentMask)
		if at >= end-8 {
			break
		}
		// The longer of the two wins, and else the sample's.
		farLength, nearLength := w.common32(far, at), w.common32(near, at)
		takesNear := (farLength - nearLength) >> 63
		from, length := far^(far^near)&takesNear, max(farLength, nearLength)
		if length == 32 {
			length += w.common(from+32, at+32, end-at-32)
		}
		length = int(min(uint(length), uint(end-at), uint(MostSampleBytes-1-from))) // One in the sample ends there.
		back := min(bits.LeadingZeros64(w.word(from-8)^w.word(at-8))>>3, at-done) &^ ((from - 8) >> 63)
		at, from, length = at-back, from-back, length+back
		count := at - done
		if count <= 32 {
			to, literal := s.literals.from(literalBytes), w.from(done)
			copy16(to, literal, 0)
			copy16(to, literal, 16)
		} else {
			copy(s.literals[literalBytes:], w[done:at])
		}
		literalBytes, done = literalBytes+count, at+length
		if count|length > longestRun {
			sequenceBytes = s.addLong(sequenceBytes, count, length, from, at)
		} else {
			sequenceBytes = s.add(sequenceBytes, count, length, from^(from^(MostSampleBytes+at-from))&takesNear)
		}
	}
	return sequenceBytes, literalBytes + copy(s.literals[literalBytes:], w[done:end])
}

// find returns the next position that has a match: in the sample, or in the record. The other candidate may match less, or not at all.
func (e *Encoder) find(s *Scratch, done, end int, recentMask uint64) (at, far, near int) {
	w := &s.window
	for at = done; at < end-8; at += 2 + (at-done)>>5 { // The longer nothing has matched, the less is tried.
		word := w.word(at)
		h := hash(word)
		slot := &s.recent[h>>(64-mostRecentBits)&recentMask]
		far, near = int(e.places[h>>(64-placeBits)]), MostSampleBytes+int(*slot)
		*slot = uint16(at - MostSampleBytes)
		if uint(at-near-1) >= longestDistance {
			near = far
		}
		if min((w.word(far)^word)<<beyondHash, (w.word(near)^word)<<beyondHash) == 0 {
			break
		}
	}
	return at, far, near
}

func (s *Scratch) add(at, count, length, place int) (next int) {
	binary.LittleEndian.PutUint32(s.sequences.from(at)[:], uint32(count|length<<8)|uint32(bits.ReverseBytes16(uint16(place)))<<16)
	return at + columns
}

// addLong makes several sequences of one whose numbers do not fit a symbol.
func (s *Scratch) addLong(next, count, length, from, at int) int {
	for ; count > longestRun; count -= longestRun {
		next = s.add(next, longestRun, 0, 0)
	}
	for done := 0; done < length; count, done = 0, done+longestRun {
		place := from + done
		if place >= MostSampleBytes {
			place = MostSampleBytes + at - from
		}
		next = s.add(next, count, min(length-done, longestRun), place)
	}
	return next
}

// common32 counts the equal bytes from two positions on, up to 32, without a branch.
func (b *buffer) common32(from, at int) int {
	x, y := b.from(from), b.from(at)
	equalBits := func(i int) int {
		return bits.TrailingZeros64(binary.LittleEndian.Uint64(x[i:]) ^ binary.LittleEndian.Uint64(y[i:]))
	}
	first, second, third, fourth := equalBits(0), equalBits(8), equalBits(16), equalBits(24)
	first, third = first+second&-(first>>6), third+fourth&-(third>>6)
	return (first + third&-(first>>7)) >> 3
}

// common may count a few bytes more than the most.
func (b *buffer) common(from, at, most int) (count int) {
	for next := 32; next == 32 && count < most; count += next {
		next = b.common32(from+count, at+count)
	}
	return count
}

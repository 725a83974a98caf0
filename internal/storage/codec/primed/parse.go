package primed

import "math/bits"

const (
	placeBits = 14
	// The table of a record's own strings has an entry for each byte, within these bounds.
	leastRecentBits, mostRecentBits = 8, 13
)

// sequence has its match's length less leastMatch.
type sequence struct{ literals, length, place uint16 }

// hash is that of a word's first six bytes, in its high bits.
func hash(word uint64) uint64 { return word << 16 * 0xcf1bbcdcb7a56463 }

// parse leaves a record's sequences and literals in the Scratch. It returns how many literals there are in all, and behind the last match.
func (e *Encoder) parse(record []byte, s *Scratch) (total, last int) {
	text, end := &s.record, copy(s.record[:MostRecordBytes], record)
	recentBits := min(max(bits.Len(uint(end))-1, leastRecentBits), mostRecentBits)
	clear(s.recent[:1<<recentBits])
	recentMask, done := uint64(1<<recentBits-1), 0
	s.sequences = s.sequences[:0]
	for at := 0; at < end-8; {
		word := text.word(at)
		h := hash(word)
		slot := &s.recent[h>>(64-mostRecentBits)&recentMask&(1<<mostRecentBits-1)]
		far, near := int(e.places[h>>(64-placeBits)]), int(*slot)
		*slot = uint16(at)
		inSample, inRecord := (e.word(far)^word)<<16 == 0, (text.word(near)^word)<<16 == 0 && uint(at-near-1) < longestDistance
		if !inSample && !inRecord {
			at += 2 + (at-done)>>5 // The longer nothing has matched, the less is tried.
			continue
		}
		farLength, nearLength := 0, 0
		if inSample {
			farLength = e.common(far, text, at, min(end-at, MostSampleBytes-far))
		}
		if inRecord {
			nearLength = text.common(near, at, end-at)
		}
		next, place := at+max(farLength, nearLength), MostSampleBytes+at-near
		if nearLength > farLength {
			for at > done && near > 0 && text[uint16(at-1)] == text[uint16(near-1)] {
				at, near = at-1, near-1
			}
		} else {
			for at > done && far > 0 && text[uint16(at-1)] == e.sample[(far-1)&(MostSampleBytes-1)] {
				at, far = at-1, far-1
			}
			place = far
		}
		copyShort(&s.literals, total, text, done, at-done)
		s.sequences = append(s.sequences, sequence{uint16(at - done), uint16(next - at - leastMatch), uint16(place)})
		total, at, done = total+at-done, next, next
	}
	copyShort(&s.literals, total, text, done, end-done)
	return total + end - done, end - done
}

// common counts the equal bytes of the sample and of a record, from two positions on.
func (p *Primer) common(from int, text *buffer, at, most int) (count int) {
	for ; count < most; count += 8 {
		if differs := p.word(from+count) ^ text.word(at+count); differs != 0 {
			return min(count+bits.TrailingZeros64(differs)>>3, most)
		}
	}
	return most
}

func (b *buffer) common(from, at, most int) (count int) {
	for ; count < most; count += 8 {
		if differs := b.word(from+count) ^ b.word(at+count); differs != 0 {
			return min(count+bits.TrailingZeros64(differs)>>3, most)
		}
	}
	return most
}

// copyShort copies between two buffers, and may spoil what follows in the first.
func copyShort(to *buffer, at int, from *buffer, start, count int) {
	if count > 32 {
		copy(to[at:], from[start:start+count])
	} else if count > 0 {
		*(*[32]byte)(to[uint16(at):]) = *(*[32]byte)(from[uint16(start):])
	}
}

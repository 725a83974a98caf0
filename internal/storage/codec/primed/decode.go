package primed

const codeMask = 1<<longestCode - 1

// peek returns at least 57 bits from a position on.
func (b *buffer) peek(bit uint) uint64 { return b.word(int(bit>>3)) >> (bit & 7) }

// Decode returns a record of some length, which lies in the Scratch, or nil if the stored bytes are none.
// Any bytes are safe to decode, but there is no checksum: damage may well give another record.
func (p *Primer) Decode(stored []byte, length int, s *Scratch) []byte {
	if length > MostRecordBytes || len(stored) > MostRecordBytes {
		return nil
	}
	stream, text := &s.stream, &s.record
	copy(stream[:], stored)
	bit := totalBits(length)
	total := int(stream.word(0) & (1<<bit - 1))
	if total > length {
		return nil
	}
	bit = p.decodeLiterals(s.literals[:total], stream, bit)
	for at, used := 0, 0; ; {
		word := stream.peek(bit)
		symbol := p.symbols[counts][word&codeMask]
		count := int(symbol >> 8)
		if word, bit = word>>(symbol&63), bit+uint(symbol&63); count == escape {
			count, bit = int(word&(1<<numberBits-1)), bit+numberBits
			word = stream.peek(bit)
		}
		if count > min(length-at, total-used) {
			return nil
		}
		copyShort(text, at, &s.literals, used, count)
		if at, used = at+count, used+count; at == length {
			if used < total || int(bit+7)>>3 != len(stored) { // Whatever was read beyond the end is refused here.
				return nil
			}
			return text[:length]
		}
		symbol = p.symbols[lengths][word&codeMask]
		if count, word, bit = int(symbol>>8), word>>(symbol&63), bit+uint(symbol&63); count == escape {
			count, bit = int(word&(1<<numberBits-1)), bit+numberBits
			word = stream.peek(bit)
		}
		high := p.symbols[highPlaces][word&codeMask]
		low := p.symbols[lowPlaces][word>>(high&63)&codeMask]
		place := int(high&0xff00 | low>>8)
		bit, count = bit+uint(uint8(high+low)), count+leastMatch
		switch distance := place - MostSampleBytes; {
		case count > length-at:
			return nil
		case distance < 0 && count <= slack:
			*(*[slack]byte)(text[uint16(at):]) = *(*[slack]byte)(p.sample[place&(MostSampleBytes-1):])
		case distance < 0 && count <= -distance:
			copy(text[at:at+count], p.sample[place:])
		case distance <= 0 || distance > at:
			return nil
		case count <= min(distance, slack):
			*(*[slack]byte)(text[uint16(at):]) = *(*[slack]byte)(text[uint16(at-distance):])
		default:
			for done := 0; done < count; { // The match may overlap its source.
				done += copy(text[at+done:at+count], text[at-distance:at+done])
			}
		}
		at += count
	}
}

func (p *Primer) decodeLiterals(rest []byte, stream *buffer, bit uint) uint {
	symbols := &p.symbols[literals]
	for ; len(rest) >= 5; rest = rest[5:] {
		word := stream.peek(bit)
		a := symbols[word&codeMask]
		word >>= a & 63
		b := symbols[word&codeMask]
		word >>= b & 63
		c := symbols[word&codeMask]
		word >>= c & 63
		d := symbols[word&codeMask]
		e := symbols[word>>(d&63)&codeMask]
		rest[0], rest[1], rest[2], rest[3], rest[4] = byte(a>>8), byte(b>>8), byte(c>>8), byte(d>>8), byte(e>>8)
		bit += uint(uint8(a + b + c + d + e))
	}
	for i := range rest {
		symbol := symbols[stream.peek(bit)&codeMask]
		rest[i], bit = byte(symbol>>8), bit+uint(symbol&63)
	}
	return bit
}

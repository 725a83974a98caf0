package primed

import "encoding/binary"

// writer gathers bits in a word. Between two flushes there is room for 56.
type writer struct {
	word   uint64
	filled uint
	at     int
}

func (w writer) put(c code) writer {
	return writer{w.word | c.bits()<<(w.filled&63), w.filled + c.length(), w.at}
}

// flush goes round in a stream that has become too long, which is then dropped.
func (w writer) flush(stream *buffer) writer {
	binary.LittleEndian.PutUint64(stream[uint16(w.at):], w.word)
	return writer{w.word >> (w.filled & 56), w.filled & 7, w.at + int(w.filled>>3)}
}

func (w writer) putLong(c code, number int, stream *buffer) writer {
	return w.put(c).put(code(number)<<8 | numberBits).flush(stream)
}

// Encode returns a record's stored form, which lies in the Scratch, or nil if that would have more than so many bytes.
func (e *Encoder) Encode(record []byte, most int, s *Scratch) []byte {
	if most = min(most, MostRecordBytes); len(record) > MostRecordBytes {
		return nil
	}
	total, last := e.parse(record, s)
	if total > most && e.guessBytes(s.literals[:total]) > most {
		return nil
	}
	stream, codes, rest := &s.stream, &e.codes, s.literals[:total]
	w := writer{word: uint64(total), filled: totalBits(len(record))}.flush(stream)
	for ; len(rest) >= 5; rest = rest[5:] {
		of := &codes[literals]
		w = w.put(of[rest[0]]).put(of[rest[1]]).put(of[rest[2]]).put(of[rest[3]]).put(of[rest[4]]).flush(stream)
	}
	for _, b := range rest {
		w = w.put(codes[literals][b])
	}
	w = w.flush(stream)
	for _, q := range s.sequences {
		if q.literals < escape {
			w = w.put(codes[counts][q.literals])
		} else {
			w = w.putLong(codes[counts][escape], int(q.literals), stream)
		}
		if q.length < escape {
			w = w.put(codes[lengths][q.length])
		} else {
			w = w.putLong(codes[lengths][escape], int(q.length), stream)
		}
		w = w.put(codes[highPlaces][q.place>>8]).put(codes[lowPlaces][uint8(q.place)]).flush(stream)
	}
	if last < escape {
		w = w.put(codes[counts][last]).flush(stream)
	} else {
		w = w.putLong(codes[counts][escape], last, stream)
	}
	if length := w.at + int(w.filled+7)>>3; length <= most {
		return stream[:length]
	}
	return nil
}

// guessBytes tells from a few literals what all would take, so that bytes which do not compress cost next to nothing.
func (e *Encoder) guessBytes(all []byte) int {
	const few = 32
	sum := 0
	for i := range few {
		sum += int(e.codeLengths[literals][all[i*len(all)/few]])
	}
	return sum * len(all) / (8 * few)
}

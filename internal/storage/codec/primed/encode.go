package primed

import "encoding/binary"

// headerRoom is enough for a record's uvarints.
const headerRoom = 16

// Encode returns a record's stored form, which lies in the Scratch, or nil if that would have more than so many bytes.
func (e *Encoder) Encode(record []byte, most int, s *Scratch) []byte {
	if most = min(most, MostRecordBytes); len(record) > MostRecordBytes {
		return nil
	}
	sequenceBytes, literalBytes := e.parse(record, s)
	if literalBytes > most && e.guessBytes(s.literals[:literalBytes]) > most {
		return nil
	}
	*(*[columns]byte)(s.literals[literalBytes:]) = [columns]byte{}
	sequenceRows, literalRows := sequenceBytes/columns, (literalBytes+columns-1)/columns
	header := binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, headerRoom), uint64(sequenceRows)), uint64(literalRows))
	end := headerRoom
	for column := range columns {
		w := writer{at: end}
		w = w.putColumn(&s.stream, &e.codes[column], &s.sequences, column, sequenceRows)
		w = w.putColumn(&s.stream, &e.codes[literals], &s.literals, column, literalRows)
		length := w.at + int(w.filled+7)>>3 - end
		if end += length; column < columns-1 {
			header = binary.AppendUvarint(header, uint64(length))
		}
	}
	start := headerRoom - len(header)
	if end-start > most {
		return nil
	}
	copy(s.stream[start:], header)
	return s.stream[start:end]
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

// writer gathers bits in a word. Between two flushes there is room for codesInAWord.
type writer struct {
	word   uint64
	filled uint
	at     int
}

const codesInAWord = 56 / longestCode

func (w writer) put(c code) writer {
	return writer{w.word | c.bits()<<(w.filled&63), w.filled + c.length(), w.at}
}

func (w writer) flush(stream *buffer) writer {
	binary.LittleEndian.PutUint64(stream.from(w.at)[:], w.word)
	return writer{w.word >> (w.filled & 56), w.filled & 7, w.at + int(w.filled>>3)}
}

func (w writer) putColumn(stream *buffer, codes *[256]code, symbols *buffer, at, rows int) writer {
	for ; rows >= codesInAWord; at, rows = at+codesInAWord*columns, rows-codesInAWord {
		next := symbols.from(at)
		w = w.put(codes[next[0]]).put(codes[next[4]]).put(codes[next[8]]).put(codes[next[12]]).put(codes[next[16]]).flush(stream)
	}
	for ; rows > 0; at, rows = at+columns, rows-1 {
		w = w.put(codes[symbols.from(at)[0]])
	}
	return w.flush(stream)
}

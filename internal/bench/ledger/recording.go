package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
)

// HeaderBytes is the length of a recording's header.
const HeaderBytes = 4 << 10

// Recording is the account of a media file that has one writer: a header that is overwritten
// again and again, and then incompressible bytes. Each byte follows from the seed and its
// offset, so any range can be verified. Readers may use it while it is written.
type Recording struct {
	seed uint64
	// These count what was sent, and what was acknowledged.
	sentHeaders, headers atomic.Uint64
	size                 atomic.Int64
}

// NewRecording returns the account of a missing file. Recordings need seeds of their own.
func NewRecording(seed uint64) *Recording { return &Recording{seed: seed} }

// Size returns the acknowledged size.
func (r *Recording) Size() int64 { return r.size.Load() }

// NextHeader returns a new header. AcknowledgeHeader must follow before the next.
func (r *Recording) NextHeader() []byte { return r.header(r.sentHeaders.Add(1)) }

// AcknowledgeHeader notes that the last header was written. The first makes the file.
func (r *Recording) AcknowledgeHeader() {
	r.headers.Add(1)
	r.size.CompareAndSwap(0, HeaderBytes)
}

// NextPiece fills piece with the bytes that come next.
func (r *Recording) NextPiece(piece []byte) { fill(piece, r.seed, r.Size()) }

// AcknowledgePiece notes where the cluster says that it put the last piece.
func (r *Recording) AcknowledgePiece(offset int64, length int) error {
	if offset != r.Size() {
		return fmt.Errorf("%w: %d, not %d", ErrMisplaced, offset, r.Size())
	}
	r.size.Add(int64(length))
	return nil
}

// Expect returns the check of a read that begins after this call. Its range lies within
// the acknowledged size, and has all of the header or none of it.
func (r *Recording) Expect(from, to int64) func(io.Reader) error {
	oldest := r.headers.Load()
	return func(content io.Reader) error {
		const stride = 16 * HeaderBytes
		got, want := make([]byte, stride), make([]byte, stride)
		for at := from; ; {
			n, err := readSome(content, got)
			fill(want[:n], r.seed, at)
			if at == 0 && n >= HeaderBytes {
				number := binary.LittleEndian.Uint64(got)
				if number < oldest || number > r.sentHeaders.Load() {
					return fmt.Errorf("%w: header %d, after %d was acknowledged", ErrLost, number, oldest)
				}
				copy(want, r.header(number))
			}
			switch {
			case err != nil && !errors.Is(err, io.EOF):
				return err
			case !bytes.Equal(got[:n], want[:n]):
				return fmt.Errorf("%w: within %d bytes of offset %d", ErrCorrupt, n, at)
			}
			if at += int64(n); err != nil && at == to {
				return nil
			} else if err != nil {
				return fmt.Errorf("%w: the content ends at %d, not %d", ErrWrong, at, to)
			}
		}
	}
}

// readSome is io.ReadFull, except that it tells the end of the content from a broken connection.
func readSome(content io.Reader, buffer []byte) (n int, err error) {
	for n < len(buffer) && err == nil {
		var more int
		more, err = content.Read(buffer[n:])
		n += more
	}
	return n, err
}

func (r *Recording) header(number uint64) []byte {
	header := make([]byte, HeaderBytes)
	fill(header, r.seed+number, 0)
	binary.LittleEndian.PutUint64(header, number)
	return header
}

// fill copies from an endless stream of noise, from an offset on.
func fill(out []byte, seed uint64, offset int64) {
	var word [8]byte
	for place, skip := mix(seed)+uint64(offset/8), offset%8; len(out) > 0; place, skip = place+1, 0 {
		if skip == 0 && len(out) >= len(word) {
			binary.LittleEndian.PutUint64(out, mix(place))
			out = out[len(word):]
		} else {
			binary.LittleEndian.PutUint64(word[:], mix(place))
			out = out[copy(out, word[skip:]):]
		}
	}
}

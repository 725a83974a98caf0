package hot

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"fernhill.example/quarry/internal/base/entry"
)

// An image has all files of a snapshot, one after another, and then a zero. Numbers are uvarints, and bytes follow their length:
//
//	bytes     the file's Entry
//	number    where the last of its stored pages ends, at most
//	number    how many pages follow
//	          for each: its end, and the bytes of its ExtentPage
//
// Whoever stores an image must notice if it is damaged or missing.

// sliceBytes are written at a time, and no lock is held meanwhile.
const sliceBytes = 256 << 10

// Empty reports whether the snapshot has no file, and so needs no image.
func (s *Snapshot) Empty() bool { return s.files == 0 }

// WriteImage saves the snapshot. The shard goes on meanwhile.
func (s *Snapshot) WriteImage(w io.Writer) error {
	var c encoder
	slice := make([]byte, 0, sliceBytes+sliceBytes/8)
	for _, id := range s.sorted() {
		v, hot := s.get(id)
		if !hot {
			continue
		}
		slice = appendBytes(slice, c.encode(&v.record))
		slice = binary.AppendUvarint(binary.AppendUvarint(slice, v.storedTo), uint64(len(v.pages)))
		for _, p := range v.pages {
			slice = appendBytes(binary.AppendUvarint(slice, p.end), p.extents)
		}
		if len(slice) >= sliceBytes {
			if _, err := w.Write(slice); err != nil {
				return err
			}
			slice = slice[:0]
		}
	}
	_, err := w.Write(append(slice, 0))
	return err
}

func appendBytes(to, bytes []byte) []byte {
	return append(binary.AppendUvarint(to, uint64(len(bytes))), bytes...)
}

// ReadImage fills an empty table, whatever its limits are. The files count as changed now. After an error the table is of no use.
func (t *Table) ReadImage(from io.Reader, now int64) error {
	r := imageReader{from: bufio.NewReaderSize(from, sliceBytes)}
	for encoded := r.bytes(); len(encoded) > 0; encoded = r.bytes() {
		e := &entry.Entry{}
		if r.err = e.UnmarshalVT(encoded); r.err == nil && !fits(e) {
			r.err = fmt.Errorf("file %d cannot be hot", e.Id)
		}
		if r.err != nil {
			break
		}
		f := t.add(e, now)
		f.put, f.changedAt, f.working.storedTo = e, now, r.number()
		for count := r.number(); count > 0 && r.err == nil; count-- {
			p := page{end: r.number(), extents: r.bytes()}
			f.working.pages, t.bytes = append(f.working.pages, p), t.bytes+p.bytes()
		}
		t.noteChange(f)
	}
	if errors.Is(r.err, io.EOF) {
		r.err = io.ErrUnexpectedEOF
	}
	if r.err != nil {
		return fmt.Errorf("read the image of the hot files: %w", r.err)
	}
	t.Commit()
	return nil
}

// imageReader returns nothing but zeros after its first error.
type imageReader struct {
	from *bufio.Reader
	err  error
}

func (r *imageReader) number() (n uint64) {
	if r.err == nil {
		n, r.err = binary.ReadUvarint(r.from)
	}
	return n
}

func (r *imageReader) bytes() []byte {
	const mostBytes = 64 << 20 // No command is so long.
	length := r.number()
	if r.err == nil && length > mostBytes {
		r.err = fmt.Errorf("a record has %d bytes", length)
	}
	if r.err != nil {
		return nil
	}
	bytes := make([]byte, length)
	if _, r.err = io.ReadFull(r.from, bytes); r.err != nil {
		return nil
	}
	return bytes
}

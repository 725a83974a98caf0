package hot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sidefile"
)

// An image is a side file with all files of a snapshot. Each of its blocks has some of them, one after another, compressed by S2.
// Numbers are uvarints, and bytes follow their length:
//
//	bytes     the file's Entry
//	number    where the last of its stored pages ends, at most
//	number    how many pages follow
//	          for each: its end, and the bytes of its ExtentPage
const imageKind, blockBytes = "hot", 128 << 10

// writeImage holds no lock while it writes, so the shard goes on.
func (s *Snapshot) writeImage(image *sidefile.File) error {
	var c encoder
	var block, compressed []byte
	flush := func() error {
		compressed, block = s2.Encode(compressed[:cap(compressed)], block), block[:0]
		return image.Append(compressed)
	}
	for _, id := range s.sorted() {
		v, hot := s.get(id)
		if !hot {
			continue
		}
		if len(block) >= blockBytes {
			if err := flush(); err != nil {
				return err
			}
		}
		block = protowire.AppendBytes(block, c.encode(&v.record))
		block = binary.AppendUvarint(binary.AppendUvarint(block, v.storedTo), uint64(len(v.pages)))
		for _, p := range v.pages {
			block = protowire.AppendBytes(binary.AppendUvarint(block, p.end), p.extents)
		}
	}
	return flush()
}

// readImage fills an empty table, whatever its limits are. The files count as changed now.
func (t *Table) readImage(image *sidefile.File, now int64) error {
	var block []byte
	err := image.Blocks(0, image.Bytes(), func(compressed []byte, _ int64) error {
		var r blockReader
		block, r.err = s2.Decode(block[:cap(block)], compressed)
		for r.rest = block; len(r.rest) > 0 && r.err == nil; {
			t.readFile(&r, now)
		}
		if r.err != nil {
			return image.Damaged(fmt.Sprintf("cannot be read (%v)", r.err))
		}
		return nil
	})
	t.Commit()
	return err
}

func (t *Table) readFile(r *blockReader, now int64) {
	e := &entry.Entry{}
	if err := e.UnmarshalVT(r.bytes()); err != nil || !fits(e) {
		r.err = errors.New("an entry is not that of a hot file")
		return
	}
	f := t.add(e, now)
	f.put, f.changedAt, f.working.storedTo = e, now, r.number()
	for count := r.number(); count > 0 && r.err == nil; count-- {
		p := page{end: r.number(), extents: bytes.Clone(r.bytes())}
		f.working.pages, t.bytes = append(f.working.pages, p), t.bytes+p.bytes()
	}
	t.noteChange(f)
}

type blockReader struct {
	rest []byte
	err  error
}

func (r *blockReader) number() uint64 {
	number, length := protowire.ConsumeVarint(r.rest)
	r.skip(length)
	return number
}

func (r *blockReader) bytes() []byte {
	bytes, length := protowire.ConsumeBytes(r.rest)
	r.skip(length)
	return bytes
}

func (r *blockReader) skip(length int) {
	if length < 0 {
		r.rest, r.err = nil, protowire.ParseError(length)
	} else {
		r.rest = r.rest[length:]
	}
}

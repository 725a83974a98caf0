package kv

import "slices"

// ReaderWithin returns the keys of r that start with prefix, without it.
func ReaderWithin(r Reader, prefix []byte) Reader { return &prefixedReader{r, prefix} }

// SnapshotWithin is ReaderWithin for a snapshot. Closing the result closes s.
func SnapshotWithin(s Snapshot, prefix []byte) Snapshot {
	return &prefixedSnapshot{prefixedReader{s, prefix}, s}
}

// WriterWithin returns the keys of w that start with prefix, without it. Like
// a batch, the result is for one goroutine at a time.
func WriterWithin(w Writer, prefix []byte) Writer {
	return &prefixedWriter{prefixedReader: prefixedReader{w, prefix}, writer: w}
}

type prefixedReader struct {
	reader Reader
	prefix []byte
}

func (p *prefixedReader) Get(key []byte, use func(value []byte)) bool {
	return p.reader.Get(slices.Concat(p.prefix, key), use)
}

func (p *prefixedReader) Scan(from, to []byte, visit func(key, value []byte) bool) {
	p.reader.Scan(slices.Concat(p.prefix, from), slices.Concat(p.prefix, to), func(key, value []byte) bool {
		return visit(key[len(p.prefix):], value)
	})
}

func (p *prefixedReader) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	p.reader.SkipScan(slices.Concat(p.prefix, from), slices.Concat(p.prefix, to), func(key, value []byte) ([]byte, bool) {
		skipTo, more := visit(key[len(p.prefix):], value)
		if skipTo != nil {
			skipTo = slices.Concat(p.prefix, skipTo)
		}
		return skipTo, more
	})
}

type prefixedSnapshot struct {
	prefixedReader
	snapshot Snapshot
}

func (p *prefixedSnapshot) Close() { p.snapshot.Close() }

type prefixedWriter struct {
	prefixedReader
	writer  Writer
	scratch []byte
}

// full returns the prefixed key, which is valid until the next call.
func (p *prefixedWriter) full(key []byte) []byte {
	p.scratch = append(append(p.scratch[:0], p.prefix...), key...)
	return p.scratch
}

func (p *prefixedWriter) Get(key []byte, use func(value []byte)) bool {
	return p.writer.Get(p.full(key), use)
}

func (p *prefixedWriter) Set(key, value []byte) { p.writer.Set(p.full(key), value) }

func (p *prefixedWriter) Delete(key []byte) { p.writer.Delete(p.full(key)) }

func (p *prefixedWriter) DeleteRange(from, to []byte) {
	p.writer.DeleteRange(p.full(from), slices.Concat(p.prefix, to))
}

package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"golang.org/x/text/encoding"

	"fernhill.example/quarry/internal/base/jsonscan"
	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
)

const (
	// A line with its end lies in one append, or it could be torn. One of over pieceBytes has that to itself.
	maxLineBytes, pieceBytes = logline.MaxBytes, files.MaxBatchedBytes
	// These bound a request. Its lines can be much longer than its body, as each repeats the labels of its stream.
	maxRecords, maxFiles, maxStoredBytes = 1 << 20, 4096, 2 * files.MaxIngestBytes
)

var (
	errLongLine    = fmt.Errorf("a line has at most %d bytes as it is stored, with its end", maxLineBytes)
	errLongLineYet = fmt.Errorf(`until "quarry upgrade finish", a line has at most %d bytes as it is stored, with its end`, pieceBytes)
	errLongKey     = fmt.Errorf("its fields would make a key of over %d bytes", files.MaxKeyBytes)

	errManyRecords = fmt.Errorf("%w: a request has at most %d records", files.ErrTooLarge, maxRecords)
	errManyFiles   = fmt.Errorf("%w: the records of a request go to at most %d files; take fields with fewer values for the template", files.ErrTooLarge, maxFiles)
	errManyBytes   = fmt.Errorf("%w: the lines of a request have at most %d bytes, with their labels", files.ErrTooLarge, maxStoredBytes)
)

var buffers rpc.BufferPool

// batch sorts the records of one request into files. A decoder shows each record's fields
// to the picker, and then adds its line or rejects it.
type batch struct {
	logline.Picker
	template *template
	// arrival is the time of records that have none, and undated says that there were such.
	arrival time.Time
	undated bool
	// charset is the one that the request declares, if that is not UTF-8.
	charset encoding.Encoding
	// fineTimes is fed only by the protocols whose records have a field for their time.
	fineTimes fineTimes
	// identified counts the bulk API's documents that have an id.
	identified int
	// beforeWholeLines has a retry make the lines that its first attempt made before protocol.WholeLines.
	beforeWholeLines bool
	// beforeKeptText does so for protocol.KeptText.
	beforeKeptText bool
	// pipeline is one that a document was meant to pass through.
	pipeline string

	files  []*file
	byKey  map[string]*file
	report Report
	// fileOf has the number of each record's file, or -1.
	fileOf      []int16
	storedBytes int

	// Most records go where the one before them went.
	last       *file
	lastHour   time.Time
	lastValues [][]byte
	key        []byte

	memory *allowance
	// unpacked holds a body that came as a block of snappy.
	unpacked *[]byte
	// err refuses the whole request. Decoders stop once it is set.
	err error
}

// file is the lines for one key, in pieces that each fit into an append.
type file struct {
	key    string
	number int16
	pieces []*[]byte
	// refusal is set if the file will never take them.
	refusal error
}

func newBatch(t *template, protocol *Protocol, arrival time.Time, memory *allowance) *batch {
	return &batch{
		Picker: t.picker(protocol, logline.NewPicker), template: t, arrival: arrival, memory: memory,
		byKey: map[string]*file{}, lastValues: make([][]byte, len(t.fields)),
	}
}

// recordTime returns the time that the picker has found, or else the request's.
func (b *batch) recordTime() time.Time {
	if b.Time.IsZero() {
		return b.arrival
	}
	return b.Time
}

// isUnique reports whether no other events can have made an equal body, so that one is a retry.
func (b *batch) isUnique() bool {
	return b.identified == b.report.Stored() || b.fineTimes.ruleOutChance() && !b.undated
}

func (b *batch) isTooLong(lineBytes int) bool {
	return lineBytes >= maxLineBytes || lineBytes >= pieceBytes && b.beforeWholeLines
}

// asInteger spells a whole number as its digits, if it can.
func (b *batch) asInteger(text []byte) []byte {
	if b.beforeWholeLines {
		return jsonscan.WithoutExponent(text)
	}
	return asInteger(text)
}

// add copies a record's line, which has no line feed.
func (b *batch) add(line []byte) {
	if b.storedBytes += len(line) + 1; b.storedBytes > maxStoredBytes { // A line that is rejected has been work too.
		b.err = errManyBytes
	}
	if b.isTooLong(len(line)) {
		b.reject(errLongLine)
		return
	}
	f := b.route()
	if f == nil {
		b.reject(errLongKey)
	} else if piece := b.roomIn(f, len(line)+1); piece != nil {
		*piece = append(append(*piece, line...), '\n')
		b.undated = b.undated || b.Time.IsZero()
		b.count(f.number)
	}
}

func (b *batch) reject(reason error) {
	if b.beforeWholeLines && errors.Is(reason, errLongLine) {
		reason = errLongLineYet
	}
	if b.claim(rejectionBytes) {
		b.report.Rejected = append(b.report.Rejected, Rejection{b.report.Records, reason})
		b.count(-1)
	}
}

func (b *batch) count(file int16) {
	b.claim(recordBytes)
	b.fileOf = append(b.fileOf, file)
	if b.report.Records++; b.report.Records > maxRecords {
		b.err = errManyRecords
	}
}

// route returns the file of the picker's record, or nil if it can have none.
func (b *batch) route() *file {
	hour := b.recordTime().Truncate(time.Hour)
	same := b.last != nil && hour.Equal(b.lastHour)
	for i, value := range b.Values {
		if len(value.JSON) > len(`\u0000`)*files.MaxKeyBytes {
			return nil
		}
		same = same && bytes.Equal(value.JSON, b.lastValues[i])
	}
	if same {
		return b.last
	}
	if b.key = b.template.appendKey(b.key[:0], hour, b.Values); len(b.key) > files.MaxKeyBytes {
		return nil
	}
	f := b.byKey[string(b.key)]
	if f == nil {
		if b.claim(fileBytes); len(b.files) == maxFiles {
			b.err = errManyFiles
			return nil
		}
		f = &file{key: string(b.key), number: int16(len(b.files))}
		b.byKey[f.key], b.files = f, append(b.files, f)
	}
	b.last, b.lastHour = f, hour
	for i, value := range b.Values {
		b.lastValues[i] = append(b.lastValues[i][:0], value.JSON...)
	}
	return f
}

// roomIn returns a file's last piece, with room for so many more bytes, or nil once the request is refused.
func (b *batch) roomIn(f *file, bytes int) *[]byte {
	last := len(f.pieces) - 1
	if last < 0 || len(*f.pieces[last])+bytes > pieceBytes {
		f.pieces, last = append(f.pieces, new([]byte)), last+1
	}
	piece := f.pieces[last]
	if len(*piece)+bytes <= cap(*piece) {
		return piece
	}
	wanted := max(len(*piece)+bytes, min(4*cap(*piece), 64<<10))
	if !b.claim(wanted - cap(*piece)) {
		return nil
	}
	larger := buffers.Get(wanted)
	*larger = append((*larger)[:0], *piece...)
	f.pieces[last] = larger
	if buffers.Put(piece); !b.claim(cap(*larger) - wanted) {
		return nil
	}
	return larger
}

func (b *batch) releaseUnpacked() {
	if b.unpacked != nil {
		buffers.Put(b.unpacked)
	}
}

// release may be called on nil.
func (b *batch) release() {
	if b == nil {
		return
	}
	for _, f := range b.files {
		for _, piece := range f.pieces {
			buffers.Put(piece)
		}
	}
	b.files = nil
}

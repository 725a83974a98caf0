package ingest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/pierrec/lz4/v4"

	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/gateway/files"
)

// Encodings lists the values of Content-Encoding that a request may have. They are those that Loki, Elasticsearch or the OpenTelemetry Collector take.
const Encodings = files.Encodings + ", deflate, zlib, snappy, x-snappy-framed, lz4"

// stream is an encoding that only shippers use. Its decoder reads the body through in, and no further than it must.
type stream struct {
	memoryBytes int
	open        func(body []byte, in io.Reader) (io.Reader, error)
}

var (
	deflateStream = stream{64 << 10, openDeflate}
	snappyStream  = stream{256 << 10, func(_ []byte, in io.Reader) (io.Reader, error) { return snappy.NewReader(in), nil }}
	lz4Stream     = stream{16 << 20, func(_ []byte, in io.Reader) (io.Reader, error) { return lz4.NewReader(in), nil }}

	streams = map[string]stream{"deflate": deflateStream, "zlib": deflateStream, "snappy": snappyStream, "x-snappy-framed": snappyStream, "lz4": lz4Stream}
)

// Decodes reports whether a Request may have this Encoding.
func Decodes(encoding string) bool { return streams[encoding].open != nil }

// openDeflate takes zlib's format, which HTTP means by that name, and the bare stream that Loki means. None of those begins with zlib's method.
func openDeflate(body []byte, in io.Reader) (io.Reader, error) {
	const method = 8
	if len(body) > 0 && body[0]&0xf == method {
		return zlib.NewReader(in)
	}
	return flate.NewReader(in), nil
}

// decompress returns the body of a request that has one of the streams' encodings, or none.
func (b *batch) decompress(body []byte, encoding string) (plain []byte, err error) {
	switch {
	case encoding == "":
		return body, nil
	case encoding == "snappy" && input.Compression(body) != "snappy":
		plain, err = b.decodeSnappyBlock(body)
	default:
		plain, err = b.decodeStream(body, streams[encoding])
	}
	if err != nil {
		err = fmt.Errorf("%w: the body is not in %s: %w", files.ErrInvalid, encoding, err)
	}
	return plain, cmp.Or(b.err, err)
}

func (b *batch) decodeStream(body []byte, s stream) (plain []byte, _ error) {
	if !b.claim(s.memoryBytes) {
		return nil, nil
	}
	in := bytes.NewReader(body)
	decoder, err := s.open(body, in)
	for err == nil && b.err == nil {
		if more := min(max(len(plain), leastStepBytes), files.MaxIngestBytes+1-len(plain)); len(plain) == cap(plain) && b.claim(more) {
			plain = slices.Grow(plain, more)
		}
		var count int
		count, err = decoder.Read(plain[len(plain):cap(plain)])
		if plain = plain[:len(plain)+count]; len(plain) > files.MaxIngestBytes {
			b.err = files.ErrLongRecords
		}
	}
	switch {
	case err != io.EOF: //nolint:errorlint // Only a bare EOF is the end.
		return nil, err
	case in.Len() > 0:
		return nil, errors.New("more bytes follow its end")
	}
	return plain, nil
}

// decodeSnappyBlock returns nothing once the request is refused. Its result is valid until the batch has been filled.
func (b *batch) decodeSnappyBlock(body []byte) ([]byte, error) {
	length, err := snappy.DecodedLen(body)
	// Snappy makes at most 64 bytes of three. So bytes of some other format cannot claim much memory.
	if err != nil || length/64 > len(body)/3 {
		return nil, snappy.ErrCorrupt
	} else if length > files.MaxIngestBytes {
		b.err = files.ErrLongRecords
	}
	if !b.claim(length) {
		return nil, nil
	}
	b.unpacked = buffers.Get(length)
	return snappy.Decode(*b.unpacked, body)
}

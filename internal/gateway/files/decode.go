package files

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/internal/base/flow"
)

// Encodings lists the values of Content-Encoding that Decode takes.
const Encodings = "gzip, zstd"

const (
	// maxZstdWindow is the most that RFC 9659 lets a sender ask of an HTTP receiver.
	maxZstdWindow = 8 << 20
	// prefetchBytes of an encoded body are read before it gets a decoder. Most bodies are
	// shorter, so they hold the decoder's memory only for as long as decoding takes.
	prefetchBytes = 64 << 10
	// decodedPerTurn takes a few milliseconds at most.
	decodedPerTurn = 1 << 20
)

// decoder is a decompressor that can be used again.
type decoder interface {
	io.Reader
	Reset(io.Reader) error
}

// encoding is a format, with the most memory that one of its decoders needs.
type encoding struct {
	memoryBytes int64
	decoders    sync.Pool
}

var (
	gzipEncoding = &encoding{64 << 10, sync.Pool{New: func() any { return new(gzip.Reader) }}}
	zstdEncoding = &encoding{maxZstdWindow + 2<<20, sync.Pool{New: func() any {
		// The options are valid. With a concurrency of one, a decoder starts no goroutine.
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxMemory(maxZstdWindow))
		return d
	}}}
	encodings = map[string]*encoding{"gzip": gzipEncoding, "x-gzip": gzipEncoding, "zstd": zstdEncoding}

	prefetchBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, prefetchBytes) }}
)

// Decode returns the plain bytes of an encoded body, as a stream that must be closed. It
// ends in io.EOF only if the body was whole and its checksums held.
func (s *Service) Decode(ctx context.Context, name string, body io.Reader) (io.ReadCloser, error) {
	e := encodings[name]
	if e == nil {
		return nil, fmt.Errorf("%w: the gateway decodes %s, but not %.80q", ErrUnsupportedEncoding, Encodings, name)
	}
	memory, err := s.decodingMemory.Acquire(ctx, flowKeyOf(ctx), prefetchBytes)
	if err != nil {
		return nil, ErrOverloaded
	}
	d := &decodedBody{ctx: ctx, core: s.decodingCores.Core(flowKeyOf(ctx)), encoding: e, memory: memory, encoded: prefetchBuffers.Get().(*bufio.Reader)}
	d.encoded.Reset(encodedBody{body, d})
	if err := d.begin(ctx); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// decodedBody gives its memory back as soon as it ends, which is before its write commits.
type decodedBody struct {
	ctx context.Context
	// core is held while decoding is set, except for the waits for the client. A few bytes of the client's may keep it busy for long.
	core     flow.Core
	decoding bool
	encoding *encoding
	memory   flow.Claim
	encoded  *bufio.Reader
	decoder  decoder
	// err is how the body ended.
	err error
}

func (d *decodedBody) begin(ctx context.Context) error {
	// No bytes at all are no stream in any encoding, though zstd's decoder would take them for one.
	if first, err := d.encoded.Peek(prefetchBytes); err != nil && (len(first) == 0 || !errors.Is(err, io.EOF)) {
		return brokenBody(err)
	}
	if d.memory.Grow(ctx, d.encoding.memoryBytes) != nil {
		return ErrOverloaded
	}
	d.decoder = d.encoding.decoders.Get().(decoder)
	if err := d.decoder.Reset(d.encoded); err != nil {
		return brokenBody(err)
	}
	return nil
}

func (d *decodedBody) Read(buffer []byte) (count int, err error) {
	if d.err != nil {
		return 0, d.err
	}
	if count, err = d.decode(buffer); err == nil {
		return count, nil
	}
	if errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		err = fmt.Errorf("zstd may use a window of at most %d bytes: %w", maxZstdWindow, err)
	}
	_ = d.Close() // It cannot fail.
	d.err = err
	return count, err
}

func (d *decodedBody) decode(buffer []byte) (int, error) {
	if err := d.core.Take(d.ctx); err != nil {
		return 0, err
	}
	d.decoding = true
	count, err := d.decoder.Read(buffer[:min(len(buffer), decodedPerTurn)])
	d.decoding = false
	d.core.Leave()
	return count, err
}

func (d *decodedBody) Close() error {
	if d.err != nil {
		return nil
	}
	d.err = io.ErrClosedPipe
	if d.decoder != nil {
		d.encoding.decoders.Put(d.decoder)
	}
	d.encoded.Reset(nil)
	prefetchBuffers.Put(d.encoded)
	d.memory.Release()
	return nil
}

// encodedBody disguises the error of a request that broke off. Between two frames, the
// zstd decoder would take io.ErrUnexpectedEOF for the end of its input.
type encodedBody struct {
	io.Reader
	of *decodedBody
}

func (b encodedBody) Read(buffer []byte) (int, error) {
	b.of.core.Leave()
	count, err := b.Reader.Read(buffer)
	if b.of.decoding && err == nil {
		err = b.of.core.Take(b.of.ctx)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the request broke off")
	}
	return count, err
}

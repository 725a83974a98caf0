package search

import (
	"bufio"
	"cmp"
	"compress/bzip2"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/gateway/files"
)

// ErrUndecodable means that a file is compressed or in UTF-16, and that its text cannot be had.
var ErrUndecodable = errors.New("the file cannot be decoded")

var errUTF16 = fmt.Errorf("%w: it is in UTF-16, and a search reads UTF-8", ErrUndecodable)

var errCut = errors.New("a line goes on behind the bytes of a share")

// zstdWindowBytes is the most that zstd uses without --long or --ultra.
const zstdWindowBytes = 8 << 20

// compressedError names the format that stands where text was expected.
type compressedError string

func (e compressedError) Error() string {
	return fmt.Sprintf("%v: it is compressed with %s, and a search undoes only one layer of gzip, zstd, bzip2, lz4 or framed snappy", ErrUndecodable, string(e))
}

func (compressedError) Unwrap() error { return ErrUndecodable }

// format is a way in which users compress their files.
type format struct {
	memoryBytes int64
	decode      func(io.Reader) (io.Reader, error)
}

// formats go by the names of input.Compression.
var formats = map[string]*format{
	"gzip": {128 << 10, func(r io.Reader) (io.Reader, error) { return gzip.NewReader(r) }},
	"zstd": {zstdWindowBytes + 2<<20, func(r io.Reader) (io.Reader, error) {
		// With a concurrency of one it starts no goroutine, and need not be closed.
		return zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxMemory(zstdWindowBytes))
	}},
	"bzip2":  {4 << 20, func(r io.Reader) (io.Reader, error) { return bzip2.NewReader(r), nil }},
	"lz4":    {16 << 20, func(r io.Reader) (io.Reader, error) { return lz4.NewReader(r), nil }},
	"snappy": {256 << 10, func(r io.Reader) (io.Reader, error) { return snappy.NewReader(r), nil }},
}

// formatNamed returns nil for "".
func formatNamed(name string) (*format, error) {
	if name != "" && formats[name] == nil {
		return nil, compressedError(name)
	}
	return formats[name], nil
}

var likelyCompressed = regexp.MustCompile(`(?i)gz|zst|bz2|bzip|lz4|snappy`)

// findFormat takes the offset from which the file is wanted. Without an encoding, only the first bytes decide.
//
// To read those here would double the reads of small files. So it returns nil where the scanner will see them, and they are likely plain.
// That costs no answer if it is wrong, but such a file is then decoded only in its turn.
func (s *source) findFormat(ctx context.Context, from int64) (*format, error) {
	switch encoding := strings.ToLower(s.Info.Attributes.Field(entry.EncodingField)); {
	case encoding == "gzip", encoding == "x-gzip":
		return formats["gzip"], nil
	case encoding == "zstd":
		return formats["zstd"], nil
	case s.Info.Attributes.IsEncoded():
		return nil, fmt.Errorf("%w: a search knows %s, but not %.80q", ErrUndecodable, files.Encodings, encoding)
	case from == 0 && !likelyCompressed.MatchString(path.Base(s.key)+" "+s.Info.Attributes.Field(entry.TypeField)):
		return nil, nil
	}
	start, err := io.ReadAll(s.Section(ctx, files.Range{To: min(s.size, input.CompressionBytes)}))
	if err != nil {
		return nil, err
	} else if input.IsUTF16(start) {
		return nil, errUTF16
	}
	return formatNamed(input.Compression(start))
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// openText returns the file's text from an offset on. Each read of it ends with the segment holding a core.
func (s *segment) openText(offset int64) (io.Reader, error) {
	if s.format() == nil {
		return s.openStored(offset), nil
	}
	stored := s.openStored(0)
	var unread error
	blame := func(err error) error {
		if err == nil || err == io.EOF && unread == nil { //nolint:errorlint // Only a bare EOF is the end.
			return err
		}
		return cmp.Or(unread, s.source.ctx.Err(), fmt.Errorf("%w: %w", ErrUndecodable, err))
	}
	decoder, err := s.format().decode(bufio.NewReaderSize(readerFunc(func(buffer []byte) (int, error) {
		count, err := stored.Read(buffer)
		if err != nil && err != io.EOF {
			unread = err
		}
		return count, err
	}), int(min(s.source.size, windowBytes))))
	if err != nil {
		return nil, blame(err)
	}
	text := readerFunc(func(buffer []byte) (count int, err error) {
		s.core.leave(s.search) // A few stored bytes can be very much text.
		if err = cmp.Or(s.source.ctx.Err(), s.core.take(s.search)); err == nil {
			count, err = decoder.Read(buffer)
		}
		return count, blame(err)
	})
	_, err = io.Copy(io.Discard, io.LimitReader(text, offset))
	return text, err
}

func (s *segment) openStored(offset int64) io.Reader {
	limit := s.limit
	if s.format() != nil {
		limit = s.source.size
	}
	section := s.source.Section(s.source.ctx, files.Range{From: offset, To: limit})
	return readerFunc(func(buffer []byte) (int, error) {
		if offset >= limit && s.cut {
			return 0, errCut
		} else if offset >= limit {
			return 0, io.EOF
		}
		// Reading decompresses, which is most of the work. Beside writes, that too must leave some cores free.
		if s.core.leave(s.search); len(buffer) >= heavyReadBytes && s.search.restPerWork() > 0 {
			if err := s.core.take(s.search); err != nil {
				return 0, err
			}
		}
		count, err := section.Read(buffer)
		offset += int64(count)
		return count, cmp.Or(s.source.ctx.Err(), s.core.take(s.search), err)
	})
}

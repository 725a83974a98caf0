package ingest

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/pierrec/lz4/v4"

	"fernhill.example/quarry/internal/gateway/files"
)

func through[W io.WriteCloser](open func(io.Writer) W) func([]byte) []byte {
	return func(plain []byte) []byte {
		var packed bytes.Buffer
		w := open(&packed)
		if _, err := w.Write(plain); err != nil || w.Close() != nil {
			panic(err)
		}
		return packed.Bytes()
	}
}

func bareDeflate(w io.Writer) *flate.Writer {
	packer, _ := flate.NewWriter(w, flate.BestSpeed) // The level is valid.
	return packer
}

var packers = []struct {
	encoding string
	pack     func([]byte) []byte
}{
	{"deflate", through(bareDeflate)}, {"deflate", through(zlib.NewWriter)}, {"zlib", through(zlib.NewWriter)}, {"lz4", through(lz4.NewWriter)},
	{"snappy", compressed}, {"snappy", through(snappy.NewBufferedWriter)}, {"x-snappy-framed", through(snappy.NewBufferedWriter)},
}

func TestEachProtocolTakesEachEncoding(t *testing.T) {
	for _, c := range []struct {
		protocol *Protocol
		example
	}{{Lines, linesExamples[0]}, {Bulk("usual", ""), bulkExamples[0]}, {OTLP, otlpExamples[0]}, {OTLP, otlpExamples[1]}, {Loki, lokiExamples[0]}} {
		for i, p := range packers {
			got, err := decodeEncoded(c.protocol, "{service}/{hour}", c.contentType, p.encoding, p.pack([]byte(c.body)))
			if err != nil || !maps.Equal(got.files, c.files) {
				t.Errorf("%s in %s (%d) gave %v and %q", c.protocol.Name, p.encoding, i, err, got.files)
			}
		}
	}
	if got, err := decodeEncoded(Loki, "{service}/{hour}", protobufType, "snappy", compressed(lokiPush)); err != nil || !maps.Equal(got.files, lokiLines) {
		t.Errorf("protobuf that says snappy gave %v and %q", err, got.files)
	}
}

func TestNoPartOfAnEncodedBodyIsDropped(t *testing.T) {
	t.Parallel()
	const lines = "one\ntwo\nthree\n"
	for i, p := range packers {
		whole := p.pack([]byte(lines))
		for length := len("\xff\x06\x00\x00sNaPpY") + 1; length < len(whole); length++ {
			if got, err := decodeEncoded(Lines, "log", "", p.encoding, whole[:length]); !errors.Is(err, files.ErrInvalid) && got.files["log"] != lines {
				t.Errorf("%d bytes of %s (%d) gave %v and %q", length, p.encoding, i, err, got.files)
			}
		}
		if got, err := decodeEncoded(Lines, "log", "", p.encoding, bytes.Repeat(whole, 2)); !errors.Is(err, files.ErrInvalid) && got.files["log"] != lines+lines {
			t.Errorf("two streams of %s (%d) gave %v and %q", p.encoding, i, err, got.files)
		}
	}
	for _, p := range packers[3:5] {
		if _, err := decodeEncoded(Lines, "log", "", p.encoding, p.pack(make([]byte, files.MaxIngestBytes+1))); !errors.Is(err, files.ErrLongRecords) {
			t.Errorf("too long a body in %s gave %v", p.encoding, err)
		}
	}
}

func TestACompressedBodyThatDoesNotSaySoIsRefused(t *testing.T) {
	for _, body := range [][]byte{
		packers[2].pack([]byte("a")), packers[3].pack([]byte("a")), packers[6].pack([]byte("a")), []byte("BZh91AY&SY\x00"), []byte("\xfd7zXZ\x00\x00"), []byte("PK\x03\x04\x14"),
	} {
		if got, err := decode(Lines, "log", "", body); !errors.Is(err, files.ErrInvalid) {
			t.Errorf("%q gave %v and %q", body, err, got.files)
		}
	}
}

// Snappy spells a length of 120 and a first literal of 40 bytes as zlib begins.
func TestLokisProtobufMayBeginLikeZlib(t *testing.T) {
	line := strings.Repeat("x", 114)
	push := embedded(1, string(embedded(2, string(embedded(2, line)))))
	body := slices.Concat([]byte("x\x9c"), push[:40], []byte{39 << 2}, push[40:80], []byte{39 << 2}, push[80:])
	if got, err := decode(Loki, "log", protobufType, body); err != nil || !strings.Contains(got.files["log"], line) {
		t.Errorf("it gave %v and %q", err, got.files)
	}
}

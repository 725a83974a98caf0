package api_test

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

func TestASearchFindsShippedLinesAsInTheApplicationsOwnFile(t *testing.T) {
	under, _ := begin(t)
	in := intake{t, shared.Get(t), "default"}
	lines := []string{
		`{"level":"error","path":"C:\\tmp"}`, `level=warn msg="disk full"`, "parcel\tlost in <Köln>", "plain", strings.Repeat(`{"k":"v"},`, 100_000) + `"end"`,
	}
	for protocol := range shipments {
		file := under.Beside("/" + protocol)
		for _, line := range lines {
			in.ship(protocol, file.Key, line)
		}
		for _, pattern := range []string{`"level":"error"`, `C:\\\\tmp`, `"disk full"$`, `^plain$`, `\blost\b`, `(?i)<KÖLN>`, `"v"},"end"$`, `C:\\tmp`, `^error`} {
			found, end := searchPage(file, pattern, "")
			want := 0
			for _, line := range lines {
				if regexp.MustCompile(pattern).MatchString(line) {
					want++
				}
			}
			if len(found) != want || !end.Done || want > 0 && !strings.HasPrefix(found[0].Line, `{"`) {
				t.Errorf("%s: %q found %.300s and %+v, want %d lines", protocol, pattern, fmt.Sprint(found), end, want)
			}
		}
	}
}

func packed[W io.WriteCloser](t *testing.T, open func(io.Writer) W, text []byte) []byte {
	var out bytes.Buffer
	w := open(&out)
	if _, err := w.Write(text); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestASearchKnowsACompressedFileUnderAnyName(t *testing.T) {
	under, _ := begin(t)
	text := numberedLines(2000)
	// Its stored bytes have the lines too, in more than one segment.
	long := numberedLines(100_000)
	stored := func(w io.Writer) *gzip.Writer {
		packer, _ := gzip.NewWriterLevel(w, gzip.NoCompression) // The level is valid.
		return packer
	}
	var want []foundLine
	for i, c := range []struct{ content, text []byte }{
		{packed(t, gzip.NewWriter, text), text}, {packed(t, stored, long), long}, {text, text}, {zstd.EncodeTo(nil, text), text},
		{packed(t, lz4.NewWriter, text), text}, {packed(t, snappy.NewBufferedWriter, text), text}, {[]byte(bzipped), []byte("line 999 x\n")},
	} {
		one := under.Beside(fmt.Sprint("/", i))
		one.Put(c.content)
		want = append(want, matchingLines(one, "999 ", c.text)...)
	}
	for _, limit := range []string{"", "&limit=37"} {
		wantFound(under, "999 ", limit, want)
	}
	for _, content := range [][]byte{
		[]byte("\xfd7zXZ\x00\x00"), []byte("PK\x03\x04\x14"), []byte("]\x00\x00\x80\x00"), []byte("Rar!\x1a\x07\x01"), packed(t, zlib.NewWriter, text),
		packed(t, gzip.NewWriter, packed(t, gzip.NewWriter, text)), packed(t, lz4.NewWriter, text)[:500],
	} {
		under.Beside("/-").Put(content)
		_, end := searchPage(under, "999 ", "")
		if end.Error == nil || end.Error.Code != "unsupported_encoding" {
			t.Fatalf("%.10q ends in %+v", content, end)
		}
		wantFound(under, "999 ", "&after="+end.Error.Skip, want)
	}
}

const bzipped = "\x42\x5a\x68\x39\x31\x41\x59\x26\x53\x59\x19\x3c\x7b\xb2\x00\x00\x04\x59\x80\x00\x10\x40\x00\x00\x20\x02\x25\x00\x40\x20\x00\x22\x03\xd4\x7a\x84\x30\x21\x09\x17\x93\xc5\xdc\x91\x4e\x14\x24\x06\x4f\x1e\xec\x80"

func TestEventTimesOfAnyYearAreToldApart(t *testing.T) {
	file, _ := begin(t)
	var text []byte
	var lines []foundLine
	for _, year := range []string{"1950", "1965", "2030", "2270", "9999", "2300"} {
		lines = append(lines, foundLine{Key: file.Key, Offset: len(text), Line: `{"time":"` + year + `-01-01T00:00:00Z"}`})
		text = append(text, lines[len(lines)-1].Line+"\n"...)
	}
	file.Put(text)
	wantFound(file, "time", "&by=event&since=1960-01-01&until=1966-01-01", lines[1:2])
	wantFound(file, "time", "&by=event&since=2280-01-01&until=2400-01-01", lines[5:])
	wantFound(file, "time", "&order=newest&limit=2", []foundLine{lines[4], lines[5], lines[3], lines[2], lines[1], lines[0]})
}

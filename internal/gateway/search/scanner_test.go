package search

import (
	"cmp"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/search/match"
)

type result struct {
	offset, length int64
	line           string
}

func reference(pattern, text string) (want []result) {
	expression, plain := regexp.MustCompile(pattern), strings.TrimPrefix(text, byteOrderMark)
	offset := len(text) - len(plain)
	for whole := range strings.Lines(plain) {
		if line := strings.TrimSuffix(strings.TrimSuffix(whole, "\r\n"), "\n"); expression.MatchString(line) {
			want = append(want, result{int64(offset), int64(len(line)), line[:min(len(line), MaxLineBytes)]})
		}
		offset += len(whole)
	}
	return want
}

// trial scans a text in segments, whose reads have at most readBytes. Its end is failure, if that is set.
type trial struct {
	pattern, text                 string
	segmentBytes, readBytes, most int
	failure                       error
}

func (c trial) scan(t *testing.T) (got []result, err error) {
	pattern, _ := match.Compile(c.pattern)
	for from := 0; from < len(c.text) && err == nil; from += c.segmentBytes {
		rest := strings.NewReader(c.text[from:])
		s := scanner{sieve: sieve{filter: &filter{pattern: pattern, events: files.Always}}, room: make([]byte, min(scanBytes, rest.Len()+2)), offset: int64(from), lastStart: int64(from + c.segmentBytes), amidLine: from > 0, most: c.most}
		s.borrowLine = func() ([]byte, func(), error) { return make([]byte, logline.MaxBytes), func() {}, nil }
		s.encode = func(out []byte, m Match) []byte { return append(out, m.Line...) }
		s.text = readerFunc(func(buffer []byte) (int, error) {
			if rest.Len() == 0 {
				return 0, cmp.Or(c.failure, io.EOF)
			}
			return rest.Read(buffer[:min(len(buffer), c.readBytes)])
		})
		for ended := false; !ended && err == nil; {
			ended, err = s.scan(t.Context())
			for _, f := range s.found {
				got = append(got, result{f.offset, f.length, string(s.record(f))})
			}
		}
	}
	return got, err
}

func TestEveryLineIsFoundOnceWhereverTheEdgesFall(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		c := trial{
			pattern:   rapid.SampledFrom([]string{"", "ab", "^a", "b$", "^$"}).Draw(r, "pattern"),
			text:      strings.Join(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "ab", "\n", "\r", "\r\n", byteOrderMark}), 0, 40).Draw(r, "text"), ""),
			readBytes: rapid.IntRange(1, 20).Draw(r, "read"), most: rapid.IntRange(1, 4).Draw(r, "most"),
		}
		for c.segmentBytes = len(byteOrderMark); c.segmentBytes < 30; c.segmentBytes++ {
			if got, err := c.scan(t); err != nil || !slices.Equal(got, reference(c.pattern, c.text)) {
				r.Fatalf("%#v: found %v and %v, want %v", c, got, err, reference(c.pattern, c.text))
			}
		}
	})
}

func TestLongLinesAreSearchedToTheirEnds(t *testing.T) {
	for _, length := range []int{MaxLineBytes - 1, MaxLineBytes, MaxLineBytes + 1, scanBytes - 1, scanBytes, scanBytes + windowBytes - 1} {
		long := strings.Repeat("x", length-len("ab"))
		for _, pattern := range []string{"ab", "ab$"} {
			c := trial{pattern: pattern, text: long + "ab\r\n" + long + "a\r\r\nab\n" + long + "ab", segmentBytes: 3 << 19, readBytes: windowBytes, most: 10}
			if got, err := c.scan(t); err != nil || !slices.Equal(got, reference(pattern, c.text)) {
				t.Errorf("%q in lines of %d bytes: %d matches and %v", pattern, length, len(got), err)
			}
		}
	}
}

func TestALineThatAFailureCutsIsNoMatch(t *testing.T) {
	for _, cut := range []string{"ab", strings.Repeat("ab", scanBytes)} {
		got, err := trial{"ab", "ab\n" + cut, 1 << 30, windowBytes, 10, io.ErrUnexpectedEOF}.scan(t)
		if len(got) != 1 || !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%d matches and %v", len(got), err)
		}
	}
}

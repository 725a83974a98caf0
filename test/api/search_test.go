package api_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/test/testcluster"
)

type foundLine struct {
	Key          string
	Offset       int
	Line, Base64 string
	Truncated    bool
	Length       int
}

type searchEnd struct {
	Done  bool
	Next  string
	Error *struct{ Code, Key, Retry, Skip string }
}

// searchPage searches the keys that begin with the file's, and holds the answer to its form.
func searchPage(under testcluster.File, pattern, more string) (found []foundLine, end searchEnd) {
	t := under.T
	t.Helper()
	response, err := under.Gateway.Open(t.Context(), "GET", testcluster.FilePath("")+"?grep="+testcluster.Escape(pattern)+"&prefix="+testcluster.Escape(under.Key)+more, nil)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("search for %q%s: %v, %v", pattern, more, response, err)
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(response.Body)
	for end == (searchEnd{}) {
		var record struct {
			foundLine
			searchEnd
		}
		if err := decoder.Decode(&record); err != nil {
			t.Fatalf("search for %q%s: %v", pattern, more, err)
		}
		if end = record.searchEnd; end == (searchEnd{}) {
			found = append(found, record.foundLine)
		}
	}
	if _, err := decoder.Token(); (fmt.Sprint(err) == "EOF") != (end.Error == nil) {
		t.Fatalf("%+v is followed by %v", end, err)
	}
	return found, end
}

func wantFound(under testcluster.File, pattern, more string, want []foundLine) {
	under.T.Helper()
	var found []foundLine
	for end := (searchEnd{}); !end.Done; {
		var page []foundLine
		query := more
		if end.Next != "" {
			query += "&after=" + end.Next
		}
		if page, end = searchPage(under, pattern, query); end.Error != nil {
			under.T.Fatalf("search for %q%s: %+v", pattern, query, end.Error)
		}
		found = append(found, page...)
	}
	if !slices.Equal(found, want) {
		under.T.Fatalf("search for %q%s: %d lines, want %d: %.500s, want %.500s", pattern, more, len(found), len(want), fmt.Sprint(found), fmt.Sprint(want))
	}
}

func matchingLines(file testcluster.File, pattern string, content []byte) (want []foundLine) {
	offset, expression := 0, regexp.MustCompile(pattern)
	for line := range strings.Lines(string(content)) {
		if text := strings.TrimSuffix(line, "\n"); expression.MatchString(text) {
			want = append(want, foundLine{Key: file.Key, Offset: offset, Line: text})
		}
		offset += len(line)
	}
	return want
}

func numberedLines(count int) (text []byte) {
	for i := range count {
		text = fmt.Appendf(text, "line %d %s\n", i, strings.Repeat("x", i%200))
	}
	return text
}

func TestASearchFindsEachLineOnceInOrder(t *testing.T) {
	under, _ := begin(t)
	contents := slices.Repeat([][]byte{numberedLines(3), nil, []byte("line 77 without an end")}, 400)
	contents[5] = numberedLines(200_000)
	file := func(i int) testcluster.File { return under.Beside(fmt.Sprintf("/%04d", i)) }
	testcluster.Concurrently(t, 32, len(contents), func(i int) error {
		_, err := file(i).Once(t.Context(), "PUT", "", contents[i])
		return err
	})
	for range 2 {
		for pattern, limit := range map[string]string{"^": "&limit=70000", "77 ": "&limit=333", "line": "", "nowhere": ""} {
			var want []foundLine
			for i, content := range contents {
				want = append(want, matchingLines(file(i), pattern, content)...)
			}
			wantFound(under, pattern, limit, want)
		}
		var firstTwo []foundLine
		for i, content := range contents {
			all := matchingLines(file(i), "line", content)
			firstTwo = append(firstTwo, all[:min(2, len(all))]...)
		}
		wantFound(under, "line", "&limit-per-file=2&limit=101", firstTwo)
		file(5).Post("?repack")
	}
}

func TestASearchReadsALongLayout(t *testing.T) {
	file, _ := begin(t)
	piece := []byte("a\n" + strings.Repeat("b", 4000))
	testcluster.Concurrently(t, 64, 5000, func(int) error {
		_, err := file.AppendOnce(t.Context(), piece)
		return err
	})
	for _, period := range []string{"", "&since=2020-01-01T00:00:00Z"} {
		wantFound(file, "a", period, matchingLines(file, "a", bytes.Repeat(piece, 5000)))
	}
}

func TestASearchReportsOddLines(t *testing.T) {
	file, _ := begin(t)
	long := strings.Repeat("x", 9*mib)
	file.Put([]byte("\ufeffone hit\r\n\xff\x00hit\n" + long + "hit\nhit"))
	wantFound(file, "hit$", "&limit=1", []foundLine{
		{Key: file.Key, Offset: 3, Line: "one hit"},
		{Key: file.Key, Offset: 12, Line: "\ufffd\x00hit", Base64: "/wBoaXQ="},
		{Key: file.Key, Offset: 18, Line: long[:mib], Truncated: true, Length: len(long) + 3},
		{Key: file.Key, Offset: 22 + len(long), Line: "hit"},
	})
}

func TestASearchDecodesFilesAndNamesThoseThatItCannot(t *testing.T) {
	under, _ := begin(t)
	text := numberedLines(30_000)
	var zipped bytes.Buffer
	writer := gzip.NewWriter(&zipped)
	_, _ = writer.Write(text)
	_ = writer.Close()
	under.Beside("/a").Put(zipped.Bytes(), "Content-Encoding: gzip")
	under.Beside("/b.gz").Put(zipped.Bytes())
	under.Beside("/c.gz").Put(text)
	under.Beside("/d.zst").Put(zstd.EncodeTo(nil, text))
	under.Beside("/e.zst").Put(zstd.EncodeTo([]byte("\x50\x2a\x4d\x18\x04\x00\x00\x00size"), text)) // As pzstd begins.
	under.Beside("/f.zstd").Put(zstd.EncodeTo(nil, text))
	under.Beside("/g.GZ").Put(zipped.Bytes())
	under.Beside("/h.gz.1").Put(zipped.Bytes())
	var want []foundLine
	for _, name := range []string{"/a", "/b.gz", "/c.gz", "/d.zst", "/e.zst", "/f.zstd", "/g.GZ", "/h.gz.1"} {
		want = append(want, matchingLines(under.Beside(name), "999 ", text)...)
	}
	wantFound(under, "999 ", "&limit=7", want)

	for _, encoding := range []string{"gzip", "zstd", "br"} {
		under.Beside("/0").Put(zipped.Bytes()[:zipped.Len()-1], "Content-Encoding: "+encoding)
		_, end := searchPage(under, "999 ", "")
		if end.Error == nil || end.Error.Code != "unsupported_encoding" || end.Error.Key != under.Key+"/0" {
			t.Fatalf("broken %s ends in %+v", encoding, end)
		}
		wantFound(under, "999 ", "&after="+end.Error.Skip, want)
	}
}

func TestACursorStaysInItsVersion(t *testing.T) {
	file, other := begin(t)
	text, next := []byte("a1\na2\na3"), file.Beside("-next")
	file.Append(text)
	next.Put(text)
	_, first := searchPage(file, "a", "&limit=1")
	file.Append([]byte("more\na4\n"))
	file.Post("?repack")
	wantFound(other, "a", "&after="+first.Next, append(matchingLines(file, "a", text)[1:], matchingLines(next, "a", text)...))

	file.Must("PATCH", "?offset=4", []byte("9"))
	found, end := searchPage(file, "a", "&after="+first.Next)
	if len(found) > 0 || end.Error == nil || end.Error.Code != "file_changed" || end.Error.Retry != first.Next {
		t.Fatalf("found %v and %+v in another version", found, end)
	}
	wantFound(file, "a", "&after="+end.Error.Skip, matchingLines(next, "a", text))
	file.Delete()
	found, end = searchPage(file, "a", "&after="+first.Next)
	if len(found) > 0 || end.Error == nil || end.Error.Code != "file_changed" || end.Error.Key != file.Key {
		t.Fatalf("found %v and %+v, although the rest of a file is gone", found, end)
	}
	wantFound(file, "a", "&after="+end.Error.Skip, matchingLines(next, "a", text))
}

func TestAFileInUTF16DoesNotPassForOneWithoutAMatch(t *testing.T) {
	file, _ := begin(t)
	for _, text := range []string{"\xff\xfea\x00b\x00\n\x00", "\xfe\xff\x00a\x00b"} {
		file.Put([]byte(text))
		if _, end := searchPage(file, "ab", ""); end.Error == nil || end.Error.Code != "unsupported_encoding" {
			t.Errorf("%q ends in %+v", text, end)
		}
	}
}

func TestASearchByTimeKnowsAFileInUTF16(t *testing.T) {
	file, _ := begin(t)
	file.Append([]byte("\xff\xfea\x00\n\x00"))
	since := nextSecond()
	file.Append([]byte("a\x00b\x00\n\x00"))
	if _, end := searchPage(file, "ab", "&since="+since); end.Error == nil || end.Error.Code != "unsupported_encoding" {
		t.Errorf("the search ends in %+v", end)
	}
}

func TestASearchByTimeLeavesNoAppendOut(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.PauseRepack(t)
	file := cluster.File(t, "log")
	before := nextSecond()
	file.Append([]byte("early\nbeg"))
	period := "&since=" + nextSecond()
	file.Append([]byte("un\nwithin\nend"))
	period += "&until=" + nextSecond()
	file.Append([]byte("ed\nlate\n"))
	all := matchingLines(file, "", []byte("early\nbegun\nwithin\nended\nlate\n"))
	wantFound(file, "", period+"&limit=1", all[1:4])
	file.Post("?repack")
	wantFound(file, "", period, all[1:4])
	wantFound(file, "", "&since=0001-01-01T00:00:00Z&until=9999-01-01T00:00:00Z", all)
	wantFound(file, "", "&until="+before, nil)
	wantFound(file, "", "&since="+nextSecond(), nil)
}

func TestABadSearchIsRefused(t *testing.T) {
	file, _ := begin(t)
	file.Put([]byte("a\na\n"))
	_, end := searchPage(file, "a", "&limit=1")
	for _, query := range []string{
		"?grep=(", "?grep=%ff", "key?grep=a", "?grep=a&limit=0", "?grep=a&since=yesterday", "?grep=a&since=2021-01-01&until=2020-01-01",
		"?grep=a&after=key", "?grep=a&after=" + end.Next[:len(end.Next)-4], "?grep=a&prefix=other&after=" + end.Next,
	} {
		file.Gateway.Do(t, "GET", testcluster.FilePath("")+query, nil).WantError(t, 400, "bad_request")
	}
	file.Gateway.Do(t, "GET", "/v1/files/no-such-bucket/?grep=a", nil).WantError(t, 404, "no_such_bucket")
}

// Each of these would run for most of an hour, and a gateway has room for far fewer.
func TestASearchEndsWhenItsClientLeaves(t *testing.T) {
	file, _ := begin(t)
	file.Put(bytes.Repeat([]byte(strings.Repeat("a", 4095)+"\n"), 8192))
	defer file.Delete()
	for range 100 {
		response, err := file.Gateway.Open(t.Context(), "GET", testcluster.FilePath("")+"?grep="+testcluster.Escape(`(?:.?){1000}(?:.?){1000}[a-f].{30}[A-Z]`)+"&prefix="+file.Key, nil)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("a search gets %v and %v", response, err)
		}
		_ = response.Body.Close()
	}
}

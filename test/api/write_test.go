package api_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestPutIsReadThroughAnyGateway(t *testing.T) {
	file, other := begin(t)
	for _, size := range []int{0, 1, 4 * kib, 64*kib - 1, 64*kib + 1, 256 * kib, mib - 1, mib, mib + 1, 4*mib + 1, 17*mib + 3, 2} {
		content := testcluster.Content(fmt.Sprint(size), size)
		put := file.Put(content)
		wantHeader(t, put, "Quarry-Size", fmt.Sprint(size))
		other.WantContent(content).WantSameVersion(t, put)
	}
}

func TestPutKeepsTheIdAndTheLinks(t *testing.T) {
	file, _ := begin(t)
	first := file.Put([]byte("a longer first content"))
	file.Post("?link=" + file.Beside("-link").Argument())
	file.Put([]byte("second")).WantSame(t, first, "Quarry-File-Id")
	file.Beside("-link").WantContent([]byte("second"))
	if links := file.Layout().Links; links != 2 {
		t.Fatalf("%d links, want 2", links)
	}
}

func TestBodiesOfUnknownLength(t *testing.T) {
	file, _ := begin(t)
	for _, size := range []int{0, 5, 3*mib + 1} {
		piece := testcluster.Content("chunked", size)
		for _, request := range []string{"PUT ", "POST ?append", fmt.Sprint("PATCH ?offset=", 2*size)} {
			method, query, _ := strings.Cut(request, " ")
			answer, err := file.Gateway.Try(t.Context(), method, file.Path()+query, io.MultiReader(bytes.NewReader(piece)))
			if err != nil {
				t.Fatal(err)
			}
			answer.Want(t, 200)
		}
		file.WantContent(bytes.Repeat(piece, 3))
	}
}

func TestAppendCreatesAndAnswersTheOffset(t *testing.T) {
	file, other := begin(t)
	wantHeader(t, file.Append([]byte("one")), "Quarry-Offset", "0")
	second := other.Append([]byte("three"))
	wantHeader(t, second, "Quarry-Offset", "3")
	wantHeader(t, second, "Quarry-Size", "8")
	wantHeader(t, file.Append(nil), "Quarry-Offset", "8")
	file.WantContent([]byte("onethree"))
}

func TestEmptyAppendCreatesAnEmptyFile(t *testing.T) {
	file, _ := begin(t)
	file.Append(nil)
	wantHeader(t, file.WantContent(nil), "Quarry-Extents", "0")
}

func TestAppendTakes64MiBAndNoMore(t *testing.T) {
	file, _ := begin(t)
	content := testcluster.Content("limit", 64*mib+1)
	before := file.Append(content[:64*mib])
	file.Do("POST", "?append", content).WantError(t, 413, "too_large")
	chunked, err := file.Gateway.Try(t.Context(), "POST", file.Path()+"?append", io.MultiReader(bytes.NewReader(content)))
	if err != nil {
		t.Fatal(err)
	}
	chunked.WantError(t, 413, "too_large")
	file.WantContent(content[:64*mib]).WantSameVersion(t, before)
}

func TestOverwrite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		offset     int
		body, want string
	}{
		"start":          {0, "ab", "ab23456789"},
		"across pieces":  {3, "abcd", "012abcd789"},
		"inside a piece": {6, "a", "012345a789"},
		"all":            {0, "abcdefghij", "abcdefghij"},
		"over the end":   {8, "abcd", "01234567abcd"},
		"at the end":     {10, "ab", "0123456789ab"},
		"past the end":   {13, "ab", "0123456789\x00\x00\x00ab"},
		"with nothing":   {4, "", "0123456789"},
	} {
		t.Run(name, func(t *testing.T) {
			file, other := begin(t)
			file.Append(tenBytes[:5])
			file.Append(tenBytes[5:])
			patch := file.Must("PATCH", fmt.Sprint("?offset=", c.offset), []byte(c.body))
			other.WantContent([]byte(c.want)).WantSameVersion(t, patch)
		})
	}
}

func TestTruncatedBytesDoNotComeBack(t *testing.T) {
	file, _ := begin(t)
	file.Put(tenBytes)
	wantHeader(t, file.Post("?truncate=4"), "Quarry-Size", "4")
	file.WantContent([]byte("0123"))
	file.Post("?truncate=6")
	wantHeader(t, file.Append([]byte("x")), "Quarry-Offset", "6")
	file.WantContent([]byte("0123\x00\x00x"))
	file.Post("?truncate=0")
	file.WantContent(nil)
}

func TestAGapOfATerabyte(t *testing.T) {
	file, _ := begin(t)
	const offset = 1 << 40
	file.Put([]byte("head"))
	wantHeader(t, file.Must("PATCH", fmt.Sprint("?offset=", offset), []byte("tail")), "Quarry-Size", fmt.Sprint(offset+4))
	file.Post("?repack")
	file.Do("GET", "", nil, "Range: bytes=0-5").Want(t, 206).WantBody(t, []byte("head\x00\x00"))
	file.Do("GET", "", nil, "Range: bytes=-6").Want(t, 206).WantBody(t, []byte("\x00\x00tail"))
}

func TestOnlyPutAndAppendCreate(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, _ := begin(t)
		if w.creates() {
			w.send(file).Want(t, 200)
			file.WantContent([]byte(w.body))
			return
		}
		w.send(file).WantError(t, 404, "not_found")
		file.WantMissing()
		file.Beside("-other").WantMissing()
	})
}

func TestDeletedNameGetsANewId(t *testing.T) {
	file, other := begin(t)
	var ids []string
	for range 3 {
		id := file.Append(tenBytes).Header.Get("Quarry-File-Id")
		if slices.Contains(ids, id) {
			t.Fatalf("id %q again, after %q", id, ids)
		}
		ids = append(ids, id)
		other.WantContent(tenBytes)
		file.Delete()
		other.WantMissing()
	}
	file.Do("HEAD", "", nil).Want(t, 404)
	file.Do("GET", "?layout", nil).WantError(t, 404, "not_found")
	file.Do("GET", "?follow&from=0", nil).WantError(t, 404, "not_found")
	file.Do("POST", "?repack", nil).WantError(t, 404, "not_found")
}

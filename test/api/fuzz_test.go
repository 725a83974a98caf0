package api_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// FuzzFileRequest sends one arbitrary request about a file. Whatever it is, the
// gateway must answer, a refusal must leave the file as it was, and the file
// must stay readable. Each fuzzing worker runs a cluster, so use few:
//
//	go test ./test/api -run '^$' -fuzz FuzzFileRequest -parallel 2 -fuzzminimizetime 0
func FuzzFileRequest(f *testing.F) {
	methods := []string{"GET", "HEAD", "PUT", "POST", "PATCH", "DELETE", "OPTIONS"}
	headers := []string{
		"Range", "If-Match", "If-None-Match", "Quarry-If-Size", "Quarry-If-File-Id", "Idempotency-Key",
		"Quarry-TTL", "Quarry-TTL-Anchor", "Quarry-Expires-At",
	}
	queries := []string{"", "append", "offset=3", "truncate=9223372036854775807", "expiry", "link=default/x", "rename=a/b", "tier=cold", "repack", "layout", "follow&from=99", "%zz"}
	values := []string{"bytes=-1", `"0"`, "*", "10", "1-1", "key", "9000000000", "modified", "9999-12-31T23:59:59Z"}
	for index := range len(queries) * len(methods) {
		f.Add(uint8(index%len(methods)), queries[index%len(queries)], uint8(index%len(headers)), values[index%len(values)], []byte("body"))
	}

	f.Fuzz(func(t *testing.T, method uint8, query string, header uint8, value string, body []byte) {
		file := shared.Get(t).File(t, "fuzz-"+rand.Text())
		target := file.Path() + "?" + query
		if _, err := url.Parse(target); err != nil || strings.Contains(query, " ") || strings.ContainsFunc(value, isControl) {
			t.Skip("HTTP cannot carry this")
		}
		before := file.Put(tenBytes)
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		response, err := file.Gateway.Open(ctx, methods[int(method)%len(methods)], target, bytes.NewReader(body), headers[int(header)%len(headers)]+": "+value)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode >= 400 {
			wantWellFormedRefusal(t, response)
			file.WantContent(tenBytes).WantSameVersion(t, before)
		} else if err := statusAmong(file.Do("GET", "", nil, "Range: bytes=-16"), 200, 206, 404, 416); err != nil {
			t.Fatal(err)
		}
	})
}

func isControl(r rune) bool { return r < ' ' || r == 0x7f }

func wantWellFormedRefusal(t *testing.T, response *http.Response) {
	t.Helper()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode >= 500 && response.StatusCode != http.StatusNotImplemented {
		t.Fatalf("%s %s (%v)", response.Status, body, err)
	}
	var failure struct{ Code, Message string }
	if response.Request.Method != http.MethodHead && (json.Unmarshal(body, &failure) != nil || failure.Code == "" || failure.Message == "") {
		t.Fatalf("%s with the body %q", response.Status, body)
	}
}

package api_test

import (
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestAClientsTimeIsKeptAndDecidesNothing(t *testing.T) {
	file, _ := begin(t)
	want := func(mtime string) testcluster.Answer {
		t.Helper()
		var page struct{ Files []struct{ Mtime string } }
		file.Gateway.Do(t, "GET", "/v1/files/default/?list&prefix="+file.Key, nil).Want(t, http.StatusOK).Decode(t, &page)
		head := file.Head()
		if got := head.Header.Get("Quarry-Mtime"); got != mtime || len(page.Files) != 1 || page.Files[0].Mtime != mtime {
			t.Fatalf("HEAD has %q and the listing %q, not %q", got, page.Files, mtime)
		}
		return head
	}

	file.Append([]byte("new"), "Quarry-Mtime: 1999-01-01T00:00:00Z", "Content-Type: text/plain")
	want("1999-01-01T00:00:00Z")
	file.Append([]byte("more"), "Quarry-Mtime: 1969-12-31T23:59:59.25Z")
	if got := want("1969-12-31T23:59:59.25Z").Header.Get("Content-Type"); got != "text/plain" {
		t.Fatalf("the type has become %q", got)
	}
	file.Append([]byte("more"))
	want("")
	file.Must("PATCH", "?offset=1", []byte("x"), "Quarry-Mtime: 1970-01-01T00:00:00Z")
	want("1970-01-01T00:00:00Z")
	file.Post("?truncate=2", "Quarry-Mtime: 2300-01-01T01:00:00+01:00")
	want("2300-01-01T00:00:00Z")

	file.Put([]byte("old"), "Quarry-Mtime: 2001-02-03T04:05:06.000000007Z", "Quarry-TTL: 86400", "Quarry-TTL-Anchor: modified", "Idempotency-Key: k")
	file.Post("?tier=cold")
	before := want("2001-02-03T04:05:06.000000007Z")
	if left := time.Until(before.Expiry(t)); left < 23*time.Hour {
		t.Fatalf("the file expires in %v", left)
	}
	file.Post("?mtime", "Quarry-Mtime: 1980-01-01T00:00:00Z", "Idempotency-Key: k")
	want("1980-01-01T00:00:00Z").WantSame(t, before, "ETag", "Last-Modified", "Quarry-Expires-At", "Quarry-Rewrite-Version")
	if tier := file.Layout().Tier; tier != "cold" {
		t.Fatalf("the file has become %s", tier)
	}
	renamed := file.Beside("-renamed")
	file.Post("?rename=" + renamed.Argument())
	file = renamed
	want("1980-01-01T00:00:00Z")

	for _, bad := range []string{"", "yesterday", "1700000000", "2001-02-03T04:05:06", "0000-01-01T00:00:00Z"} {
		file.Do("POST", "?append", []byte("x"), "Quarry-Mtime: "+bad).WantError(t, http.StatusBadRequest, "bad_request")
	}
	file.Do("POST", "?mtime", nil).WantError(t, http.StatusBadRequest, "bad_request")
	file.Beside("-missing").Do("POST", "?mtime", nil, "Quarry-Mtime: 1980-01-01T00:00:00Z").WantError(t, http.StatusNotFound, "not_found")
	file.WantContent([]byte("old"))
}

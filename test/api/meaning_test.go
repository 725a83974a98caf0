package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAWriteWithAHeaderThatItWouldIgnoreIsRefused(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, _ := begin(t)
		before := file.Put(tenBytes)
		for _, header := range []string{
			"x-amz-write-offset-bytes: 10", "x-amz-copy-source: default/a", "x-amz-copy-source: ", "x-amz-rename-source: a", "x-amz-if-match-size: 3",
			"x-amz-meta-a: b", "x-amz-server-side-encryption: AES256", "x-amz-checksum-crc32: AAAAAA==", "x-amz-decoded-content-length: 3",
			"x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding: aws-chunked", "Content-Range: bytes 10-12/*", "Range: bytes=1-2",
			"x-goog-if-generation-match: 0", "x-ms-blob-condition-appendpos: 10", "x-oss-forbid-overwrite: true", "X-Copy-From: a", "X-Delete-After: 5",
			"X-HTTP-Method-Override: GET", "Upload-Offset: 10", "X-Update-Range: append", "Overwrite: F", "X-Quarry-TTL: none",
		} {
			t.Log(header)
			w.send(file, header).WantError(t, 400, "bad_request")
		}
		wantUntouched(file, before)
		w.send(file, "X-Amz-Date: 20270101T000000Z", "X-Amz-Content-Sha256: UNSIGNED-PAYLOAD", "X-Amz-Acl: private", "X-Amz-Cf-Id: a",
			"X-Amzn-Trace-Id: a", "X-Ms-Client-Request-Id: a", "X-Goog-Iap-Jwt-Assertion: a", "X-Forwarded-For: 10.0.0.1").Want(t, w.status)
	})
}

func TestJSONThatCouldMeanLessMakesNoKey(t *testing.T) {
	t.Parallel()
	admin := shared.Get(t).Admin(0)
	const start = `{"name": "narrow", "right": "read", `
	for _, rest := range []string{
		`"buckets": null}`, `"buckets": [null]}`, `"buckets": [""]}`, `"buckets": ""}`, `"bucket": ["a"]}`, `"buckets": ["a"], "buckets": []}`,
		`"buckets": ["a"], "Buckets": []}`, `"right": "admin"}`, `"buckets": []} {"buckets": ["a"]}`, "\"buckets\": [\"a\xff\"]}",
	} {
		t.Log(rest)
		admin.Do(t, "POST", "/v1/keys", []byte(start+rest)).WantError(t, 400, "bad_request")
	}
	var key struct{ Buckets []string }
	admin.Do(t, "POST", "/v1/keys", []byte("\ufeff"+start+`"buckets": ["a"]}`+"\r\n")).Want(t, 200).Decode(t, &key)
	if len(key.Buckets) != 1 {
		t.Errorf("after a byte order mark the key has the buckets %q", key.Buckets)
	}
}

func TestAListingGroupsKeysByADelimiter(t *testing.T) {
	file, _ := begin(t)
	for _, key := range []string{"/a/1", "/a/2", "/c/1"} {
		file.Beside(key).Put(nil)
	}
	written := file.Beside("/b").Put(tenBytes, anHour)
	var seen string
	for after, more := "", true; more; more = after != "" {
		var page struct {
			Files []struct {
				Key, Expires string
				Modified     time.Time
			}
			Prefixes []string
			Next     string
		}
		file.Gateway.Do(t, "GET", "/v1/files/default/?list&limit=1&delimiter=/&prefix="+file.Key+"/&after="+after, nil).Want(t, 200).Decode(t, &page)
		seen, after = seen+strings.Join(page.Prefixes, ""), page.Next
		for _, listed := range page.Files {
			seen += listed.Key
			wantHeader(t, written, "Quarry-Expires-At", listed.Expires)
			wantHeader(t, written, "Last-Modified", listed.Modified.Format(http.TimeFormat))
		}
	}
	if got := strings.ReplaceAll(seen, file.Key, " "); got != " /a/ /b /c/" {
		t.Errorf("listed %q", got)
	}
}

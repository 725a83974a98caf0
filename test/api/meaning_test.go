package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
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
			"x-ms-copy-source: a", "x-ms-range: bytes=1-2", "x-ms-lease-id: a", "x-goog-hash: crc32c=AAAAAA==", "x-goog-upload-offset: 10", "If_None_Match: *", "Quarry_TTL: none",
		} {
			t.Log(header)
			w.send(file, header).WantError(t, 400, "bad_request")
		}
		wantUntouched(file, before)
		w.send(file, "X-Amz-Date: 20270101T000000Z", "X-Amz-Content-Sha256: UNSIGNED-PAYLOAD", "X-Amz-Acl: private", "X-Amz-Cf-Id: a",
			"X-Amzn-Trace-Id: a", "X-Ms-Client-Request-Id: a", "X-Goog-Iap-Jwt-Assertion: a", "X-Forwarded-For: 10.0.0.1",
			"X-Ms-Original-Url: a", "X-Ms-Forwarded-Client-Ip: a", "X-Ms-Endpoint-Absolute-Path: a", "X-Goog-User-Project: a", "X-Goog-Pubsub-Message-Id: 1",
			"X-Amz-Sns-Message-Id: a").Want(t, w.status)
	})
}

func TestATTLWithTwoMeaningsIsRefused(t *testing.T) {
	file, _ := begin(t)
	for _, ttl := range []string{"86.400", "86,400", "3.600", "2.592.000"} {
		file.Do("PUT", "", tenBytes, "Quarry-TTL: "+ttl).WantError(t, 400, "bad_request")
	}
	for _, ttl := range []string{"3600.000", "3600.000000", "03600"} {
		wantAnHourFromNow(t, func() testcluster.Answer { return file.Put(tenBytes, "Quarry-TTL: "+ttl) })
	}
}

// Most JSON encoders write null for a field that was not set.
func TestANullIsRefusedOnlyWhereItCouldMeanNone(t *testing.T) {
	t.Parallel()
	admin := shared.Get(t).Admin(0)
	const path = "/v1/buckets/nulls"
	admin.Do(t, "PUT", path, []byte(`{"rules": [{"name": null, "prefix": "a", "ttl_seconds": null, "ttl_anchor": null, "cold_after_seconds": 5, "abort_after_seconds": null}]}`)).Want(t, 200)
	for _, body := range []string{
		`null`, `{"rules": null}`, `{"ingest_key": null}`, `{"rules": [{"prefix": null, "ttl_seconds": 5}]}`,
		`{"rules": [{"prefix": "", "ttl_seconds": 5}, {"prefix": "a", "ttl_seconds": null, "cold_after_seconds": 5}]}`,
	} {
		admin.Do(t, "PUT", path, []byte(body)).WantError(t, 400, "bad_request")
	}
	admin.Do(t, "GET", path, nil).WithoutUsage().WantBody(t, []byte(`{"rules":[{"prefix":"a","cold_after_seconds":5}]}`+"\n"))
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

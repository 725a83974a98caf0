package s3

import (
	"bytes"
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7"

	"fernhill.example/quarry/test/testcluster"
)

func TestBothAPIsAnswerARevalidationAlike(t *testing.T) {
	b := newBucket(t)
	wantIn(t, b.sendByHand("PUT", "a", "one", "Cache-Control: max-age=60", "Expires: Fri, 01 Jan 2100 00:00:00 GMT"), "200 OK")
	head := b.native("HEAD", "a", nil).Header
	fill := strings.NewReplacer("TAG", head.Get("ETag"), "BARE", strings.Trim(head.Get("ETag"), `"`), "TIME", head.Get("Last-Modified"))
	link := testcluster.Endpoint{URL: must(b.minio().PresignedGetObject(t.Context(), *b.name, "a", time.Hour, nil))(t).String()}
	for conditions, status := range map[string]int{
		"If-None-Match: TAG": 304, "If-None-Match: W/TAG": 304, "If-None-Match: BARE": 304, "If-None-Match: *": 304,
		`If-None-Match: "x", , W/TAG`: 304, "If-None-Match: W/TAG|Range: bytes=9-": 304,
		`If-None-Match: "x"|If-Modified-Since: Fri, 01 Jan 2100 00:00:00 GMT`: 200, "If-None-Match: W/TAG|If-Modified-Since: TIME": 304,
		"If-Modified-Since: TIME": 200, "If-Match: W/TAG": 412, `If-Match: "x", TAG`: 200, `If-Match: "x"|If-None-Match: TAG`: 412,
		"If-Range: TAG|Range: Bytes=1-": 206, "If-Range: BARE|Range: bytes=1-": 206, "If-Range: W/TAG|Range: bytes=1-": 200, "If-Range: TIME|Range: bytes=1-": 200,
		"If-Unmodified-Since: TIME": 200, "If-Unmodified-Since: soon": 200, "If-Unmodified-Since: Sat, 1 Jan 2000 00:00:00 GMT": 412,
		"If-Unmodified-Since: Sat, 01 Jan 2000 00:00:00 +0000": 412, "If-Unmodified-Since: 2000-01-01T00:00:00Z": 412,
	} {
		t.Log(conditions)
		headers := strings.Split(fill.Replace(conditions), "|")
		got, native := link.Do(t, "GET", "", nil, headers...).Want(t, status), b.native("GET", "a", nil, headers...).Want(t, status)
		if status == 304 {
			got.WantSame(t, native, "ETag", "Last-Modified", "Cache-Control")
			equal(t, "what renews the copy", got.Header.Get("Cache-Control")+got.Header.Get("Expires"), "max-age=60Fri, 01 Jan 2100 00:00:00 GMT")
		}
	}
}

func TestWhiteSpaceInMetadataIsSignedAndKept(t *testing.T) {
	b := newBucket(t)
	for _, value := range []string{"a\tb", "a  b", "a \t b", "a\u00a0b", "a\u3000 b"} {
		metadata := map[string]string{"note": value}
		shown := cmp.Or(map[string]string{"a\u00a0b": "=?UTF-8?b?YcKgYg==?=", "a\u3000 b": "=?UTF-8?b?YeOAgCBi?="}[value], value)
		must(b.PutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("sdk"), Metadata: metadata}))(t)
		must(b.minio().PutObject(t.Context(), *b.name, "minio", bytes.NewReader(nil), 0, minio.PutObjectOptions{UserMetadata: metadata}))(t)
		for _, key := range []string{"sdk", "minio"} {
			equal(t, "the note from "+key, must(b.head(key))(t).Metadata["note"], shown)
		}
	}
}

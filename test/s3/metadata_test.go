package s3

import (
	"fmt"
	"mime"
	"net/http"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestAChangeDropsTheMetadataThatDescribesTheOldContent(t *testing.T) {
	b, ctx := newBucket(t), t.Context()
	given := map[string]string{"mtime": "1", "md5chksum": "x", "s3cmd-attrs": "md5:x", "owner": "me"}
	wantMetadata := func(key string, want map[string]string) {
		t.Helper()
		equal(t, "the metadata of "+key, fmt.Sprint(must(b.head(key))(t).Metadata), fmt.Sprint(want))
	}
	lasting := map[string]string{"owner": "me"}
	for key, method := range map[string]string{"a?offset=1": "PATCH", "b?append": "POST", "c?truncate=1": "POST"} {
		name := key[:1]
		must(b.PutObject(ctx, &s3.PutObjectInput{Bucket: b.name, Key: &name, Body: strings.NewReader("old"), Metadata: given}))(t)
		b.native("POST", name+"?tier=cold", nil).Want(t, http.StatusOK)
		wantMetadata(name, given)
		b.native(method, key, []byte("x")).Want(t, http.StatusOK)
		wantMetadata(name, lasting)
	}

	// A copy does not bring it back, but a tool may describe the new content.
	must(b.CopyObject(ctx, &s3.CopyObjectInput{Bucket: b.name, Key: new("copy"), CopySource: new(*b.name + "/a")}))(t)
	wantMetadata("copy", lasting)
	must(b.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: b.name, Key: new("a"), CopySource: new(*b.name + "/a"), Metadata: given, MetadataDirective: types.MetadataDirectiveReplace,
	}))(t)
	wantMetadata("a", given)

	id := must(b.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("parts"), Metadata: given}))(t).UploadId
	part := must(b.UploadPart(ctx, &s3.UploadPartInput{Bucket: b.name, Key: new("parts"), UploadId: id, PartNumber: new(int32(1)), Body: strings.NewReader("x")}))(t)
	must(b.CompleteMultipartUpload(ctx, b.completion("parts", id, types.CompletedPart{PartNumber: new(int32(1)), ETag: part.ETag})))(t)
	wantMetadata("parts", given)

	for offset, want := range []map[string]string{given, lasting, lasting} {
		must(b.PutObject(ctx, &s3.PutObjectInput{Bucket: b.name, Key: new("log"), Body: strings.NewReader("x"), Metadata: given, WriteOffsetBytes: new(int64(offset))}))(t)
		wantMetadata("log", want)
	}
}

func TestMetadataComesBackInASCII(t *testing.T) {
	b := newBucket(t)
	title, quoted := strings.Repeat("Grüße", 280), "=?utf-8?q?K=C3=B6ln?="
	replace := func(metadata map[string]string) map[string]string {
		replaceMetadata(t, b, "a", metadata)
		return must(b.head("a"))(t).Metadata
	}
	b.put("a", nil)
	shown := replace(map[string]string{"title": title, "quoted": quoted})
	equal(t, "whether the title is ASCII", utf8.RuneCountInString(shown["title"]), len(shown["title"]))
	equal(t, "the title", must(new(mime.WordDecoder).DecodeHeader(shown["title"]))(t), title)
	equal(t, "what was sent in ASCII", shown["quoted"], quoted)
	same(t, "what was sent back, which is longer than metadata may be", replace(shown), shown)
}

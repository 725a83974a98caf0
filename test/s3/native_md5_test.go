package s3

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestAPutThroughTheHTTPAPIShowsItsMD5WhereToolsLook(t *testing.T) {
	b := newBucket(t)
	for _, content := range [][]byte{[]byte("old"), []byte("new"), random(9 << 20)} {
		b.native("PUT", "a", content).Want(t, http.StatusOK)
		b.tag("a", "k", "v")
		b.native("POST", "a?mtime", nil, "Quarry-Mtime: 2001-02-03T00:00:00Z").Want(t, http.StatusOK)
		shown, sum := must(b.head("a"))(t).Metadata, md5.Sum(content)
		equal(t, "what s3cmd reads", shown["s3cmd-attrs"], fmt.Sprintf("md5:%x", sum))
		equal(t, "what rclone reads", shown["md5chksum"], base64.StdEncoding.EncodeToString(sum[:]))
	}
	for _, change := range [][2]string{{"PATCH", "a?offset=0"}, {"POST", "a?append"}} {
		b.native("PUT", "a", []byte("old")).Want(t, http.StatusOK)
		b.native(change[0], change[1], []byte("x")).Want(t, http.StatusOK)
		equal(t, "the count of metadata after a change", len(must(b.head("a"))(t).Metadata), 0)
	}
}

// likeS3cmd sends no User-Agent.
type likeS3cmd struct{ s3.HTTPClient }

func (l likeS3cmd) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set("User-Agent", "")
	return l.HTTPClient.Do(r)
}

func shownToS3cmd(t *testing.T, b bucket, key string) map[string]string {
	t.Helper()
	return must(b.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: b.name, Key: &key}, func(o *s3.Options) {
		o.HTTPClient = likeS3cmd{o.HTTPClient}
	}))(t).Metadata
}

func TestAnOverwrittenFileShowsAnMD5(t *testing.T) {
	b := newBucket(t)
	shown := func() string { return shownToS3cmd(t, b, "a")["s3cmd-attrs"] }
	b.native("PUT", "a", []byte("old")).Want(t, http.StatusOK)
	b.native("PATCH", "a?offset=0", []byte("new")).Want(t, http.StatusOK)
	equal(t, "what s3cmd reads", shown(), fmt.Sprintf("md5:%x", md5.Sum([]byte("new"))))
	b.native("POST", "a?append", []byte("er")).Want(t, http.StatusOK)
	equal(t, "what s3cmd reads", shown(), fmt.Sprintf("md5:%x", md5.Sum([]byte("newer"))))
	b.native("POST", "a?truncate=2000000000", nil).Want(t, http.StatusOK)
	if first := shown(); first == shown() {
		t.Errorf("a file that is too long to be read for it shows %q, which another file may have", first)
	}
}

func TestTheShownMD5DoesNotStickToOtherBytes(t *testing.T) {
	b := newBucket(t)
	b.native("PUT", "a", []byte("old")).Want(t, http.StatusOK)
	shown := must(b.head("a"))(t).Metadata
	shown["owner"] = "me"
	must(b.PutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("a"), Body: strings.NewReader("new"), Metadata: shown}))(t)
	equal(t, "the metadata", fmt.Sprint(must(b.head("a"))(t).Metadata), "map[owner:me]")
}

func replaceMetadata(t *testing.T, b bucket, key string, metadata map[string]string) {
	t.Helper()
	must(b.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: b.name, Key: &key, CopySource: new(*b.name + "/" + key), MetadataDirective: types.MetadataDirectiveReplace, Metadata: metadata,
	}))(t)
}

func TestACopyInPartsThatGotTheShownMD5ShowsOne(t *testing.T) {
	b := newBucket(t)
	b.native("PUT", "a", []byte("old")).Want(t, http.StatusOK)
	upload := must(b.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("copy"), Metadata: shownToS3cmd(t, b, "a")}))(t).UploadId
	part := must(b.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
		Bucket: b.name, Key: new("copy"), UploadId: upload, PartNumber: new(int32(1)), CopySource: new(*b.name + "/a"),
	}))(t).CopyPartResult
	must(b.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: b.name, Key: new("copy"), UploadId: upload,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	}))(t)
	for range 2 {
		shown := shownToS3cmd(t, b, "copy")
		equal(t, "what s3cmd reads", shown["s3cmd-attrs"], fmt.Sprintf("md5:%x", md5.Sum([]byte("old"))))
		replaceMetadata(t, b, "copy", shown)
	}
}

func TestALongFileStillDiffersOnceS3cmdHasModifiedIt(t *testing.T) {
	b := newBucket(t)
	b.native("PUT", "a", []byte("old")).Want(t, http.StatusOK)
	b.native("POST", "a?truncate=2000000000", nil).Want(t, http.StatusOK)
	before := shownToS3cmd(t, b, "a")
	replaceMetadata(t, b, "a", before)
	if after := shownToS3cmd(t, b, "a")["s3cmd-attrs"]; after == "" || after == before["s3cmd-attrs"] {
		t.Errorf("s3cmd reads %q, and would take another file of that size for equal", after)
	}
}

func TestTheShownMD5IsNoUsersMetadata(t *testing.T) {
	b := newBucket(t)
	b.native("PUT", "a", []byte("old")).Want(t, http.StatusOK)
	long := strings.Repeat("v", 2047)
	replaceMetadata(t, b, "a", map[string]string{"k": long})
	replaceMetadata(t, b, "a", must(b.head("a"))(t).Metadata)
	equal(t, "the metadata", must(b.head("a"))(t).Metadata["k"], long)
}

func TestAHeadReadsALongFileOnlyForS3cmd(t *testing.T) {
	b := newBucket(t)
	content := random(1 << 20)
	b.native("POST", "a?append", content).Want(t, http.StatusOK)
	wantIn(t, shownToS3cmd(t, b, "a")["s3cmd-attrs"], "md5:unknown")

	r := must(http.NewRequest(http.MethodHead, "http://"+b.address(0)+"/"+*b.name+"/a", nil))(t)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	keys := aws.Credentials{AccessKeyID: b.cluster.S3.AccessKey, SecretAccessKey: b.cluster.S3.SecretKey}
	same(t, "the signer's error", v4.NewSigner().SignHTTP(t.Context(), keys, r, "UNSIGNED-PAYLOAD", "s3", "any", time.Now()), nil)
	r.Header.Set("Authorization", strings.ReplaceAll(r.Header.Get("Authorization"), ", ", ","))
	r.Header.Set("Content-Length", "0")
	head := bytes.NewBufferString("HEAD " + r.URL.Path + " HTTP/1.1\r\nConnection: close\r\nHost: " + r.Host + "\r\n")
	same(t, "the error", r.Header.Write(head), nil)
	conn := must(net.Dial("tcp", r.Host))(t)
	defer conn.Close()
	must(io.WriteString(conn, head.String()+"\r\n"))(t)
	wantIn(t, string(must(io.ReadAll(conn))(t)), fmt.Sprintf("md5:%x", md5.Sum(content)))
}

package s3

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"fernhill.example/quarry/test/knownbug"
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

func TestAnOverwrittenFileShowsAnMD5(t *testing.T) {
	knownbug.Open(t, "s3cmd-sync-skips-an-overwrite-of-equal-size")
	b := newBucket(t)
	b.native("PUT", "a", []byte("old")).Want(t, http.StatusOK)
	b.native("PATCH", "a?offset=0", []byte("new")).Want(t, http.StatusOK)
	equal(t, "what s3cmd reads", must(b.head("a"))(t).Metadata["s3cmd-attrs"], fmt.Sprintf("md5:%x", md5.Sum([]byte("new"))))
}

func TestTheShownMD5DoesNotStickToOtherBytes(t *testing.T) {
	b := newBucket(t)
	b.native("PUT", "a", []byte("old")).Want(t, http.StatusOK)
	shown := must(b.head("a"))(t).Metadata
	shown["owner"] = "me"
	must(b.PutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("a"), Body: strings.NewReader("new"), Metadata: shown}))(t)
	equal(t, "the metadata", fmt.Sprint(must(b.head("a"))(t).Metadata), "map[owner:me]")
}

package s3

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestACopyOntoItselfInPartsUndoesNoTagsOrMetadata(t *testing.T) {
	b := newBucket(t)
	for _, meanwhile := range []func(){
		func() { b.native("POST", "a?mtime", nil, "Quarry-Mtime: 2001-02-03T00:00:00Z").Want(t, http.StatusOK) },
		func() { b.native("POST", "a?tier=cold", nil).Want(t, http.StatusOK) },
		func() { b.tag("a", "state", "approved") },
	} {
		b.put("a", []byte("0123456789"))
		upload := b.beginPartialCopy("a")
		upload.add("a", "bytes=0-9", nil)
		meanwhile()
		b.refused("ConditionalRequestConflict")(upload.complete())
	}
	b.wantTags("a", "state=approved")
}

// The changes are meant to fall into the copy, but the last must stay in any order.
func TestANewChecksumUndoesNoChangeOfMetadata(t *testing.T) {
	b := newBucket(t)
	b.native("PUT", "a", random(32<<20)).Want(t, http.StatusOK)
	copied := make(chan error, 1)
	go func() {
		_, err := b.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: b.name, Key: new("a"), CopySource: new(*b.name + "/a"), ChecksumAlgorithm: types.ChecksumAlgorithmSha256})
		copied <- err
	}()
	for round := range 4 {
		must(b.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: b.name, Key: new("a"), CopySource: new(*b.name + "/a"),
			MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"round": fmt.Sprint(round)},
		}))(t)
	}
	equal(t, "the error of the copy", <-copied, nil)
	equal(t, "the metadata", must(b.head("a"))(t).Metadata["round"], "3")
}

func TestAnAppendToAnEmptiedObjectKeepsItsAttributes(t *testing.T) {
	b := newBucket(t)
	wantIn(t, b.sendByHand("PUT", "a", "one", "Content-Type: text/csv", "X-Amz-Meta-Owner: billing", "X-Amz-Tagging: k=v", "X-Amz-Storage-Class: STANDARD_IA"), "200 OK")
	b.native("POST", "a?truncate=0", nil).Want(t, http.StatusOK)
	wantIn(t, b.sendByHand("PUT", "a", "bad", "X-Amz-Write-Offset-Bytes: 0", "Content-Type: text/html"), "InvalidRequest")
	wantIn(t, b.sendByHand("PUT", "a", "two", "X-Amz-Write-Offset-Bytes: 0", "Content-Type: text/csv"), "200 OK")
	got := b.want("a", []byte("two"))
	equal(t, "the owner", got.Metadata["owner"], "billing")
	equal(t, "the class", got.StorageClass, types.StorageClassStandardIa)
	b.wantTags("a", "k=v")
}

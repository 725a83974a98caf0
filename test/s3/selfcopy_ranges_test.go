package s3

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/knownbug"
)

// Copying ranges of an object into an upload of the same key is S3's way to cut the head off a log, or to rearrange it.
func TestAnUploadOfOtherRangesOfItsOwnObjectIsAModification(t *testing.T) {
	knownbug.Open(t, "changed-content-keeps-last-modified")
	const half = 5 << 20
	b, key, content := newBucket(t), new("log"), random(2*half)
	b.put(*key, content)
	before := must(b.head(*key))(t)
	time.Sleep(2100 * time.Millisecond)

	id := must(b.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: key}))(t).UploadId
	var parts []types.CompletedPart
	for i, from := range []int{half, 0} {
		copied := must(b.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
			Bucket: b.name, Key: key, UploadId: id, PartNumber: new(int32(i + 1)),
			CopySource: new(*b.name + "/" + *key), CopySourceRange: new(fmt.Sprintf("bytes=%d-%d", from, from+half-1)),
		}))(t)
		parts = append(parts, types.CompletedPart{PartNumber: new(int32(i + 1)), ETag: copied.CopyPartResult.ETag})
	}
	must(b.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: b.name, Key: key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}))(t)

	after := b.want(*key, slices.Concat(content[half:], content[:half]))
	if !after.LastModified.After(*before.LastModified) {
		t.Errorf("the content has changed, and Last-Modified is still %v", after.LastModified)
	}
	if _, err := b.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: b.name, Key: key, IfModifiedSince: before.LastModified}); err != nil {
		t.Errorf("If-Modified-Since with the old content's time gets %s", codeOf(err))
	}
}

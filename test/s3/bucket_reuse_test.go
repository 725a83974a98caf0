package s3

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// The gateway dies just after the deletion's commit. The many uploads only make that moment easy to hit.
func TestANewBucketHasNoUploadsOfADeletedOne(t *testing.T) {
	knownbug.Open(t, "uploads-outlive-their-bucket")
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 2, Shards: 4})
	b := newBucketIn(t, cluster)
	testcluster.Concurrently(t, 32, 1000, func(i int) error {
		key := new(fmt.Sprintf("payroll-%04d", i))
		upload, err := b.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: key})
		if err == nil {
			_, err = b.UploadPart(t.Context(), &s3.UploadPartInput{
				Bucket: b.name, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("the first owner's secret"),
			})
		}
		return err
	})
	other, deleted := b.via(1), make(chan struct{})
	go func() {
		defer close(deleted)
		_, _ = b.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: b.name}, func(o *s3.Options) { o.RetryMaxAttempts = 1 })
	}()
	for exists := true; exists; {
		select {
		case <-deleted:
			exists = false
		default:
			_, err := other.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: b.name})
			exists = err == nil
		}
	}
	cluster.Node("gateway-1").Kill(t)
	if _, err := other.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: b.name}); err == nil {
		return // The deletion was refused, which is as good.
	}

	var key struct{ ID, Secret string }
	cluster.Admin(1).Do(t, "POST", "/v1/keys", fmt.Appendf(nil, `{"name": "next owner", "right": "admin", "buckets": [%q]}`, *b.name)).Want(t, 200).Decode(t, &key)
	next := b.via(1, func(o *s3.Options) { o.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "") })
	must(next.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: b.name}))(t)
	uploads := must(next.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: b.name}))(t).Uploads
	if len(uploads) == 0 {
		return
	}
	u := uploads[len(uploads)-1]
	part := must(next.ListParts(t.Context(), &s3.ListPartsInput{Bucket: b.name, Key: u.Key, UploadId: u.UploadId}))(t).Parts[0]
	must(next.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: b.name, Key: u.Key, UploadId: u.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: part.PartNumber, ETag: part.ETag}}},
	}))(t)
	content := must(io.ReadAll(must(next.GetObject(t.Context(), &s3.GetObjectInput{Bucket: b.name, Key: u.Key}))(t).Body))(t)
	t.Fatalf("the new bucket's first page lists %d uploads of the deleted one; its new key completed %s and read %q", len(uploads), *u.Key, content)
}

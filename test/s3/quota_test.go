package s3

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestAnUploadCountsAgainstAQuotaAndCanBeCompletedBeyondIt(t *testing.T) {
	b := newBucket(t)
	id := b.begin("k", "", "")
	first := b.part("k", id, 1, []byte("first"), "")
	b.cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+*b.name, []byte(`{"quota_bytes": 5}`)).Want(t, 200)
	b.cluster.WaitUsage(t, *b.name, client.Usage{UploadBytes: 5, QuotaBytes: 5})
	testcluster.Eventually(t, 2*time.Minute, func() error {
		part, err := b.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: b.name, Key: new("k"), UploadId: id, PartNumber: new(int32(2)), Body: bytes.NewReader([]byte("more"))})
		if err == nil {
			return errors.New("a part is still taken")
		}
		b.refused("QuotaExceeded")(part, err)
		return nil
	})
	must(b.CompleteMultipartUpload(t.Context(), b.completion("k", id, first)))(t)
	b.cluster.WaitUsage(t, *b.name, client.Usage{Files: 1, Bytes: 5, QuotaBytes: 5})
}

func TestABucketsOwnAdminCannotDeleteItsQuotaWithIt(t *testing.T) {
	b := newBucket(t)
	var key struct{ ID, Secret string }
	b.cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "owner", "right": "admin", "buckets": ["`+*b.name+`"]}`)).Want(t, 200).Decode(t, &key)
	asOwner := func(o *s3.Options) { o.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "") }
	b.cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+*b.name, []byte(`{"quota_bytes": 5}`)).Want(t, 200)
	b.refused("AccessDenied")(b.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: b.name}, asOwner))
	b.cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+*b.name, []byte(`{"quota_bytes": 0}`)).Want(t, 200)
	must(b.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: b.name}, asOwner))(t)
}

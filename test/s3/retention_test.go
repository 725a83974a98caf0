package s3

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestS3GetsRoundNoRetention(t *testing.T) {
	b, ctx, key := newBucket(t), t.Context(), new("kept/log")
	const rules = `{"rules":[{"prefix":"kept/","ttl_seconds":86400,"ttl_anchor":"modified","retain_seconds":172800},{"prefix":"other/","retain_seconds":60}]}` + "\n"
	admin, path, itself := b.cluster.Admin(0), "/v1/buckets/"+*b.name, new(*b.name+"/"+*key)
	admin.Do(t, "PUT", path, []byte(rules)).Want(t, http.StatusOK)
	must(b.setRules(b.lifecycle().Rules...))(t)
	admin.Do(t, "GET", path, nil).WithoutUsage().WantBody(t, []byte(rules))
	must(b.setRules(expireAfter("", 1)))(t)
	b.deleteLifecycle()

	upload := func(content string) (*s3.CompleteMultipartUploadOutput, error) {
		id := b.begin(*key, "", "")
		return b.CompleteMultipartUpload(ctx, b.completion(*key, id, b.part(*key, id, 1, []byte(content), "")))
	}
	must(upload("wired 900"))(t)
	b.put("source", []byte("wired 100"))
	refused := b.refused("retained")
	refused(upload("wired 100"))
	refused(b.PutObject(ctx, &s3.PutObjectInput{Bucket: b.name, Key: key, Body: bytes.NewReader([]byte("wired 100"))}))
	refused(b.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: key}))
	refused(b.CopyObject(ctx, &s3.CopyObjectInput{Bucket: b.name, Key: key, CopySource: new(*b.name + "/source")}))
	refused(b.CopyObject(ctx, &s3.CopyObjectInput{Bucket: b.name, Key: key, CopySource: itself, MetadataDirective: "REPLACE", ContentEncoding: new("gzip")}))
	refused(b.RenameObject(ctx, &s3.RenameObjectInput{Bucket: b.name, Key: key, RenameSource: new("source")}))
	refused(b.RenameObject(ctx, &s3.RenameObjectInput{Bucket: b.name, Key: new("out"), RenameSource: key}))
	id := b.begin(*key, "", "")
	part := must(b.UploadPartCopy(ctx, &s3.UploadPartCopyInput{Bucket: b.name, Key: key, UploadId: id, PartNumber: new(int32(1)), CopySource: itself, CopySourceRange: new("bytes=1-8")}))(t)
	refused(b.CompleteMultipartUpload(ctx, b.completion(*key, id, types.CompletedPart{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag})))
	bulk := must(b.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: key}, {Key: new("source")}}}}))(t)
	equal(t, "the deleted objects", len(bulk.Deleted), 1)
	equal(t, "the other's error", *bulk.Errors[0].Code, "retained")
	b.refused("BucketNotEmpty")(b.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: b.name}))

	must(b.CopyObject(ctx, &s3.CopyObjectInput{Bucket: b.name, Key: key, CopySource: itself, StorageClass: types.StorageClassStandardIa}))(t)
	copyInParts := func(begin *s3.CreateMultipartUploadInput) (*s3.CompleteMultipartUploadOutput, error) {
		begin.Bucket, begin.Key, begin.ContentType = b.name, key, new("video/mp4")
		id := must(b.CreateMultipartUpload(ctx, begin))(t).UploadId
		part := must(b.UploadPartCopy(ctx, &s3.UploadPartCopyInput{Bucket: b.name, Key: key, UploadId: id, PartNumber: new(int32(1)), CopySource: itself}))(t)
		return b.CompleteMultipartUpload(ctx, b.completion(*key, id, types.CompletedPart{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}))
	}
	refused(copyInParts(&s3.CreateMultipartUploadInput{ContentEncoding: new("gzip")}))
	must(copyInParts(&s3.CreateMultipartUploadInput{}))(t)
	equal(t, "the class", must(b.head(*key))(t).StorageClass, "")
	must(b.appendAt(*key, 9, []byte(" more")))(t)
	b.want(*key, []byte("wired 900 more"))
}

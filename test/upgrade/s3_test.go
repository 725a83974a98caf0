package upgrade

import (
	"bytes"
	"io"
	"maps"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/testcluster"
)

const partBytes = 5 << 20

var userMetadata = map[string]string{"camera": "north gate"}

// An upload is a multipart upload that has not been completed.
type upload struct {
	key     string
	id      *string
	parts   []types.CompletedPart
	content []byte
}

func (a *archive) s3As(accessKey, secret string) *s3.Client {
	return s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &a.S3.Endpoint, RetryMaxAttempts: 10,
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secret, ""),
	})
}

func (a *archive) s3() *s3.Client { return a.s3As(a.S3.AccessKey, a.S3.SecretKey) }

func (a *archive) fillThroughS3(p string) {
	key, content := p+"s3/whole", testcluster.Content(p+"whole", 70_000)
	_, err := a.s3().PutObject(a.t.Context(), &s3.PutObjectInput{
		Bucket: new(bucket), Key: &key, Body: bytes.NewReader(content), Metadata: userMetadata, ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
	})
	a.must(err)
	a.expect(content, key)
	a.complete(a.begin(p + "s3/parts"))
	a.uploads = append(a.uploads, a.begin(p+"s3/unfinished"))
}

func (a *archive) begin(key string) upload {
	begun, err := a.s3().CreateMultipartUpload(a.t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key, Metadata: userMetadata})
	a.must(err)
	a.files[key] = nil
	return a.withPart(upload{key: key, id: begun.UploadId}, partBytes)
}

func (a *archive) withPart(u upload, size int) upload {
	number, content := int32(len(u.parts)+1), testcluster.Content(u.key, len(u.content)+size)[len(u.content):]
	part, err := a.s3().UploadPart(a.t.Context(), &s3.UploadPartInput{
		Bucket: new(bucket), Key: &u.key, UploadId: u.id, PartNumber: &number, Body: bytes.NewReader(content),
	})
	a.must(err)
	u.parts, u.content = append(u.parts, types.CompletedPart{PartNumber: &number, ETag: part.ETag}), slices.Concat(u.content, content)
	return u
}

func (a *archive) complete(u upload) {
	u = a.withPart(u, 1000)
	_, err := a.s3().CompleteMultipartUpload(a.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: new(bucket), Key: &u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
	})
	a.must(err)
	a.expect(u.content, u.key)
	a.checkObject(a.s3(), u.key)
}

func (a *archive) finishUploads() {
	listed, err := a.s3().ListMultipartUploads(a.t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(bucket)})
	a.must(err)
	if len(listed.Uploads) != len(a.uploads) {
		a.t.Fatalf("%d uploads are listed, and %d are unfinished", len(listed.Uploads), len(a.uploads))
	}
	for _, u := range a.uploads {
		kept, err := a.s3().ListParts(a.t.Context(), &s3.ListPartsInput{Bucket: new(bucket), Key: &u.key, UploadId: u.id})
		a.must(err)
		if len(kept.Parts) != 1 || *kept.Parts[0].ETag != *u.parts[0].ETag || *kept.Parts[0].Size != partBytes {
			a.t.Fatalf("%s has the parts %+v", u.key, kept.Parts)
		}
		a.complete(u)
	}
	a.uploads = nil
}

// checkObject reads a file that was stored through S3. The SDK checks its checksum, if it has one.
func (a *archive) checkObject(client *s3.Client, key string) (checksum string) {
	object, err := client.GetObject(a.t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: &key, ChecksumMode: types.ChecksumModeEnabled})
	a.must(err)
	defer object.Body.Close()
	content, err := io.ReadAll(object.Body)
	a.must(err)
	if !bytes.Equal(content, a.content(key)) || !maps.Equal(object.Metadata, userMetadata) || *object.ETag != a.get(key, "").Header.Get("ETag") {
		a.t.Fatalf("%s has %d bytes, the ETag %s and the metadata %v", key, len(content), *object.ETag, object.Metadata)
	}
	return aws.ToString(object.ChecksumSHA256)
}

package s3

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/knownbug"
)

func TestARepeatedCompletionGetsItsFirstAnswerFromAnyClient(t *testing.T) {
	knownbug.Open(t, "repeated-completion-differs")
	b, name := newBucket(t), new("a")
	id := must(b.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: name, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32}))(t).UploadId
	tag := *must(b.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: b.name, Key: name, UploadId: id, PartNumber: new(int32(1)), Body: strings.NewReader("one")}))(t).ETag
	complete := func(client bucket, tag string) string {
		done, err := client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: b.name, Key: name, UploadId: id,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: &tag}}},
		})
		if err != nil {
			return codeOf(err)
		}
		return "ETag " + *done.ETag + ", CRC32 " + aws.ToString(done.ChecksumCRC32)
	}
	var key struct{ ID, Secret string }
	b.cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "another", "right": "write"}`)).Want(t, 200).Decode(t, &key)
	another := b.via(0, func(o *s3.Options) { o.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "") })

	first := complete(b, tag)
	for _, repeat := range [][2]string{
		{"the very same request", complete(b, tag)},
		{"a client that leaves the ETag's quotes out", complete(b, strings.Trim(tag, `"`))},
		{"a client with another key", complete(another, tag)},
	} {
		if repeat[1] != first {
			t.Errorf("%s gets [%s], and the first got [%s]", repeat[0], repeat[1], first)
		}
	}
}

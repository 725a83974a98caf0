package s3

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7"

	"fernhill.example/quarry/test/testcluster"
)

const leastPart = 5 << 20

func (b bucket) begin(key string, algorithm types.ChecksumAlgorithm, kind types.ChecksumType) *string {
	input := &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &key, ContentType: new("video/mp4"), ChecksumAlgorithm: algorithm, ChecksumType: kind}
	return must(b.CreateMultipartUpload(b.t.Context(), input))(b.t).UploadId
}

func (b bucket) part(key string, id *string, number int32, content []byte, algorithm types.ChecksumAlgorithm) types.CompletedPart {
	part := must(b.UploadPart(b.t.Context(), &s3.UploadPartInput{
		Bucket: b.name, Key: &key, UploadId: id, PartNumber: &number, Body: bytes.NewReader(content), ChecksumAlgorithm: algorithm,
	}))(b.t)
	return types.CompletedPart{PartNumber: &number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32}
}

func (b bucket) completion(key string, id *string, parts ...types.CompletedPart) *s3.CompleteMultipartUploadInput {
	return &s3.CompleteMultipartUploadInput{Bucket: b.name, Key: &key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}
}

func multipartTag(parts ...[]byte) string {
	sums := md5.New()
	for _, part := range parts {
		sum := md5.Sum(part)
		sums.Write(sum[:])
	}
	return fmt.Sprintf(`"%x-%d"`, sums.Sum(nil), len(parts))
}

// The SDK holds the bytes that it reads against the CRC that was worked out from the parts'.
func TestUploadIsItsChosenParts(t *testing.T) {
	b := newBucket(t)
	for _, algorithm := range []types.ChecksumAlgorithm{types.ChecksumAlgorithmCrc32, types.ChecksumAlgorithmCrc32c, types.ChecksumAlgorithmCrc64nvme} {
		b.put("a", []byte("old"))
		id := b.begin("a", algorithm, types.ChecksumTypeFullObject)
		first, second, last := random(leastPart+1), testcluster.Content("second", 2*leastPart), random(10)
		lastPart := b.part("a", id, 9000, last, algorithm)
		b.part("a", id, 2, random(100), algorithm)
		b.part("a", id, 3, random(100), algorithm)
		secondPart := b.via(1).part("a", id, 2, second, algorithm)
		firstPart := b.part("a", id, 1, first, algorithm)
		b.want("a", []byte("old"))

		input, whole := b.completion("a", id, firstPart, secondPart, lastPart), slices.Concat(first, second, last)
		for gateway := range 2 {
			equal(t, "the ETag", *must(b.via(gateway).CompleteMultipartUpload(t.Context(), input))(t).ETag, multipartTag(first, second, last))
		}
		b.want("a", whole)
		b.native("POST", "a?repack", nil).Want(t, http.StatusOK)
		got := b.want("a", whole)
		equal(t, "the label", fmt.Sprint(*got.ETag, *got.ContentType, got.ChecksumType), fmt.Sprint(multipartTag(first, second, last), "video/mp4", types.ChecksumTypeFullObject))
		equal(t, "the parts", *b.wantRead(&s3.GetObjectInput{Key: new("a"), PartNumber: new(int32(2))}, second).PartsCount, 3)
		must(b.appendAt("a", len(whole), []byte("more")))(t)
		b.want("a", append(whole, "more"...))
	}
}

func TestRefusedCompletionLeavesTheUploadAndTheObject(t *testing.T) {
	b := newBucket(t)
	old, id := b.put("a", []byte("old")), b.begin("a", "", "")
	first, second := b.part("a", id, 1, []byte("one"), ""), b.part("a", id, 2, []byte("two"), "")
	complete := func(input *s3.CompleteMultipartUploadInput) (any, error) {
		return b.CompleteMultipartUpload(t.Context(), input)
	}
	b.refused("EntityTooSmall")(complete(b.completion("a", id, first, second)))
	b.refused("InvalidPartOrder")(complete(b.completion("a", id, second, first)))
	b.refused("InvalidPart")(complete(b.completion("a", id, types.CompletedPart{PartNumber: first.PartNumber, ETag: second.ETag})))
	b.refused("NoSuchUpload")(complete(b.completion("other", id, first)))
	input := b.completion("a", id, second)
	input.IfNoneMatch = new("*")
	b.refused("PreconditionFailed")(complete(input))
	b.want("a", []byte("old"))
	equal(t, "the parts", len(must(b.ListParts(t.Context(), &s3.ListPartsInput{Bucket: b.name, Key: new("a"), UploadId: id}))(t).Parts), 2)

	input.IfNoneMatch, input.IfMatch = nil, old.ETag
	must(complete(input))(t)
	b.want("a", []byte("two"))
	b.refused("NoSuchUpload")(b.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: b.name, Key: new("a"), UploadId: id}))
}

func TestOnlyOneConditionalCompletionWins(t *testing.T) {
	b := newBucket(t)
	var inputs []*s3.CompleteMultipartUploadInput
	for i := range racers {
		id := b.begin("a", "", "")
		inputs = append(inputs, b.completion("a", id, b.part("a", id, 1, fmt.Append(nil, i), "")))
		inputs[i].IfNoneMatch = new("*")
	}
	winner := race(t, "PreconditionFailed", func(i int) error {
		_, err := b.via(i%2).CompleteMultipartUpload(t.Context(), inputs[i])
		return err
	})
	b.want("a", fmt.Append(nil, winner))
}

func TestMinioUploadsAndCopiesInParts(t *testing.T) {
	b := newBucket(t)
	client, content := b.minio(), testcluster.Content("minio", 3*leastPart+7)
	must(client.PutObject(t.Context(), *b.name, "a", bytes.NewReader(content), -1, minio.PutObjectOptions{PartSize: leastPart}))(t)
	source := minio.CopySrcOptions{Bucket: *b.name, Object: "a"}
	tail := minio.CopySrcOptions{Bucket: *b.name, Object: "a", MatchRange: true, Start: 5, End: 9}
	must(client.ComposeObject(t.Context(), minio.CopyDestOptions{Bucket: *b.name, Object: "b"}, source, tail))(t)
	b.want("b", slices.Concat(content, content[5:10]))
}

func TestUploadOutlivesItsGatewayAndAbandonedPartsGo(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 2, Shards: 4})
	b := newBucketIn(t, cluster)
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+*b.name, []byte(`{"rules": [{"prefix": "abandoned", "abort_after_seconds": 20}]}`)).Want(t, http.StatusOK)
	ids, first := map[string]*string{}, random(leastPart)
	var firstPart types.CompletedPart
	for _, key := range []string{"aborted", "completed", "abandoned"} {
		ids[key] = b.begin(key, "", "")
		firstPart = b.part(key, ids[key], 1, first, "")
	}
	cluster.Node("gateway-1").Kill(t)

	b = b.via(1)
	lastPart := b.part("completed", ids["completed"], 2, []byte("end"), "")
	must(b.CompleteMultipartUpload(t.Context(), b.completion("completed", ids["completed"], firstPart, lastPart)))(t)
	must(b.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: b.name, Key: new("aborted"), UploadId: ids["aborted"]}))(t)
	testcluster.Eventually(t, testcluster.ReclaimDeadline, func() error {
		if status := cluster.Status(t); status.LogicalBytes != leastPart+3 || status.StoredBytes > 4*leastPart {
			return fmt.Errorf("more than three copies of one file are left: %+v", status)
		}
		return nil
	})
	equal(t, "the uploads left", len(must(b.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: b.name}))(t).Uploads), 0)
	b.want("completed", append(first, "end"...))
}

package s3

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// copyInParts does what the AWS command line does for a large object.
func (b bucket) copyInParts(key, source string, ranges ...string) {
	ctx := b.t.Context()
	id := must(b.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &key, StorageClass: types.StorageClassStandardIa}))(b.t).UploadId
	var parts []types.CompletedPart
	for i, span := range ranges {
		input := &s3.UploadPartCopyInput{Bucket: b.name, Key: &key, UploadId: id, PartNumber: new(int32(i + 1)), CopySource: &source, CopySourceRange: &span}
		parts = append(parts, types.CompletedPart{PartNumber: input.PartNumber, ETag: must(b.UploadPartCopy(ctx, input))(b.t).CopyPartResult.ETag})
	}
	must(b.CompleteMultipartUpload(ctx, b.completion(key, id, parts...)))(b.t)
}

func TestCopyOntoItselfKeepsTheExpiry(t *testing.T) {
	plain := newBucket(t)
	ruled, content := newBucketIn(t, plain.cluster), random(6<<20)
	must(ruled.setRules(expireAfter("", 1)))(t)
	copyWith := func(input s3.CopyObjectInput) func(b bucket, key, source string) {
		return func(b bucket, key, source string) {
			input.Bucket, input.Key, input.CopySource, input.StorageClass = b.name, &key, &source, types.StorageClassStandardIa
			must(b.CopyObject(t.Context(), &input))(b.t)
		}
	}
	for way, copyOnto := range map[string]func(b bucket, key, source string){
		"class":    copyWith(s3.CopyObjectInput{}),
		"metadata": copyWith(s3.CopyObjectInput{MetadataDirective: types.MetadataDirectiveReplace, ContentType: new("text/plain")}),
		"checksum": copyWith(s3.CopyObjectInput{ChecksumAlgorithm: types.ChecksumAlgorithmSha256}),
		"parts": func(b bucket, key, source string) {
			b.copyInParts(key, source, "bytes=0-5242879", "bytes=5242880-6291455")
		},
	} {
		for name, c := range map[string]struct {
			home, through, source bucket
			expiry                []string
		}{
			"permanent":      {ruled, ruled, ruled, []string{"Quarry-TTL: none"}},
			"expiring":       {plain, plain, plain, []string{"Quarry-TTL: 3600"}},
			"sliding":        {plain, plain, plain, []string{"Quarry-TTL: 3600", "Quarry-TTL-Anchor: modified"}},
			"through-a-link": {plain, ruled, ruled, nil},
			"onto-its-link":  {plain, ruled, plain, nil},
		} {
			key := way + "-" + name
			before := c.home.native("PUT", key, content, c.expiry...).Want(t, http.StatusOK)
			if c.through.name != c.home.name {
				c.home.native("POST", key+"?link="+*c.through.name+"/"+key, nil).Want(t, http.StatusOK)
			}
			copyOnto(c.through, key, *c.source.name+"/"+key)
			equal(t, "the class of "+key, c.through.want(key, content).StorageClass, types.StorageClassStandardIa)
			for _, b := range []bucket{c.home, c.through} {
				if got, want := b.native("HEAD", key, nil).Header.Get("Quarry-Expires-At"), before.Header.Get("Quarry-Expires-At"); got != want {
					t.Errorf("%s expires at %q, and did at %q", key, got, want)
				}
			}
			if name == "sliding" {
				equal(t, "whether an append moves the expiry", c.home.native("POST", key+"?append", []byte("x")).Expiry(t).After(before.Expiry(t)), true)
			}
		}
	}

	equal(t, "the chunks that would expire before their files", plain.cluster.Fsck(t).ShortLivedChunks, 0)

	// A copy of another object is a new one, which the rule covers.
	ruled.copyInParts("class-permanent", *ruled.name+"/parts-permanent", "bytes=0-6291455")
	ruled.native("HEAD", "class-permanent", nil).Expiry(t)
}

func TestCopyOntoItselfChangesOnlyWhatItNames(t *testing.T) {
	b, content := newBucket(t), random(100)
	put := must(b.PutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("a"), Body: bytes.NewReader(content), ContentType: new("image/png")}))(t)
	input := s3.CopyObjectInput{Bucket: b.name, Key: new("a"), CopySource: new(*b.name + "/a"), StorageClass: types.StorageClassStandardIa}
	must(b.CopyObject(t.Context(), &input))(t)
	got := b.want("a", content)
	equal(t, "the object", fmt.Sprint(*got.ETag, *got.ContentType, *got.ChecksumCRC32), fmt.Sprint(*put.ETag, "image/png", *put.ChecksumCRC32))

	input.ChecksumAlgorithm = types.ChecksumAlgorithmSha256
	sum := *must(b.CopyObject(t.Context(), &input))(t).CopyObjectResult.ChecksumSHA256
	equal(t, "the checksum", *b.want("a", content).ChecksumSHA256, sum)
	input.IfMatch = new(`"other"`)
	b.refused("PreconditionFailed")(b.CopyObject(t.Context(), &input))
}

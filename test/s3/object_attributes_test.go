package s3

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestAttributesDescribeAnUploadUntilItChanges(t *testing.T) {
	const crc = types.ChecksumAlgorithmCrc32
	b := newBucket(t)
	input := &s3.GetObjectAttributesInput{Bucket: b.name, Key: new("a"), ObjectAttributes: types.ObjectAttributes("").Values(), MaxParts: new(int32(1))}
	b.refused("NoSuchKey")(b.GetObjectAttributes(t.Context(), input))
	id := b.begin("a", crc, "")
	done := must(b.CompleteMultipartUpload(t.Context(), b.completion("a", id, b.part("a", id, 1, make([]byte, leastPart), crc), b.part("a", id, 2, random(7), crc))))(t)

	got := must(b.GetObjectAttributes(t.Context(), input))(t)
	equal(t, "the object", fmt.Sprintln(`"`+*got.ETag+`"`, *got.ObjectSize, got.StorageClass, *got.Checksum.ChecksumCRC32+"-2", got.Checksum.ChecksumType, got.LastModified),
		fmt.Sprintln(*done.ETag, leastPart+7, "STANDARD", *done.ChecksumCRC32, "COMPOSITE", must(b.head("a"))(t).LastModified))
	for _, want := range []string{fmt.Sprint(2, 1, 1, leastPart, true), fmt.Sprint(2, 1, 2, 7, false)} {
		page := must(b.GetObjectAttributes(t.Context(), input))(t).ObjectParts
		equal(t, "a page of parts", fmt.Sprint(*page.TotalPartsCount, len(page.Parts), *page.Parts[0].PartNumber, *page.Parts[0].Size, *page.IsTruncated), want)
		input.PartNumberMarker = page.NextPartNumberMarker
	}

	appended := must(b.appendAt("a", leastPart+7, []byte("x")))(t)
	got = must(b.GetObjectAttributes(t.Context(), input))(t)
	equal(t, "the longer object", fmt.Sprintln(*got.ETag, *got.ObjectSize, got.Checksum, got.ObjectParts), fmt.Sprintln(strings.Trim(*appended.ETag, `"`), leastPart+8, nil, nil))

	b.put("a", nil)
	input.ObjectAttributes = []types.ObjectAttributes{types.ObjectAttributesObjectSize}
	got = must(b.GetObjectAttributes(t.Context(), input))(t)
	equal(t, "only the size", fmt.Sprint(*got.ObjectSize, got.ETag, got.Checksum), "0 <nil> <nil>")
	wantIn(t, b.sendByHand("GET", "a?attributes", ""), "InvalidArgument")
	wantIn(t, b.sendByHand("GET", "a?attributes", "", "X-Amz-Object-Attributes: ETag", `If-Match: "other"`), "PreconditionFailed")
}

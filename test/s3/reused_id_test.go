package s3

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const mismatch = "IdempotencyParameterMismatch"

func TestAClientTokenRenamesNoSecondSource(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("a"))
	b.put("b", []byte("b"))
	rename := func(gateway int, source string) (*s3.RenameObjectOutput, error) {
		return b.via(gateway).RenameObject(t.Context(), &s3.RenameObjectInput{Bucket: b.name, Key: new("to"), RenameSource: &source, ClientToken: new("once")})
	}
	b.refused("NoSuchKey")(rename(1, "c")) // That does not use the token up.
	must(rename(0, "a"))(t)
	b.put("c", []byte("c"))
	b.refused(mismatch)(rename(0, "c"))
	b.refused(mismatch)(rename(1, "b"))
	must(rename(1, "/"+*b.name+"/a"))(t)
	b.want("to", []byte("a"))
	b.want("b", []byte("b"))
}

func TestAnIDDeletesNoSecondBatch(t *testing.T) {
	b := newBucket(t)
	b.put("b", []byte("b"))
	remove := func(gateway int, key string) (*s3.DeleteObjectsOutput, error) {
		batch := &types.Delete{Objects: []types.ObjectIdentifier{{Key: &key}}}
		return b.via(gateway, asOneCall).DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: b.name, Delete: batch})
	}
	must(remove(0, "a"))(t)
	b.refused(mismatch)(remove(1, "b"))
	must(remove(1, "a"))(t)
	b.want("b", []byte("b"))
}

func TestTheIDOfAnAppendPutsNothing(t *testing.T) {
	b := newBucket(t)
	must(b.via(0, asOneCall).appendAt("a", 0, []byte("kept")))(t)
	b.refused(mismatch)(b.via(1, asOneCall).PutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("a")}))
	b.want("a", []byte("kept"))
}

func TestARepeatedCopyOntoItselfGetsItsFirstChecksum(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("one"))
	copyWith := func(via bucket, a types.ChecksumAlgorithm) string {
		result := must(via.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: b.name, Key: new("a"), CopySource: new(*b.name + "/a"), MetadataDirective: types.MetadataDirectiveReplace, ChecksumAlgorithm: a,
		}))(t).CopyObjectResult
		return aws.ToString(result.ChecksumCRC32) + "," + aws.ToString(result.ChecksumSHA256) + "," + string(result.ChecksumType)
	}
	first := copyWith(b.via(0, asOneCall), "")
	wantIn(t, first, "==,,FULL_OBJECT")
	copyWith(b, types.ChecksumAlgorithmSha256)
	equal(t, "the repeat after a new checksum", copyWith(b.via(1, asOneCall), ""), first)
	must(b.appendAt("a", 3, []byte("two")))(t)
	equal(t, "the repeat after an append", copyWith(b.via(1, asOneCall), ""), first)
}

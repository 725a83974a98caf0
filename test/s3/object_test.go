package s3

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func md5Tag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }

func TestObjectKeepsItsAttributesThroughARepack(t *testing.T) {
	b := newBucket(t)
	for _, length := range []int{0, 100, 1 << 20, 20<<20 + 1} {
		key, content := fmt.Sprintf("a b+c/../ü//%d", length), random(length)
		put := must(b.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: b.name, Key: &key, Body: bytes.NewReader(content),
			ContentType: new("text/csv"), CacheControl: new("no-store"), Metadata: map[string]string{"colour": "deep  blue"},
		}))(t)
		equal(t, "the ETag", *put.ETag, md5Tag(content))
		path := fmt.Sprintf("a%%20b+c/../ü//%d", length)
		b.native("POST", path+"?repack", nil).Want(t, http.StatusOK)
		got := b.via(1).want(key, content)
		equal(t, "the label", fmt.Sprint(*got.ETag, *got.ContentType, *got.CacheControl, got.Metadata, *got.ChecksumCRC32),
			fmt.Sprint(*put.ETag, "text/csv", "no-store", map[string]string{"colour": "deep  blue"}, *put.ChecksumCRC32))
		equal(t, "the native ETag", b.native("GET", path, nil).WantBody(t, content).Header.Get("ETag"), *put.ETag)
	}
}

func TestNativeChangeEndsWhatWasTrueOfTheOldContent(t *testing.T) {
	b := newBucket(t)
	put := must(b.PutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("a"), Body: bytes.NewReader([]byte("one")), ContentType: new("text/plain")}))(t)
	b.native("POST", "a?append", []byte("two"), "If-Match: "+*put.ETag).Want(t, http.StatusOK)
	got := b.want("a", []byte("onetwo"))
	if *got.ETag == *put.ETag || got.ChecksumCRC32 != nil || *got.ContentType != "text/plain" {
		t.Errorf("after an append: ETag %s, checksum %v, type %s", *got.ETag, got.ChecksumCRC32, *got.ContentType)
	}
	b.native("PUT", "a", []byte("three")).Want(t, http.StatusOK)
	equal(t, "the type after a native put", *b.want("a", []byte("three")).ContentType, "application/octet-stream")
}

func TestRangesAndConditionsOfARead(t *testing.T) {
	b := newBucket(t)
	tag := b.put("a", []byte("0123456789")).ETag
	for spec, content := range map[string]string{"bytes=2-4": "234", "bytes=-3": "789", "bytes=8-": "89", "bytes=8-99": "89"} {
		b.wantRead(&s3.GetObjectInput{Key: new("a"), Range: &spec}, []byte(content))
	}
	past, future := new(time.Now().Add(-time.Hour)), new(time.Now().Add(time.Hour))
	b.wantRead(&s3.GetObjectInput{Key: new("a"), IfMatch: tag, IfUnmodifiedSince: past, IfModifiedSince: past}, []byte("0123456789"))
	for _, c := range []struct {
		code  string
		input s3.GetObjectInput
	}{
		{"InvalidRange", s3.GetObjectInput{Range: new("bytes=10-")}},
		{"PreconditionFailed", s3.GetObjectInput{IfMatch: new(`"other"`)}},
		{"PreconditionFailed", s3.GetObjectInput{IfUnmodifiedSince: past}},
		{"NotModified", s3.GetObjectInput{IfNoneMatch: tag}},
		{"NotModified", s3.GetObjectInput{IfModifiedSince: future}},
	} {
		c.input.Bucket, c.input.Key = b.name, new("a")
		b.refused(c.code)(b.GetObject(t.Context(), &c.input))
	}
}

func TestOnlyOneConditionalPutWins(t *testing.T) {
	b := newBucket(t)
	input := s3.PutObjectInput{Bucket: b.name, Key: new("a"), IfNoneMatch: new("*")}
	for range 5 {
		winner := race(t, "PreconditionFailed", func(i int) error {
			mine := input
			mine.Body = bytes.NewReader(random(20))
			_, err := b.via(i%2).PutObject(t.Context(), &mine)
			return err
		})
		t.Log("won by", winner)
		input.IfNoneMatch, input.IfMatch = nil, must(b.head("a"))(t).ETag
	}
}

const racers = 8

// race makes some calls at once, of which all but one must fail with a code. It returns that one.
func race(t *testing.T, code string, call func(i int) error) (winner int) {
	t.Helper()
	errs, done := make([]error, racers), make(chan struct{})
	for i := range errs {
		go func() { errs[i] = call(i); done <- struct{}{} }()
	}
	for range errs {
		<-done
	}
	losers := 0
	for i, err := range errs {
		if err == nil {
			winner = i
		} else if losers++; codeOf(err) != code {
			t.Fatal(err)
		}
	}
	equal(t, "the number of losers", losers, racers-1)
	return winner
}

func TestCopy(t *testing.T) {
	from := newBucket(t)
	to, content := newBucketIn(t, from.cluster), random(3<<20)
	must(from.PutObject(t.Context(), &s3.PutObjectInput{Bucket: from.name, Key: new("a b"), Body: bytes.NewReader(content), ContentType: new("image/png")}))(t)
	input := s3.CopyObjectInput{Bucket: to.name, Key: new("c"), CopySource: new(*from.name + "/a%20b")}
	equal(t, "the ETag", *must(to.CopyObject(t.Context(), &input))(t).CopyObjectResult.ETag, md5Tag(content))
	equal(t, "the type", *to.want("c", content).ContentType, "image/png")

	input.CopySourceIfMatch = new(`"other"`)
	to.refused("PreconditionFailed")(to.CopyObject(t.Context(), &input))

	must(to.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: to.name, Key: new("c"), CopySource: new(*to.name + "/c"),
		MetadataDirective: types.MetadataDirectiveReplace, ContentType: new("text/plain"), StorageClass: types.StorageClassStandardIa,
	}))(t)
	got := to.want("c", content)
	equal(t, "the type and class", *got.ContentType+" "+string(got.StorageClass), "text/plain STANDARD_IA")
	var layout struct{ Tier string }
	to.native("GET", "c?layout", nil).Decode(t, &layout)
	equal(t, "the tier", layout.Tier, "cold")
}

func TestRename(t *testing.T) {
	b := newBucket(t)
	other := newBucketIn(t, b.cluster)
	source, taken := b.put("a", []byte("one")), b.put("b", []byte("two"))
	for _, input := range []s3.RenameObjectInput{
		{DestinationIfNoneMatch: new("*")}, {DestinationIfMatch: source.ETag}, {SourceIfMatch: taken.ETag}, {SourceIfNoneMatch: source.ETag},
	} {
		input.Bucket, input.Key, input.RenameSource = b.name, new("b"), new("a")
		b.refused("PreconditionFailed")(b.RenameObject(t.Context(), &input))
	}
	b.want("b", []byte("two"))
	input := &s3.RenameObjectInput{
		Bucket: b.name, Key: new("b"), RenameSource: new("/" + *b.name + "/a"), DestinationIfMatch: taken.ETag, SourceIfMatch: source.ETag, ClientToken: new("once"),
	}
	must(b.RenameObject(t.Context(), input))(t)
	must(b.via(1).RenameObject(t.Context(), input))(t)
	b.refused("NotFound")(b.head("a"))
	must(b.RenameObject(t.Context(), &s3.RenameObjectInput{Bucket: other.name, Key: new("c"), RenameSource: new("/" + *b.name + "/b")}))(t)
	equal(t, "the ETag", *other.want("c", []byte("one")).ETag, *source.ETag)
}

func TestDelete(t *testing.T) {
	b := newBucket(t)
	for _, key := range []string{"a", "b", "c"} {
		b.put(key, []byte(key))
	}
	b.refused("PreconditionFailed")(b.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: new("a"), IfMatch: new(`"other"`)}))
	for range 2 {
		must(b.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: new("a")}))(t)
	}
	result := must(b.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{Objects: []types.ObjectIdentifier{
		{Key: new("a")}, {Key: new("b")}, {Key: new("c"), ETag: new(`"other"`)}, {Key: new("c"), VersionId: new("7")},
	}}}))(t)
	equal(t, "the result", fmt.Sprint(len(result.Deleted), *result.Errors[0].Code, " ", *result.Errors[1].Code), "2PreconditionFailed NotImplemented")
	b.refused("NotFound")(b.head("b"))
	b.want("c", []byte("c"))
}

func TestWhatIsNotSupportedChangesNothing(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("one"))
	for _, input := range []s3.PutObjectInput{
		{ACL: types.ObjectCannedACLPublicRead}, {ServerSideEncryption: types.ServerSideEncryptionAes256},
		{ObjectLockMode: types.ObjectLockModeCompliance}, {StorageClass: types.StorageClassGlacier}, {ExpectedBucketOwner: new("1")},
	} {
		input.Bucket, input.Key = b.name, new("a")
		b.refused("NotImplemented")(b.PutObject(t.Context(), &input))
	}
	b.refused("NotImplemented")(b.PutObjectAcl(t.Context(), &s3.PutObjectAclInput{Bucket: b.name, Key: new("a"), ACL: types.ObjectCannedACLPublicRead}))
	must(b.PutObjectAcl(t.Context(), &s3.PutObjectAclInput{Bucket: b.name, Key: new("a"), ACL: types.ObjectCannedACLPrivate}))(t)
	must(b.DeleteObjectTagging(t.Context(), &s3.DeleteObjectTaggingInput{Bucket: b.name, Key: new("a")}))(t)
	b.refused("NotImplemented")(b.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: new("a"), VersionId: new("7")}))
	must(b.DeleteBucketPolicy(t.Context(), &s3.DeleteBucketPolicyInput{Bucket: b.name}))(t)
	wantIn(t, b.sendByHand("DELETE", "?metrics", ""), "NotImplemented")
	b.refused("NotImplemented")(b.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: b.name, Key: new("a"), CopySource: new(*b.name + "/a?versionId=7")}))
	b.want("a", []byte("one"))
}

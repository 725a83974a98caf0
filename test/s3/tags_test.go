package s3

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func (b bucket) tag(key, name, value string) {
	tags := &types.Tagging{TagSet: []types.Tag{{Key: &name, Value: &value}}}
	must(b.PutObjectTagging(b.t.Context(), &s3.PutObjectTaggingInput{Bucket: b.name, Key: &key, Tagging: tags}))(b.t)
}

// wantTags asks the other gateway. Each tag is KEY=VALUE.
func (b bucket) wantTags(key string, want ...string) {
	b.t.Helper()
	var got []string
	for _, tag := range must(b.via(1).GetObjectTagging(b.t.Context(), &s3.GetObjectTaggingInput{Bucket: b.name, Key: &key}))(b.t).TagSet {
		got = append(got, *tag.Key+"="+*tag.Value)
	}
	equal(b.t, "the set of tags of "+key, fmt.Sprintf("%q", got), fmt.Sprintf("%q", want))
}

func TestTagsChangeNothingElse(t *testing.T) {
	b := newBucket(t)
	wantIn(t, b.sendByHand("PUT", "a", "one", "Content-Type: text/csv", "X-Amz-Meta-Mtime: 5", "X-Amz-Storage-Class: STANDARD_IA"), "200 OK")
	b.native("POST", "a?expiry", nil, "Quarry-TTL: 3600", "Quarry-TTL-Anchor: modified").Want(t, 200)
	describe := func() string {
		got := b.want("a", []byte("one"))
		expiry := b.native("HEAD", "a", nil).Header.Get("Quarry-Expires-At")
		return fmt.Sprintln(*got.ETag, *got.ContentType, *got.ChecksumCRC64NVME, *got.Expiration, got.LastModified, got.Metadata, got.StorageClass, expiry)
	}
	before := describe()
	b.tag("a", "Team <ü>", " a&b=c+d ")
	b.wantTags("a", "Team <ü>= a&b=c+d ")
	equal(t, "the count", *b.want("a", []byte("one")).TagCount, 1)
	equal(t, "the tagged object", describe(), before)
	must(b.DeleteObjectTagging(t.Context(), &s3.DeleteObjectTaggingInput{Bucket: b.name, Key: new("a")}))(t)
	b.wantTags("a")
	equal(t, "the count", b.want("a", []byte("one")).TagCount, nil)
	equal(t, "the object", describe(), before)
}

func TestTagsStayUntilTheNextPut(t *testing.T) {
	b := newBucket(t)
	wantIn(t, b.sendByHand("PUT", "a", "one", "X-Amz-Write-Offset-Bytes: 0", "X-Amz-Tagging: z&k=a+b%2B"), "200 OK")
	wantIn(t, b.sendByHand("PUT", "a", "two", "X-Amz-Write-Offset-Bytes: 3", "X-Amz-Tagging: k=a+b%2B&z="), "200 OK")
	wantIn(t, b.sendByHand("PUT", "a", "bad", "X-Amz-Write-Offset-Bytes: 6", "X-Amz-Tagging: k=other"), "InvalidRequest")
	b.native("POST", "a?append", []byte("three")).Want(t, 200)
	b.native("POST", "a?mtime", nil, "Quarry-Mtime: 2001-02-03T00:00:00Z").Want(t, 200)
	for _, change := range []string{"repack", "truncate=7", "tier=cold", "rename=" + *b.name + "/b"} {
		b.wantTags("a", "k=a b+", "z=")
		b.native("POST", "a?"+change, nil).Want(t, 200)
	}
	b.wantTags("b", "k=a b+", "z=")
	b.want("b", []byte("onetwot"))
	b.put("b", nil)
	b.wantTags("b")
	b.tag("b", "k", "v")
	b.native("PUT", "b", nil).Want(t, 200)
	b.wantTags("b")
}

func TestTheTagsOfACopyGoByTheirOwnDirective(t *testing.T) {
	b := newBucket(t)
	for _, to := range []string{"a", "other"} {
		for _, c := range []struct {
			input    s3.CopyObjectInput
			metadata string
			tags     []string
		}{
			{s3.CopyObjectInput{StorageClass: "STANDARD"}, "old", []string{"k=old"}},
			{s3.CopyObjectInput{MetadataDirective: "REPLACE", Tagging: new("k=new")}, "new", []string{"k=old"}},
			{s3.CopyObjectInput{ChecksumAlgorithm: "SHA256"}, "old", []string{"k=old"}},
			{s3.CopyObjectInput{TaggingDirective: "REPLACE", Tagging: new("k=new")}, "old", []string{"k=new"}},
			{s3.CopyObjectInput{TaggingDirective: "REPLACE", Tagging: new("k=new"), ChecksumAlgorithm: "SHA256"}, "old", []string{"k=new"}},
			{s3.CopyObjectInput{TaggingDirective: "REPLACE", MetadataDirective: "REPLACE"}, "new", nil},
		} {
			must(b.PutObject(t.Context(), &s3.PutObjectInput{
				Bucket: b.name, Key: new("a"), Body: strings.NewReader("one"), Tagging: new("k=old"), Metadata: map[string]string{"m": "old"},
			}))(t)
			c.input.Bucket, c.input.Key, c.input.CopySource, c.input.Metadata = b.name, &to, new(*b.name+"/a"), map[string]string{"m": "new"}
			must(b.CopyObject(t.Context(), &c.input))(t)
			b.wantTags(to, c.tags...)
			equal(t, "the metadata", b.want(to, []byte("one")).Metadata["m"], c.metadata)
		}
	}
	// s3cmd sends back the headers that it has read.
	wantIn(t, b.sendByHand("PUT", "other", "", "X-Amz-Copy-Source: "+*b.name+"/a", "X-Amz-Tagging-Count: 1"), "200 OK")
	wantIn(t, b.sendByHand("POST", "other?uploads", "", `X-Amz-Expiration: rule-id=""`, "X-Amz-Tagging-Count: 1"), "200 OK")
}

func TestAnUploadHasTheTagsThatItWasBegunWith(t *testing.T) {
	b := newBucket(t)
	b.put("a", nil)
	b.tag("a", "k", "old")
	id := must(b.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("a"), Tagging: new("k=new")}))(t).UploadId
	part := b.part("a", id, 1, []byte("one"), "")
	b.wantTags("a", "k=old")
	must(b.CompleteMultipartUpload(t.Context(), b.completion("a", id, part)))(t)
	b.wantTags("a", "k=new")
}

func TestBadTagsChangeNothing(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("one"))
	key, value := strings.Repeat("ü", 128), strings.Repeat("語", 256)
	b.tag("a", key, value)
	for tags, code := range map[string]string{
		"a=1&a=2": "InvalidTag", "=b": "InvalidTag", "a&b&c&d&e&f&g&h&i&j&k": "InvalidTag", "a=%00": "InvalidTag", "a=%ff": "InvalidTag",
		url.QueryEscape(key) + "x": "InvalidTag", "a=x" + url.QueryEscape(value): "InvalidTag", "a=100%": "InvalidArgument",
	} {
		wantIn(t, b.sendByHand("PUT", "a", "two", "X-Amz-Tagging: "+tags), code)
	}
	const tag = "<Tag><Key>a</Key><Value>b</Value></Tag>"
	for body, code := range map[string]string{
		"": "MalformedXML", "<Tagging>" + tag + "</Tagging>": "MalformedXML", "<Tagging><TagSet>" + tag + tag + "</TagSet></Tagging>": "InvalidTag",
	} {
		wantIn(t, b.sendByHand("PUT", "a?tagging", body), code)
	}
	wantIn(t, b.sendByHand("PUT", "missing?tagging", "<Tagging><TagSet>"+tag+"</TagSet></Tagging>"), "NoSuchKey")
	b.wantTags("a", key+"="+value)
	b.want("a", []byte("one"))
}

func TestARepeatedRemovalOfTagsSparesLaterOnes(t *testing.T) {
	b := newBucket(t)
	b.put("a", nil)
	wantIn(t, b.sendByHand("DELETE", "a?tagging", "", "Amz-Sdk-Invocation-Id: one"), "204")
	b.tag("a", "k", "later")
	wantIn(t, b.sendByHand("DELETE", "a?tagging", "", "Amz-Sdk-Invocation-Id: one"), "204")
	b.wantTags("a", "k=later")
}

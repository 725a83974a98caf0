package s3

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestRenameSourceWithoutASlashIsAlwaysAKey(t *testing.T) {
	b := newBucket(t)
	nested := *b.name + "/a"
	b.put("a", []byte("top"))
	b.put(nested, []byte("nested"))
	input := &s3.RenameObjectInput{Bucket: b.name, Key: new("moved"), RenameSource: &nested, ClientToken: new("first")}
	for range 2 { // The retry finds only "a", and must leave it alone.
		must(b.RenameObject(t.Context(), input))(t)
		b.want("moved", []byte("nested"))
		b.want("a", []byte("top"))
	}

	input.ClientToken = new("second") // So must the same command, run again.
	b.refused("NoSuchKey")(b.RenameObject(t.Context(), input))
	b.want("moved", []byte("nested"))
	b.want("a", []byte("top"))

	input.RenameSource = new("/" + nested)
	must(b.RenameObject(t.Context(), input))(t)
	b.put(nested, []byte("newer"))
	must(b.RenameObject(t.Context(), input))(t)
	b.want("moved", []byte("top"))
	b.want(nested, []byte("newer"))
}

func TestABarePlusInASourceIsRefused(t *testing.T) {
	b := newBucket(t)
	b.put("a+b", []byte("plus"))
	b.put("a b", []byte("space"))
	b.refused("InvalidArgument")(b.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: b.name, Key: new("c"), CopySource: new(*b.name + "/a+b")}))
	b.refused("InvalidArgument")(b.RenameObject(t.Context(), &s3.RenameObjectInput{Bucket: b.name, Key: new("c"), RenameSource: new("a+b")}))
	must(b.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: b.name, Key: new("c"), CopySource: new(*b.name + "/a%2Bb")}))(t)
	b.want("c", []byte("plus"))
	must(b.RenameObject(t.Context(), &s3.RenameObjectInput{Bucket: b.name, Key: new("c"), RenameSource: new("a%20b")}))(t)
	b.want("c", []byte("space"))
}

func TestGettingAndPuttingALifecycleChangesNoRule(t *testing.T) {
	b := newBucket(t)
	const rules = `{"rules":[{"name":"hourly","prefix":"a/","ttl_seconds":3600,"ttl_anchor":"created"},` +
		`{"prefix":"b/","ttl_seconds":86400,"ttl_anchor":"created","cold_after_seconds":90,"abort_after_seconds":90000},` +
		`{"name":"named [ttl_seconds=5]","prefix":"c/","ttl_seconds":86400,"ttl_anchor":"modified"}]}` + "\n"
	admin, path := b.cluster.Admin(0), "/v1/buckets/"+*b.name
	admin.Do(t, "PUT", path, []byte(rules)).Want(t, http.StatusOK)
	got := must(b.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: b.name}))(t).Rules
	must(b.setRules(got...))(t)
	admin.Do(t, "GET", path, nil).WithoutUsage().WantBody(t, []byte(rules))

	// Days that were edited mean what they say, and change nothing else.
	got[0].Expiration.Days = new(int32(2))
	must(b.setRules(got...))(t)
	admin.Do(t, "GET", path, nil).WithoutUsage().WantBody(t, []byte(strings.Replace(rules, "3600", "172800", 1)))
}

func TestInvocationIDWithOtherHeadersIsRefused(t *testing.T) {
	b := newBucket(t).via(0, asOneCall)
	put := func(input s3.PutObjectInput) (*s3.PutObjectOutput, error) {
		input.Bucket, input.Key, input.Body = b.name, new("a"), strings.NewReader("one")
		return b.PutObject(t.Context(), &input)
	}
	must(put(s3.PutObjectInput{}))(t)
	for _, input := range []s3.PutObjectInput{
		{ContentType: new("text/plain")}, {Metadata: map[string]string{"a": "b"}}, {StorageClass: types.StorageClassStandardIa},
		{IfNoneMatch: new("*")}, {ChecksumAlgorithm: types.ChecksumAlgorithmSha256},
	} {
		b.refused("IdempotencyParameterMismatch")(put(input))
	}
	must(put(s3.PutObjectInput{}))(t)

	must(b.appendAt("log", 0, []byte("line")))(t)
	b.refused("IdempotencyParameterMismatch")(b.appendAt("log", 4, []byte("line")))
	must(b.appendAt("log", 0, []byte("line")))(t)

	begin := &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("parts")}
	must(b.CreateMultipartUpload(t.Context(), begin))(t)
	begin.ContentType = new("text/plain")
	b.refused("IdempotencyParameterMismatch")(b.CreateMultipartUpload(t.Context(), begin))
}

func TestAppendKeyLearnsNothingOfTheContent(t *testing.T) {
	b, secret := newBucket(t), []byte("1234")
	var key struct{ ID, Token, Secret string }
	b.cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "shipper", "right": "append"}`)).Want(t, http.StatusOK).Decode(t, &key)
	token := "Authorization: Bearer " + key.Token
	shipper := b.via(0, func(o *s3.Options) { o.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "") })

	for way, try := range map[string]func(header, tag string) string{
		"native": func(header, tag string) string {
			return fmt.Sprint(b.native("POST", "pin?append", []byte("x"), token, header+": "+tag).Status)
		},
		"batch": func(header, tag string) string {
			var answer struct {
				Results []struct{ Status json.Number }
			}
			b.cluster.Gateway(0).Do(t, "POST", "/v1/appends", fmt.Appendf(nil, "%s/pin 1\n%s: %s\n\nx", *b.name, header, tag), token).Decode(t, &answer)
			return answer.Results[0].Status.String()
		},
		"S3": func(header, tag string) string {
			// With a wrong offset nothing is appended, so only the error could tell.
			input := &s3.PutObjectInput{Bucket: b.name, Key: new("pin"), Body: bytes.NewReader([]byte("x")), WriteOffsetBytes: new(int64(99)), IfMatch: &tag}
			if header == "If-None-Match" {
				input.IfMatch, input.IfNoneMatch = nil, &tag
			}
			_, err := shipper.PutObject(t.Context(), input)
			return strings.Replace(codeOf(err), "AccessDenied", "403", 1)
		},
	} {
		for _, header := range []string{"If-Match", "If-None-Match"} {
			b.put("pin", secret)
			if wrong, right := try(header, md5Tag([]byte("0000"))), try(header, md5Tag(secret)); wrong != "403" || right != "403" {
				t.Errorf("%s, %s: a wrong guess got %s, and the right one %s", way, header, wrong, right)
			}
		}
	}

	// Not even an empty append is told the MD5. The ETag that it is told can be used.
	b.put("pin", secret)
	tag := b.native("POST", "pin?append", nil, token, "If-Match: *").Want(t, http.StatusOK).Header.Get("ETag")
	equal(t, "whether the answer has the MD5", tag == md5Tag(secret), false)
	b.native("POST", "pin?append", []byte("x"), token, "If-Match: "+tag).Want(t, http.StatusOK)
	b.native("POST", "pin?append", []byte("x"), token, "If-Match: "+tag).Want(t, http.StatusPreconditionFailed)
}

func TestHeadersOfANativeWriteComeBackThroughS3(t *testing.T) {
	b := newBucket(t)
	b.native("POST", "a?append", []byte("one"), "Content-Type: text/csv", "Cache-Control: no-store", "Content-Disposition: inline").Want(t, http.StatusOK)
	got := b.want("a", []byte("one"))
	equal(t, "the type", *got.ContentType, "text/csv")
	equal(t, "the other headers", *got.CacheControl+" "+*got.ContentDisposition, "no-store inline")

	must(b.PutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("a"), ContentType: new("image/png"), ContentEncoding: new("br")}))(t)
	header := b.native("HEAD", "a", nil).Header
	equal(t, "the native headers", header.Get("Content-Type")+" "+header.Get("Content-Encoding"), "image/png br")
}

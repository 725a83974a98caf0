package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

func TestAnErrorHasTheFieldsOfItsCode(t *testing.T) {
	b := newBucket(t)
	tag := *b.put("a", []byte("one")).ETag
	for _, c := range []struct{ method, target, headers, want string }{
		{"GET", "a", "Range: bytes=3-", "<RangeRequested>bytes=3-</RangeRequested><ActualObjectSize>3<"},
		{"GET", "a?partNumber=2", "", "<PartNumberRequested>2</PartNumberRequested><ActualPartCount>1<"},
		{"GET", "b", "", "<BucketName>" + *b.name + "</BucketName><Key>b</Key><Resource>/" + *b.name + "/b</Resource><RequestId>"},
		{"PUT", "b", "X-Amz-Copy-Source: default/missing", "<BucketName>default</BucketName><Key>missing<"},
		{"PUT", "b?renameObject", "X-Amz-Rename-Source: missing", "<Key>missing<"},
		{"GET", "a?uploadId=gone", "", "<UploadId>gone<"},
		{"GET", "a", `If-Match: "other"`, "<Condition>If-Match<"},
		{"PUT", "a", `If-Match: "other"|If-None-Match: "third"`, "<Condition>If-Match<"},
		{"PUT", "a", "If-Match: " + tag + "|If-None-Match: *", "<Condition>If-None-Match<"},
		{"PUT", "b", "X-Amz-Copy-Source: " + *b.name + "/a|X-Amz-Copy-Source-If-None-Match: " + tag, "<Condition>x-amz-copy-source-If-None-Match<"},
		{"GET", "?max-keys=1e3", "", "<ArgumentName>max-keys</ArgumentName><ArgumentValue>1e3<"},
		{"PUT", strings.Repeat("k", 1025), "", "<Size>1025</Size><MaxSizeAllowed>1024<"},
		{"PUT", "b", "X-Amz-Meta-A: " + strings.Repeat("v", 2048), "<Size>2049</Size><MaxSizeAllowed>2048<"},
		{"PUT", "b", "Content-Md5: AAAAAAAAAAAAAAAAAAAAAA==", "<CalculatedDigest>1B2M2Y8AsgTpgAmY7PhCfg==<"},
	} {
		wantIn(t, b.sendByHand(c.method, c.target, "", strings.FieldsFunc(c.headers, func(c rune) bool { return c == '|' })...), c.want)
	}
}

func TestARequestFromAnotherTimeIsToldTheGatewaysTime(t *testing.T) {
	b, then := newBucket(t), time.Now().Add(-time.Hour)
	r := must(http.NewRequest(http.MethodGet, b.url("a?X-Amz-Expires=60"), nil))(t)
	url, _, err := v4.NewSigner().PresignHTTP(t.Context(), b.keys(), r, "UNSIGNED-PAYLOAD", "s3", "any", then)
	wantIn(t, send(t, must(http.NewRequest(http.MethodGet, must(url, err)(t), nil))(t)), "Request has expired</Message><X-Amz-Expires>60<")
	must(0, v4.NewSigner().SignHTTP(t.Context(), b.keys(), r, "UNSIGNED-PAYLOAD", "s3", "any", then))(t)
	wantIn(t, send(t, r), "</ServerTime><MaxAllowedSkewMilliseconds>900000<")
}

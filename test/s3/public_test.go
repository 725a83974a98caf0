package s3

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/testcluster"
)

// stranger sends unsigned requests about a bucket to the second gateway's S3 port.
func (b bucket) stranger() testcluster.Endpoint {
	return testcluster.Endpoint{URL: "http://" + b.address(1) + "/" + *b.name}
}

func TestAnUnsignedRequestReadsPublicObjectsAndNothingElse(t *testing.T) {
	b := newBucket(t)
	b.put("open/a", []byte("one"))
	b.put("secret", []byte("two"))
	b.stranger().Do(t, "GET", "/open/a", nil).Want(t, 403)
	b.cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+*b.name, []byte(`{"public_prefixes": ["open/"]}`)).Want(t, 200)
	read := b.stranger().Do(t, "GET", "/open/a", nil).Want(t, 200).WantBody(t, []byte("one"))
	equal(t, "Cache-Control", read.Header.Get("Cache-Control"), "no-cache")
	for request, status := range map[string]int{
		"HEAD /open/a": 200, "GET /open/none": 404, "GET /open/../secret": 404, "GET /open/a?response-content-type=text/html": 400,
		"GET /secret": 403, "GET ": 403, "HEAD ": 403, "GET ?prefix=open/": 403, "GET ?cors": 403, "GET /open/a?acl": 403, "GET /open/a?uploadId=1": 403,
		"GET /open/a?tagging": 403, "GET /open/a?attributes": 403, "PUT /open/a": 403, "DELETE /open/a": 403, "POST /open/a?uploads": 403,
	} {
		method, target, _ := strings.Cut(request, " ")
		b.stranger().Do(t, method, target, nil).Want(t, status)
	}
	block := &types.PublicAccessBlockConfiguration{RestrictPublicBuckets: new(true)}
	b.refused("NotImplemented")(b.PutPublicAccessBlock(t.Context(), &s3.PutPublicAccessBlockInput{Bucket: b.name, PublicAccessBlockConfiguration: block}))
	b.want("open/a", []byte("one"))
}

func TestCORSRulesAreTheBucketsOrigins(t *testing.T) {
	b := newBucket(t)
	preflight := func() testcluster.Answer {
		return b.stranger().Do(t, "OPTIONS", "/a", nil, "Origin: https://b.example", "Access-Control-Request-Method: PUT")
	}
	preflight().Want(t, 403)
	rules := &types.CORSConfiguration{CORSRules: []types.CORSRule{
		{AllowedOrigins: []string{"https://a.example"}, AllowedMethods: []string{"GET"}, ID: new("one"), MaxAgeSeconds: new(int32(5))},
		{AllowedOrigins: []string{"https://b.example"}, AllowedMethods: []string{"GET", "PUT", "POST", "DELETE"}, AllowedHeaders: []string{"*"}, ExposeHeaders: []string{"ETag"}},
	}}
	b.refused("NoSuchBucket")(b.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: new("missing"), CORSConfiguration: rules}))
	for range 2 { // What is read can be put back.
		must(b.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: b.name, CORSConfiguration: rules}))(t)
		rules.CORSRules = must(b.GetBucketCors(t.Context(), &s3.GetBucketCorsInput{Bucket: b.name}))(t).CORSRules
		equal(t, "the origins", strings.Join(append(rules.CORSRules[0].AllowedOrigins, rules.CORSRules[1].AllowedOrigins...), " "), "https://a.example https://b.example")
	}
	b.cluster.Admin(0).Do(t, "GET", "/v1/buckets/"+*b.name, nil).WithoutUsage().WantBody(t, []byte(`{"rules":[],"cors_origins":["https://a.example","https://b.example"],`+
		`"cors_rules":[{"id":"one","origins":["https://a.example"],"methods":["GET"],"max_age_seconds":5},`+
		`{"origins":["https://b.example"],"methods":["GET","PUT","POST","DELETE"],"headers":["*"],"expose_headers":["ETag"]}]}`+"\n"))
	equal(t, "the allowed origin", preflight().Want(t, 200).Header.Get("Access-Control-Allow-Origin"), "https://b.example")
	for request, status := range map[string]int{"PUT ?lifecycle": 403, "GET ?lifecycle": 403, "DELETE ?cors": 403, "DELETE ": 403, "GET ?list-type=2": 200, "POST ?delete": 200} {
		method, query, _ := strings.Cut(request, " ")
		b.stranger().Do(t, "OPTIONS", query, nil, "Origin: https://b.example", "Access-Control-Request-Method: "+method).Want(t, status)
	}
	refusal := b.stranger().Do(t, "GET", "/a", nil, "Origin: https://a.example").Want(t, 403)
	equal(t, "the origin that may see a refusal", refusal.Header.Get("Access-Control-Allow-Origin"), "https://a.example")
	must(b.DeleteBucketCors(t.Context(), &s3.DeleteBucketCorsInput{Bucket: b.name}))(t)
	b.refused("NoSuchCORSConfiguration")(b.GetBucketCors(t.Context(), &s3.GetBucketCorsInput{Bucket: b.name}))
}

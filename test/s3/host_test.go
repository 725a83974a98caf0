package s3

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// at returns a client that reaches the gateway under any host name, as a wildcard in DNS would have it.
func (b bucket) at(host string, changes ...func(*s3.Options)) bucket {
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, b.address(0))
	}
	return b.via(0, append(changes, func(o *s3.Options) {
		o.BaseEndpoint, o.HTTPClient = new("http://"+host+":7401"), &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	})...)
}

func pathStyle(o *s3.Options) { o.UsePathStyle = true }

func TestBucketInTheHostName(t *testing.T) {
	logs := newBucket(t)
	web, key := newBucketIn(t, logs.cluster), *logs.name+"/x.log"
	logs.put("x.log", []byte("precious"))

	hosted := web.at("localhost")
	hosted.put(key, []byte("page"))
	logs.want("x.log", []byte("precious"))
	web.want(key, []byte("page"))
	hosted.want(key, []byte("page"))
	equal(t, "the listed key", *must(hosted.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: web.name}))(t).Contents[0].Key, key)
	must(hosted.ListBuckets(t.Context(), &s3.ListBucketsInput{}))(t)
	must(hosted.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: web.name, Key: &key}))(t)
	must(hosted.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: web.name}))(t)
	must(hosted.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: web.name}))(t)

	// Under any other name the gateway cannot tell a bucket from a part of its own name.
	for _, host := range []string{"unknown.example.com", "quarry", alias} {
		web.refused("InvalidURI")(web.at(host).PutObject(t.Context(), &s3.PutObjectInput{Bucket: web.name, Key: &key, Body: strings.NewReader("page")}))
	}
	for _, host := range []string{"localhost", "quarry", alias, strings.ToUpper(alias) + ".", "10.1.2.3", "[::1]"} {
		logs.at(host, pathStyle).want("x.log", []byte("precious"))
	}
}

// Package s3 tests the S3 door of running clusters, through real S3 clients.
package s3

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/minio/minio-go/v7"
	miniokeys "github.com/minio/minio-go/v7/pkg/credentials"

	"fernhill.example/quarry/test/testcluster"
)

// alias stands for the name of a load balancer.
const alias = "balancer.example.com"

var shared = &testcluster.Shared{Options: testcluster.Options{Gateways: 2, Shards: 8, Flags: []string{"--alias", alias}}}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

// bucket is a bucket of one test's own, and a client for it.
type bucket struct {
	*s3.Client
	t       *testing.T
	cluster *testcluster.Cluster
	name    *string
}

var buckets atomic.Int64

func newBucket(t *testing.T) bucket {
	t.Parallel()
	return newBucketIn(t, shared.Get(t))
}

func newBucketIn(t *testing.T, cluster *testcluster.Cluster) bucket {
	b := bucket{t: t, cluster: cluster, name: new(fmt.Sprint("bucket-", buckets.Add(1)))}.via(0)
	must(b.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: b.name}))(t)
	return b
}

// address returns a gateway's S3 port, which is the one above its own.
func (b bucket) address(gateway int) string {
	native := must(url.Parse(b.cluster.Gateways[gateway]))(b.t)
	return net.JoinHostPort(native.Hostname(), strconv.Itoa(must(strconv.Atoi(native.Port()))(b.t)+1))
}

func (b bucket) via(gateway int, changes ...func(*s3.Options)) bucket {
	b.Client = s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: new("http://" + b.address(gateway)),
		Credentials:                credentials.NewStaticCredentialsProvider(b.cluster.S3.AccessKey, b.cluster.S3.SecretKey, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
		DisableLogOutputChecksumValidationSkipped: true,
	}, changes...)
	return b
}

func (b bucket) minio() *minio.Client { return b.minioOver(nil) }

func (b bucket) minioOver(network http.RoundTripper) *minio.Client {
	keys := miniokeys.NewStaticV4(b.cluster.S3.AccessKey, b.cluster.S3.SecretKey, "")
	return must(minio.New(b.address(0), &minio.Options{Creds: keys, TrailingHeaders: true, Region: "any", Transport: network}))(b.t)
}

// native sends a request about a key through the other door.
func (b bucket) native(method, keyAndQuery string, body []byte, headers ...string) testcluster.Answer {
	b.t.Helper()
	return b.cluster.Gateway(0).Do(b.t, method, "/v1/files/"+*b.name+"/"+keyAndQuery, body, headers...)
}

func (b bucket) put(key string, content []byte) *s3.PutObjectOutput {
	return must(b.PutObject(b.t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: &key, Body: bytes.NewReader(content)}))(b.t)
}

func (b bucket) appendAt(key string, offset int, content []byte) (*s3.PutObjectOutput, error) {
	return b.PutObject(b.t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: &key, Body: bytes.NewReader(content), WriteOffsetBytes: new(int64(offset))})
}

func (b bucket) head(key string) (*s3.HeadObjectOutput, error) {
	return b.HeadObject(b.t.Context(), &s3.HeadObjectInput{Bucket: b.name, Key: &key})
}

// want reads an object. The SDK checks its checksum, if it has one.
func (b bucket) want(key string, content []byte) *s3.GetObjectOutput {
	b.t.Helper()
	return b.wantRead(&s3.GetObjectInput{Key: &key}, content)
}

func (b bucket) wantRead(input *s3.GetObjectInput, content []byte) *s3.GetObjectOutput {
	b.t.Helper()
	input.Bucket = b.name
	object := must(b.GetObject(b.t.Context(), input))(b.t)
	defer object.Body.Close()
	if got := must(io.ReadAll(object.Body))(b.t); !bytes.Equal(got, content) {
		b.t.Fatalf("%s: got %d bytes %.40q, want %d bytes %.40q", *input.Key, len(got), got, len(content), content)
	}
	return object
}

// refused returns a check that a call failed with an S3 code.
func (b bucket) refused(code string) func(any, error) {
	return func(_ any, err error) {
		b.t.Helper()
		if codeOf(err) != code {
			b.t.Fatalf("got %v, want %s", err, code)
		}
	}
}

func codeOf(err error) string {
	if problem, ok := errors.AsType[smithy.APIError](err); ok {
		return problem.ErrorCode()
	}
	return ""
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s is %v, want %v", what, got, want)
	}
}

func random(length int) []byte {
	content := make([]byte, length)
	for i := range content {
		content[i] = byte(rand.Uint32())
	}
	return content
}

// must returns a call's value to the test that asks for it, or fails that test.
func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

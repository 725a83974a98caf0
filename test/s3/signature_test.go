package s3

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7"
)

// send returns the status and the body of the answer to a bare request.
func send(t *testing.T, r *http.Request) string {
	t.Helper()
	response := must(http.DefaultClient.Do(r))(t)
	defer response.Body.Close()
	return response.Status + string(must(io.ReadAll(response.Body))(t))
}

func wantIn(t *testing.T, answer, part string) {
	t.Helper()
	if !strings.Contains(answer, part) {
		t.Fatalf("got %s, want %s", answer, part)
	}
}

func TestPresignedURLAllowsJustWhatWasSigned(t *testing.T) {
	b := newBucket(t)
	b.put("secret", []byte("hidden"))
	request := func(method, url string) *http.Request {
		return must(http.NewRequest(method, url, strings.NewReader("one")))(t)
	}
	put := must(s3.NewPresignClient(b.Client).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("a b")}))(t).URL
	wantIn(t, send(t, request("PUT", put)), "200 OK")
	get := must(b.minio().PresignedGetObject(t.Context(), *b.name, "a b", time.Hour, nil))(t).String()
	wantIn(t, send(t, request("GET", get)), "200 OKone")

	copying := request("PUT", put)
	copying.Header.Set("X-Amz-Copy-Source", *b.name+"/secret")
	wantIn(t, send(t, copying), "AccessDenied")
	for _, changed := range []*http.Request{
		request("DELETE", put), request("PUT", put+"&x-amz-copy-source="+*b.name+"/secret"), request("GET", strings.Replace(get, "a%20b", "secret", 1)),
	} {
		wantIn(t, send(t, changed), "SignatureDoesNotMatch")
	}
	stale, _, err := v4.NewSigner().PresignHTTP(t.Context(), b.keys(), request("GET", b.url("secret?X-Amz-Expires=60")), "UNSIGNED-PAYLOAD", "s3", "any", time.Now().Add(-2*time.Minute))
	wantIn(t, send(t, request("GET", must(stale, err)(t))), "has expired")
	b.want("a b", []byte("one"))
}

func (b bucket) keys() aws.Credentials {
	return aws.Credentials{AccessKeyID: b.cluster.S3.AccessKey, SecretAccessKey: b.cluster.S3.SecretKey}
}

func (b bucket) url(key string) string { return "http://" + b.address(0) + "/" + *b.name + "/" + key }

func TestBodyThatIsNotWhatItClaimsIsNotStored(t *testing.T) {
	const chunked = "X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER|X-Amz-Trailer: x-amz-checksum-crc32|X-Amz-Decoded-Content-Length: "
	const sum = "x-amz-checksum-crc32:emyG8Q==\r\n\r\n"
	b := newBucket(t)
	for _, c := range []struct{ headers, body, want string }{
		{"X-Amz-Content-Sha256: " + strings.Repeat("0", 64), "one", "XAmzContentSHA256Mismatch"},
		{"Content-Md5: AAAAAAAAAAAAAAAAAAAAAA==", "one", "BadDigest"},
		{"X-Amz-Checksum-Crc32: AAAAAA==", "one", "BadDigest"},
		{"X-Amz-Checksum-Crc32: AAAAAA==", strings.Repeat("long", 1<<20), "BadDigest"},
		{"X-Amz-Checksum-Crc32: AAAAAA==|X-Amz-Write-Offset-Bytes: 0", "one", "BadDigest"},
		{chunked + "3", "3\r\ntwo\r\n0\r\n" + sum, "BadDigest"},
		{chunked + "3", "3\r\none\r\n0\r\n\r\n", "MalformedTrailerError"},
		{chunked + "3", "3\r\none\r\n", "IncompleteBody"},
		{chunked + "2", "3\r\none\r\n0\r\n" + sum, "IncompleteBody"},
		{chunked + "4", "3\r\none\r\n0\r\n" + sum, "IncompleteBody"},
		{"Content-Range: bytes 1-3/4", "one", "NotImplemented"},
		{"Quarry-Ttl: 10", "one", "NotImplemented"},
		{chunked + "3", "1\r\no\r\n2\r\nne\r\n0\r\n" + sum, "200 OK"},
	} {
		b.refused("NotFound")(b.head("a"))
		r := must(http.NewRequest(http.MethodPut, b.url("a"), strings.NewReader(c.body)))(t)
		for header := range strings.SplitSeq("X-Amz-Content-Sha256: UNSIGNED-PAYLOAD|"+c.headers, "|") {
			name, value, _ := strings.Cut(header, ": ")
			r.Header.Set(name, value)
		}
		must(0, v4.NewSigner().SignHTTP(t.Context(), b.keys(), r, r.Header.Get("X-Amz-Content-Sha256"), "s3", "any", time.Now()))(t)
		wantIn(t, send(t, r), c.want)
	}
	b.want("a", []byte("one"))
}

// tampering is a network that rewrites bodies.
type tampering struct{ old, new string }

func (n tampering) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	r.Body = io.NopCloser(bytes.NewReader(bytes.Replace(body, []byte(n.old), []byte(n.new), 1)))
	return http.DefaultTransport.RoundTrip(r)
}

func TestEachSignedChunkIsChecked(t *testing.T) {
	b, content := newBucket(t), "first"+strings.Repeat("-", 200<<10)+"last"
	put := func(network tampering) error {
		_, err := b.minioOver(network).PutObject(t.Context(), *b.name, "a", strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{Checksum: minio.ChecksumCRC32C})
		return err
	}
	for _, network := range []tampering{{"first", "FIRST"}, {"last", "LAST"}, {"checksum-crc32c", "checksum-sha256"}} {
		equal(t, "the answer to "+network.new, minio.ToErrorResponse(put(network)).Code, "SignatureDoesNotMatch")
	}
	b.refused("NotFound")(b.head("a"))
	must(0, put(tampering{}))(t)
	b.want("a", []byte(content))
}

// Without it, botocore hangs on the next request of the connection.
func TestEmptyBodyGetsItsContinue(t *testing.T) {
	b, continued := newBucket(t), false
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		continued = status == http.StatusContinue
		return nil
	}})
	r := must(http.NewRequestWithContext(ctx, http.MethodPut, b.url("a"), nil))(t)
	r.Header.Set("Expect", "100-continue")
	send(t, r)
	equal(t, "whether it came", continued, true)
}

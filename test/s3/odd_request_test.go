package s3

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestAStoredPageCannotRunScript(t *testing.T) {
	b := newBucket(t)
	b.native("PUT", "page", []byte("<script></script>"), "Content-Type: text/html").Want(t, 200)
	answer := must(http.Get(must(b.minio().PresignedGetObject(t.Context(), *b.name, "page", time.Hour, nil))(t).String()))(t)
	defer answer.Body.Close()
	equal(t, "the policy", answer.Header.Get("Content-Security-Policy"), "sandbox")
	equal(t, "the options", answer.Header.Get("X-Content-Type-Options"), "nosniff")
}

func TestAPresignedPutIsHeldToAnUnsignedSHA256(t *testing.T) {
	b := newBucket(t)
	url := must(s3.NewPresignClient(b.Client).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("a")}))(t).URL
	put := func(body, declared string) string {
		r := must(http.NewRequest(http.MethodPut, url, strings.NewReader(body)))(t)
		r.Header.Set("X-Amz-Content-Sha256", declared)
		return send(t, r)
	}
	sum := fmt.Sprintf("%x", sha256.Sum256([]byte("one")))
	wantIn(t, put("one", "UNSIGNED-PAYLOAD"), "200 OK")
	wantIn(t, put("one", sum), "200 OK")
	wantIn(t, put("two", sum), "XAmzContentSHA256Mismatch")
	wantIn(t, put("3\r\ntwo\r\n0\r\n\r\n", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"), "MissingContentLength")
	b.want("a", []byte("one"))
}

func TestAPresignedPutIsRefusedMetadataThatNoHeaderCanCarry(t *testing.T) {
	b := newBucket(t)
	for _, c := range [][3]string{{"caption", "one\ntwo", "InvalidArgument"}, {"a b", "c", "InvalidArgument"}, {"größe", "5", "InvalidArgument"}, {"caption", "one, two", "200 OK"}} {
		url := must(b.minio().Presign(t.Context(), http.MethodPut, *b.name, "a", time.Hour, map[string][]string{"x-amz-meta-" + c[0]: {c[1]}}))(t)
		wantIn(t, send(t, must(http.NewRequest(http.MethodPut, url.String(), strings.NewReader("x")))(t)), c[2])
	}
}

func TestPiecesOfTwoVersionsAreNotJoined(t *testing.T) {
	content := random(leastPart + 10)
	for name, c := range map[string]struct {
		change        func(b bucket)
		named, joined bool
	}{
		"a put":            {change: func(b bucket) { b.put("source", random(len(content))) }},
		"an overwrite":     {change: func(b bucket) { b.native("PATCH", "source?offset=0", []byte("x")).Want(b.t, 200) }},
		"a new file":       {change: func(b bucket) { b.native("DELETE", "source", nil).Want(b.t, 204); b.put("source", content) }},
		"an append":        {change: func(b bucket) { b.native("POST", "source?append", []byte("x")).Want(b.t, 200) }, joined: true},
		"a put, by design": {change: func(b bucket) { b.put("source", content) }, named: true, joined: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBucket(t)
			var tag *string
			if put := b.put("source", content); c.named {
				tag = put.ETag
			}
			upload := b.beginPartialCopy("copy")
			upload.add("source", fmt.Sprint("bytes=0-", leastPart-1), tag)
			c.change(b)
			upload.add("source", fmt.Sprint("bytes=", leastPart, "-", len(content)-1), tag)
			if c.joined {
				must(upload.complete())(t)
				b.want("copy", content)
			} else {
				b.refused("ConditionalRequestConflict")(upload.complete())
			}
		})
	}
}

func TestAPieceThatNamesNoVersionIsComparedWithAllOthers(t *testing.T) {
	for _, second := range []string{"is not named", "alone is named", "comes through a link"} {
		t.Run(second, func(t *testing.T) {
			b := newBucket(t)
			tag, source := b.put("source", random(leastPart+10)).ETag, "source"
			if second != "is not named" {
				tag = nil
			}
			upload := b.beginPartialCopy("copy")
			upload.add(source, fmt.Sprint("bytes=0-", leastPart-1), tag)
			b.native("PATCH", "source?offset=0", []byte("changed")).Want(t, 200)
			switch tag = nil; second {
			case "alone is named":
				tag = must(b.head(source))(t).ETag
			case "comes through a link":
				source = "link"
				b.native("POST", "source?link="+*b.name+"/link", nil).Want(t, 200)
			}
			upload.add(source, fmt.Sprint("bytes=", leastPart, "-", leastPart+9), tag)
			b.refused("ConditionalRequestConflict")(upload.complete())
		})
	}
}

func TestNamedPiecesOfTwoVersionsAreJoined(t *testing.T) {
	b, first := newBucket(t), random(leastPart)
	upload := b.beginPartialCopy("copy")
	upload.add("source", fmt.Sprint("bytes=0-", leastPart-1), b.put("source", first).ETag)
	upload.add("source", "bytes=0-2", b.put("source", []byte("second")).ETag)
	must(upload.complete())(t)
	b.want("copy", append(first, "sec"...))
}

func TestAZeroByteDoesNotDisorderTheUploads(t *testing.T) {
	b := newBucket(t)
	b.refused("InvalidArgument")(b.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("a\x00x")}))
	b.begin("a", "", "")
	b.begin("b", "", "")
	for query, want := range map[string]int{"prefix=a%00": 0, "key-marker=a%00%21": 1} {
		answer := b.sendByHand("GET", "?uploads&encoding-type=url&"+query, "")
		wantIn(t, answer, "200 OK")
		equal(t, query, strings.Count(answer, "<Upload>"), want)
	}
}

// s3cmd modify sends back the headers that it was given.
func TestACopyMayRepeatItsSourcesExpiration(t *testing.T) {
	b := newBucket(t)
	expires := b.native("PUT", "a", []byte("one"), "Quarry-TTL: 3600").Header.Get("Quarry-Expires-At")
	expiration := "X-Amz-Expiration: " + *must(b.head("a"))(t).Expiration
	wantIn(t, b.sendByHand("PUT", "a", "", "X-Amz-Copy-Source: "+*b.name+"/a", "X-Amz-Metadata-Directive: REPLACE", expiration), "200 OK")
	equal(t, "the expiry", b.native("HEAD", "a", nil).Header.Get("Quarry-Expires-At"), expires)
	wantIn(t, b.sendByHand("PUT", "a", "two", expiration), "NotImplemented")
}

func TestACopyOrARenameIgnoresNoChecksumAndNoBody(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("one"))
	wantIn(t, b.sendByHand("PUT", "b", "", "X-Amz-Copy-Source: "+*b.name+"/a", "X-Amz-Checksum-Crc32: AAAAAA=="), "NotImplemented")
	wantIn(t, b.sendByHand("PUT", "b?renameObject", "two", "X-Amz-Rename-Source: a"), "InvalidRequest")
	b.refused("NotFound")(b.head("b"))
}

// The client closes only its own half, so that it sees the request end.
func TestTheChecksumOfAHugeObjectEndsWithItsClient(t *testing.T) {
	b := newBucket(t)
	b.put("sparse", nil)
	b.native("POST", fmt.Sprint("sparse?truncate=", 1<<50), nil).Want(t, 200)
	defer b.native("DELETE", "sparse", nil)
	r := must(http.NewRequest(http.MethodPut, b.url("sparse"), nil))(t)
	r.Header = http.Header{"X-Amz-Content-Sha256": {"UNSIGNED-PAYLOAD"}, "X-Amz-Copy-Source": {*b.name + "/sparse"}, "X-Amz-Checksum-Algorithm": {"SHA256"}}
	must(0, v4.NewSigner().SignHTTP(t.Context(), b.keys(), r, "UNSIGNED-PAYLOAD", "s3", "any", time.Now()))(t)
	conn := must(net.Dial("tcp", b.address(0)))(t)
	defer conn.Close()
	must(0, r.Write(conn))(t)
	_, _ = conn.(*net.TCPConn).CloseWrite(), conn.SetDeadline(time.Now().Add(time.Minute))
	wantIn(t, string(must(io.ReadAll(conn))(t)), "HTTP/1.1 5")
}

package api_test

import (
	"bytes"
	"compress/gzip"
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// digestsOf returns each way to declare a body.
func digestsOf(body []byte) []string {
	short, middle, long, encode := md5.Sum(body), sha256.Sum256(body), sha512.Sum512(body), base64.StdEncoding.EncodeToString
	return []string{
		"Content-Digest: sha-256=:" + encode(middle[:]) + ":", "Content-Digest: unknown=:AAAA:, sha-512=:" + encode(long[:]) + ":",
		"Repr-Digest: sha-256=:" + encode(middle[:]) + ":", "Digest: SHA-256=" + encode(middle[:]),
		"Content-MD5: " + encode(short[:]), fmt.Sprintf("Content-MD5: %x", short), fmt.Sprintf("X-Amz-Content-Sha256: %x", middle),
	}
}

func TestABodyIsHeldAgainstItsDigest(t *testing.T) {
	file, _ := begin(t)
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, _ = zipper.Write(tenBytes)
	_ = zipper.Close()
	for _, c := range []struct {
		method, target string
		body           []byte
		headers        []string
	}{
		{"PUT", file.Path(), nil, nil},
		{"PUT", file.Path(), testcluster.Content("long", 3*mib), nil},
		{"POST", file.Path() + "?append", tenBytes, nil},
		{"POST", file.Path() + "?append", zipped.Bytes(), []string{"Content-Encoding: gzip"}},
		{"PATCH", file.Path() + "?offset=1", tenBytes, nil},
		{"POST", "/v1/appends", []byte(file.Argument() + " 1\n\nx"), nil},
		{"PUT", "/v1/buckets/digested", []byte(`{"rules": []}`), nil},
	} {
		send := func(digest string) testcluster.Answer {
			return shared.Get(t).Admin(0).Do(t, c.method, c.target, c.body, append(c.headers, digest)...)
		}
		before := file.Put(tenBytes)
		for _, digest := range digestsOf([]byte("another body")) {
			send(digest).WantError(t, 400, "bad_digest")
		}
		for _, digest := range []string{"Content-MD5: ", "Content-MD5: AAAA", "Content-Digest: unknown=:AAAA:", "Content-Digest: sha-256"} {
			send(digest).WantError(t, 400, "bad_request")
		}
		wantUntouched(file, before)
		for _, digest := range digestsOf(c.body) {
			send(digest).Want(t, 200)
		}
	}
}

func TestADigestInATrailerIsNotIgnored(t *testing.T) {
	file, _ := begin(t)
	for _, c := range []struct {
		announcement, body string
		status             int
	}{{"Trailer: Content-Digest\r\n", "one", 200}, {"Trailer: Content-Digest\r\n", "two", 400}, {"", "two", 400}} {
		wire := fmt.Appendf(nil, "PUT %s HTTP/1.1\r\nHost: quarry\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n%s\r\n3\r\n%s\r\n0\r\n%s\r\n\r\n",
			file.Path(), file.Gateway.Token, c.announcement, c.body, digestsOf([]byte("one"))[0])
		testcluster.SendAndHalfClose(t, addressOf(file), wire)[0].Want(t, c.status)
		file.WantContent([]byte("one"))
	}
}

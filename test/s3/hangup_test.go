package s3

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"fernhill.example/quarry/test/testcluster"
)

// signed returns a bare request whose signature covers its headers, but not its body.
func (b bucket) signed(method, url string, body []byte, headers ...string) *http.Request {
	r := must(http.NewRequest(method, url, bytes.NewReader(body)))(b.t)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
	}
	must(0, v4.NewSigner().SignHTTP(b.t.Context(), b.keys(), r, "UNSIGNED-PAYLOAD", "s3", "any", time.Now()))(b.t)
	return r
}

func TestWholeBodyIsStoredAlthoughItsSenderHasLeft(t *testing.T) {
	b := newBucket(t)
	for _, size := range []int{5, 2 << 20, 20 << 20} {
		content, key := random(size), fmt.Sprint(size)
		put := func(key string) []byte { return testcluster.Wire(t, b.signed("PUT", b.url(key), content)) }
		copied := testcluster.Wire(t, b.signed("PUT", b.url(key+"-copy"), nil, "X-Amz-Copy-Source: "+*b.name+"/"+key))
		answers := testcluster.SendAndHalfClose(t, b.address(0), append(put(key), copied...))
		equal(t, "the number of answers", len(answers), 2)
		answers[0].Want(t, http.StatusOK)
		answers[1].Want(t, http.StatusOK)
		b.want(key+"-copy", content)

		testcluster.SendAndClose(t, b.address(0), put(key+"-closed"))
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			_, err := b.head(key + "-closed")
			return err
		})
		b.want(key+"-closed", content)

		broken := put(key + "-broken")
		testcluster.SendAndHalfClose(t, b.address(0), broken[:len(broken)-1])[0].Want(t, http.StatusBadRequest)
		b.refused("NotFound")(b.head(key + "-broken"))
	}
}

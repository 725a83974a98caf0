package s3api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
)

func TestABodyThatStallsAnywhereIsARequestTimeout(t *testing.T) {
	for payload, wire := range map[string]string{unsignedPayload: "one", "STREAMING-UNSIGNED-PAYLOAD-TRAILER": "3\r\none\r\n0\r\n\r\n"} {
		for sent := range len(wire) {
			for cause, want := range map[error]string{os.ErrDeadlineExceeded: "RequestTimeout", io.ErrUnexpectedEOF: "IncompleteBody"} {
				r := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/a/b", io.MultiReader(strings.NewReader(wire[:sent]), iotest.ErrReader(cause)))
				if r.ContentLength = int64(len(wire)); payload != unsignedPayload {
					r.Header.Set("X-Amz-Decoded-Content-Length", "3")
				}
				b, err := (&exchange{r: r, signature: &signature{payload: payload}}).openBody("")
				if err != nil {
					t.Fatal(err)
				}
				if got := problemOf(b.verify()).Code; got != want {
					t.Errorf("after %q and %v: got %s, want %s", wire[:sent], cause, got, want)
				}
			}
		}
	}
}

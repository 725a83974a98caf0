package api_test

import (
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// That is how nginx, as it comes, passes on a "curl -X POST".
func TestAPostInOldHTTPNeedsALengthOnlyForABody(t *testing.T) {
	file, _ := begin(t)
	post := func(target, headers, body string) testcluster.Answer {
		wire := fmt.Sprintf("POST %s HTTP/1.0\r\nAuthorization: Bearer %s\r\n%s\r\n%s", target, file.Gateway.Token, headers, body)
		answers := testcluster.SendAndHalfClose(t, strings.TrimPrefix(file.Gateway.URL, "http://"), []byte(wire))
		if len(answers) != 1 {
			t.Fatalf("%s got %d answers", target, len(answers))
		}
		return answers[0]
	}
	before := file.Put(tenBytes)
	for _, target := range []string{file.Path() + "?append", "/v1/appends"} {
		for _, headers := range []string{"", "Connection: keep-alive\r\n", "Content-Encoding: gzip\r\n", "Content-Encoding: zstd\r\n"} {
			post(target, headers, "GET / HTTP/1.0\r\n\r\n").Want(t, 411)
		}
	}
	wantUntouched(file, before)

	moved := file.Beside("-moved")
	for _, query := range []string{"?truncate=3", "?tier=cold", "?rename=" + moved.Argument()} {
		post(file.Path()+query, "Connection: close\r\n", "").Want(t, 200)
	}
	moved.WantContent(tenBytes[:3])
}

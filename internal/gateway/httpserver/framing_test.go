package httpserver

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

func TestABodyWhoseEndIsInDoubtIsRefused(t *testing.T) {
	l, err := NewAdmission(task.System(), 256).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	h := &witness{}
	serve(t, l, h)
	const (
		chunks = "Transfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\n\r\n"
		next   = "GET /next HTTP/1.1\r\nHost: h\r\n\r\n"
	)
	for sent, status := range map[string]string{
		"PUT / HTTP/1.0\r\n" + chunks:                           "411",
		"PUT / HTTP/1.0\r\n\r\nhello":                           "411",
		"POST / HTTP/1.0\r\n" + chunks:                          "411",
		"PATCH / HTTP/1.0\r\n\r\nhello":                         "411",
		"GET / HTTP/1.0\r\nConnection: keep-alive\r\n" + chunks: "411",
		"PUT / HTTP/1.0\r\ncontent-length: 5\r\n" + chunks:      "400",
		"POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n": "400",
	} {
		if got := h.converse(t, l.Addr().String(), 0, sent+next); got != "\n"+status+"\nthen whole: true" {
			t.Errorf("for %q got %s", sent, got)
		}
	}

	// A POST may need no body. But nobody can read one, and nothing after it is served.
	for path, broken := range map[string]string{"/": "broken=true", "/ignore": "broken=false"} {
		got := h.converse(t, l.Addr().String(), 0, "POST "+path+" HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"+next)
		if !strings.Contains(got, `"" `+broken+"\nHTTP/1.0 200 OK") || strings.Count(got, "200 OK") != 1 {
			t.Errorf("a POST to %s without a length got %s", path, got)
		}
	}

	// Neither a body nor an earlier request counts as a part of the head.
	sound := "PUT / HTTP/1.1\r\nHost: h\r\n" + chunks + "PUT / HTTP/1.0\r\nContent-Length: 30\r\n\r\nTransfer-Encoding: chunked\r\n\r\n"
	if got := h.converse(t, l.Addr().String(), 0, sound); strings.Count(got, "200 OK") != 2 {
		t.Errorf("sound requests got %s", got)
	}
}

// Only a header's own name says where a body ends: not a value, and not the body.
func TestFramingIsSeenHoweverAHeadIsCut(t *testing.T) {
	l, _ := listen(t)
	serve(t, l, &witness{})
	for sent, want := range map[string]int{
		"PUT / HTTP/1.1\r\nHost: h\r\nX: content-length: 1\r\nTRANSFER-ENCODING: chunked\r\n\r\n13\r\nContent-Length: 1\r\n\r\n0\r\n\r\n": http.StatusOK,
		"PUT / HTTP/1.1\r\nHost: h\r\ncontent-LENGTH: 5\r\nTRANSFER-ENCODING: chunked\r\n\r\n0\r\n\r\n":                                   http.StatusBadRequest,
	} {
		for cut := range strings.Index(sent, "\r\n\r\n") + len("\r\n\r\n") {
			v := (&site{t: t, address: l.Addr().String()}).dial()
			_, _ = io.WriteString(v, sent[:cut])
			time.Sleep(time.Millisecond) // As a rule the server reads the two parts apart.
			_, _ = io.WriteString(v, sent[cut:])
			if answer, err := http.ReadResponse(v.answers, nil); err != nil || answer.StatusCode != want {
				t.Errorf("%q, cut at %d, got %v, %v", sent, cut, answer, err)
			}
			_ = v.Close()
		}
	}
}

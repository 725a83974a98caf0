package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

const plainAppend = "POST /v1/files/b/k%20?append HTTP/1.1\r\nHost: h:1\r\nauthorization: \tBearer x \r\nContent-Length: 4\r\n\r\nbody"

func buffered(sent string) *bufio.Reader {
	in := bufio.NewReaderSize(strings.NewReader(sent), longHeadBytes)
	_, _ = in.Peek(1)
	return in
}

// meaning describes a request, and what follows it.
func meaning(r *http.Request, in io.Reader) string {
	body, err := io.ReadAll(r.Body)
	rest, _ := io.ReadAll(in)
	return fmt.Sprintf("%q %q %#v %q %d.%d %q %q %d close=%t %q %q none=%t %q %v %q", r.Method, r.RequestURI, *r.URL, r.Proto, r.ProtoMajor, r.ProtoMinor,
		r.Host, r.Header, r.ContentLength, r.Close, r.TransferEncoding, r.Trailer, r.Body == http.NoBody, body, err, rest)
}

func TestAnAppendIsPlain(t *testing.T) {
	if readPlain(buffered(plainAppend), nil) == nil {
		t.Fatal("it was left to net/http")
	}
}

func FuzzAPlainHeadMeansWhatItDoesToNetHTTP(f *testing.F) {
	for _, sent := range conversations() {
		f.Add(sent[:min(len(sent), longHeadBytes)])
	}
	for _, field := range []string{"A: b", "A:", "Connection: a, Close", "Pragma: no-cache", "Trailer: A", "content-length: 4", "Host:", " folded", "A: b\nB: c", "A: \xff"} {
		f.Add(strings.Replace(plainAppend, "\r\n\r\n", "\r\n"+field+"\r\n\r\n", 1))
	}
	for c := range 256 {
		for _, target := range []string{"/X", "/a/../Xb", "/a?X"} {
			f.Add("GET " + strings.Replace(target, "X", string([]byte{byte(c)}), 1) + " HTTP/1.1\r\nHost: h\r\n\r\n")
		}
	}
	f.Fuzz(func(t *testing.T, sent string) {
		in := buffered(sent)
		plain := readPlain(in, nil)
		if plain == nil {
			if rest, _ := io.ReadAll(in); string(rest) != sent {
				t.Fatalf("of %q, only %q was left to net/http", sent, rest)
			}
			return
		}
		defer plain.recycle()
		s := &session{conn: &conn{socket: &holdingSocket{}}, in: buffered(sent)}
		standard, err := s.parseHead()
		if err != nil {
			t.Fatalf("%q was taken for plain, but: %v", sent, err)
		}
		if got, want := meaning(&plain.request, in), meaning(standard, s.in); got != want {
			t.Errorf("for %q\ngot  %s\nwant %s", sent, got, want)
		}
	})
}

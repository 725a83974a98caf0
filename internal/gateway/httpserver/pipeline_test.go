package httpserver

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// withPipeline serves a handler behind a valid key, with TLS and without, and hands a test one connection to it.
func withPipeline(t *testing.T, handle http.HandlerFunc, test func(t *testing.T, client visitor, stop func())) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			admission := NewAdmission(task.System(), testConnections)
			admission.Scratch = t.TempDir()
			public, err := admission.Listen("127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			s := &site{t: t, address: public.Addr().String()}
			if scheme == "https" {
				public = tls.NewListener(public, certified.TLS)
				s.secure = trusting(certified)
			}
			stop := serve(t, public, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if KeepPipeline(r); Admit(r, "key", s) == nil {
					handle(w, r)
				}
			}))
			test(t, s.dial(), stop)
		})
	}
}

func trusting(certified *httptest.Server) *tls.Config {
	return &tls.Config{RootCAs: certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"}
}

func chunkedPut(path any, headers string) string {
	return fmt.Sprint("PUT /", path, " HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n", headers, "\r\n1\r\nx\r\n0\r\n\r\n")
}

func (v visitor) wantAnswer(t *testing.T, status int) string {
	t.Helper()
	answer, err := http.ReadResponse(v.answers, nil)
	if err != nil || answer.StatusCode != status {
		t.Fatalf("got %+v, %v, want %d", answer, err, status)
	}
	text, err := io.ReadAll(answer.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestHeldAnswersThatOutgrowMemoryComeWholeAndInOrder(t *testing.T) {
	const uploads = 3 * maxHeldBytes / 1000
	withPipeline(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprintf(w, "%1000s", r.URL.Path)
	}, func(t *testing.T, client visitor, _ func()) {
		for range 2 { // The second time there is a new file.
			var wire strings.Builder
			for i := range uploads {
				wire.WriteString(chunkedPut(i, ""))
			}
			_, _ = io.WriteString(client, wire.String())
			for i := range uploads {
				if got := strings.TrimSpace(client.wantAnswer(t, http.StatusOK)); got != fmt.Sprint("/", i) {
					t.Fatalf("answer %d is %q", i, got)
				}
			}
		}
	})
}

func TestADamagedOverflowGivesNoBytes(t *testing.T) {
	space := NewAdmission(task.System(), 1<<20).requests.Claim("key")
	o := overflow{dir: t.TempDir(), space: space}
	defer o.clear()
	if !o.add([]byte("HTTP/1.1 400")) {
		t.Fatal("there was no room")
	}
	if _, err := o.file.WriteAt([]byte("2"), 9); err != nil {
		t.Fatal(err)
	}
	if block, err := o.take(); err == nil {
		t.Errorf("got %q", block)
	}
}

func TestFFmpegGetsNoAnswerOnceItHasNotWaitedForOne(t *testing.T) {
	served := make(chan struct{}, 3)
	for _, header := range []string{"User-Agent: Lavf/59.27.100\r\n", "Icy-MetaData: 1\r\n"} {
		withPipeline(t, func(http.ResponseWriter, *http.Request) { served <- struct{}{} }, func(t *testing.T, client visitor, _ func()) {
			for range trialUploads + 1 { // One that waits is answered.
				_, _ = io.WriteString(client, chunkedPut("waits", header))
				client.wantAnswer(t, http.StatusOK)
				<-served
			}
			_, _ = io.WriteString(client, strings.Repeat(chunkedPut("queued", header), 2))
			_, _ = <-served, <-served
			_, _ = io.WriteString(client, chunkedPut("alone", header))
			<-served
			_ = client.SetDeadline(time.Now().Add(3 * pause))
			if got, _ := io.ReadAll(client.answers); strings.Count(string(got), "HTTP/1.1 ") > 0 {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestARefusalReachesAClientThatNeverStopsSending(t *testing.T) {
	withPipeline(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }, func(t *testing.T, client visitor, _ func()) {
		_, _ = io.WriteString(client, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 1000000000000\r\n\r\n")
		go func() {
			for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
				_, err = client.Write(make([]byte, 1000))
			}
		}()
		client.wantAnswer(t, http.StatusForbidden)
		_ = client.Close()
	})
}

func TestAServerThatStopsGoesOnWithAPipeline(t *testing.T) {
	untilInTime(t, "the server's stop took half its grace", func() bool { return checkStopInAPipeline(t) })
}

// untilInTime repeats a check whose story a slow machine can spoil. It fails if that happens each time.
func untilInTime(t *testing.T, spoiled string, check func() (inTime bool)) {
	const tries = 10
	for range tries {
		if check() {
			return
		}
	}
	t.Fatalf("in all %d tries, %s", tries, spoiled)
}

func checkStopInAPipeline(t *testing.T) (inTime bool) {
	const uploads = 3
	begun, inTime := make(chan struct{}), true
	withPipeline(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/0" {
			for begun <- struct{}{}; !sessionOf(r).server.stopping.Load(); {
				time.Sleep(time.Millisecond)
			}
		}
	}, func(t *testing.T, client visitor, stop func()) {
		_, _ = io.WriteString(client, chunkedPut(0, "")+chunkedPut(1, "")+chunkedPut(2, ""))
		<-begun
		began := time.Now()
		if stop(); time.Since(began) >= stopGrace/2 {
			inTime = false
			return
		}
		for range uploads {
			client.wantAnswer(t, http.StatusOK)
		}
	})
	return inTime
}

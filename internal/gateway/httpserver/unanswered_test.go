package httpserver

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

func wantServed(t *testing.T, served <-chan string, paths ...string) {
	t.Helper()
	for _, want := range paths {
		select {
		case got := <-served:
			if got != want {
				t.Fatalf("%s was served, want %s", got, want)
			}
		case <-time.After(20 * time.Second):
			t.Fatalf("%s was dropped", want)
		}
	}
}

func TestAConnectionWithoutAnswersSaysSoAndCarriesOutItsWrites(t *testing.T) {
	const ffmpeg = "User-Agent: Lavf/59.27.100\r\n"
	served := make(chan string, 8)
	withPipeline(t, func(_ http.ResponseWriter, r *http.Request) { served <- r.URL.Path }, func(t *testing.T, client visitor, _ func()) {
		_, _ = io.WriteString(client, chunkedPut(0, ffmpeg)+chunkedPut(1, ffmpeg)+
			"DELETE /2 HTTP/1.1\r\nHost: h\r\n\r\nGET /unheard HTTP/1.1\r\nHost: h\r\n\r\n"+chunkedPut(3, ffmpeg))
		if got, err := io.ReadAll(client.answers); len(got) > 0 || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
		wantServed(t, served, "/0", "/1", "/2", "/3")
	})
}

func TestWritesBehindAReadOutliveTheirClient(t *testing.T) {
	for _, read := range []string{"/short", "/endless", "/follow"} {
		t.Run(read[1:], func(t *testing.T) {
			served := make(chan string, 8)
			withPipeline(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPut {
					served <- r.URL.Path
					return
				}
				for served <- "read"; !sessionOf(r).conn.age.Left(); {
					time.Sleep(time.Millisecond)
				}
				for err := error(nil); read == "/endless" && err == nil; {
					_, err = w.Write(make([]byte, 1<<20))
				}
				if read == "/follow" {
					<-Connection(r).Done()
				}
				if read != "/short" {
					panic(http.ErrAbortHandler)
				}
			}, func(t *testing.T, client visitor, _ func()) {
				_, _ = io.WriteString(client, "GET "+read+" HTTP/1.1\r\nHost: h\r\n\r\n"+chunkedPut(0, "")+chunkedPut(1, ""))
				wantServed(t, served, "read")
				bare := client.Conn
				if secured, ok := bare.(*tls.Conn); ok {
					bare = secured.NetConn()
				}
				_, _ = bare.(*net.TCPConn).SetLinger(0), bare.Close()
				wantServed(t, served, "/0", "/1")
			})
		})
	}
}

func TestABrokenAnswerDoesNotPassForWholeThoughItsConnectionGoesOn(t *testing.T) {
	served := make(chan string, 1)
	withPipeline(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			served <- r.URL.Path
			return
		}
		for _, _ = w.Write(make([]byte, 2*shortBodyBytes)); !sessionOf(r).conn.age.Left(); {
			time.Sleep(time.Millisecond)
		}
		panic(http.ErrAbortHandler)
	}, func(t *testing.T, client visitor, _ func()) {
		_, _ = io.WriteString(client, "GET / HTTP/1.1\r\nHost: h\r\n\r\n"+chunkedPut(0, ""))
		bare := client.Conn
		if secured, ok := bare.(*tls.Conn); ok {
			bare = secured.NetConn()
		}
		_ = bare.(*net.TCPConn).CloseWrite()
		answer, err := http.ReadResponse(client.answers, nil)
		if err == nil {
			_, err = io.ReadAll(answer.Body)
		}
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("the answer ended with %v", err)
		}
		wantServed(t, served, "/0")
	})
}

func TestARefusalEndsTheConnectionOnlyOfAClientThatWaitsForItsInvitation(t *testing.T) {
	withPipeline(t, func(w http.ResponseWriter, r *http.Request) {
		if expectsContinue(r) {
			w.WriteHeader(http.StatusForbidden)
		}
	}, func(t *testing.T, client visitor, _ func()) {
		const length = 2 * mostDiscardedBytes
		head := fmt.Sprint("PUT / HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: ", length, "\r\n\r\n")
		_, _ = io.WriteString(client, head+strings.Repeat("x", length)+chunkedPut(0, ""))
		client.wantAnswer(t, http.StatusForbidden)
		client.wantAnswer(t, http.StatusOK)
		_, _ = io.WriteString(client, head)
		if answer, err := http.ReadResponse(client.answers, nil); err != nil || !answer.Close {
			t.Errorf("one that waits got %+v, %v", answer, err)
		}
	})
}

// Whoever sends an endless body without a key has no safe place, and fills no disk with answers.
func TestAStrangersRefusedBodyAndAnswersTakeNoLastingRoom(t *testing.T) {
	l, stranger := listen(t)
	l.admission = NewAdmission(task.System(), testConnections)
	l.admission.Scratch = t.TempDir()
	overflowed := make(chan int64, 1)
	serve(t, l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if KeepPipeline(r); r.URL.Path == "/endless" {
			overflowed <- sessionOf(r).server.overflows.Usage().Held
		}
		w.WriteHeader(http.StatusUnauthorized)
		_, _ = w.Write(make([]byte, maxHeldBytes/2))
	}))
	_ = stranger.SetDeadline(time.Now().Add(20 * time.Second))
	_, _ = io.WriteString(stranger, strings.Repeat(chunkedPut(0, ""), 4)+"PUT /endless HTTP/1.1\r\nHost: h\r\nContent-Length: 1000000000000\r\n\r\n")
	closed := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, stranger)
		closed <- err
	}()
	if held := <-overflowed; held != 0 {
		t.Errorf("it was given %d bytes of disk", held)
	}
	others := &site{t: t, address: l.Addr().String()}
	for range 2 * testConnections {
		others.dial()
	}
	if err := <-closed; errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("it was not closed to make room")
	}
}

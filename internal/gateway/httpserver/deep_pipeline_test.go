package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// It sends faster than the writes are carried out. Had it not waited for its first answer, it would get none until it lets up.
func TestAClientThatFillsItsPipelineAfterAnAnswerIsAnswered(t *testing.T) {
	withPipeline(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		time.Sleep(time.Millisecond)
	}, func(t *testing.T, client visitor, _ func()) {
		_ = client.SetDeadline(time.Now().Add(10 * time.Second))
		_, _ = io.WriteString(client, writeWithLength("POST", "log", 100))
		client.wantAnswer(t, http.StatusOK)
		go func() {
			for err := error(nil); err == nil; {
				_, err = io.WriteString(client, strings.Repeat(writeWithLength("POST", "log", 100), 100))
			}
		}()
		client.wantAnswer(t, http.StatusOK)
	})
}

// Its answers are held for long, and outgrow both kernels' buffers. It reads none until all its writes are carried out.
func TestAClientThatReadsOnlyAtTheEndOfALongPipelineGetsAllItsAnswers(t *testing.T) {
	t.Parallel()
	const writes = 3 * 1024
	allSent, allServed := make(chan struct{}, 1), make(chan string, 1)
	withPipeline(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		switch r.URL.Path {
		case "/0":
			<-allSent // A busy machine could make the client pause, and a client that pauses is answered.
		case "/1124":
			time.Sleep(5*time.Second + 2*pause)
		case fmt.Sprint("/", writes-1):
			allServed <- "last"
		}
		_, _ = fmt.Fprintf(w, "%10000s", r.URL.Path)
	}, func(t *testing.T, client visitor, _ func()) {
		var wire strings.Builder
		for i := range writes {
			wire.WriteString(writeWithLength("POST", i, 1))
		}
		_ = client.SetDeadline(time.Now().Add(3 * time.Minute))
		_, _ = io.WriteString(client, wire.String())
		allSent <- struct{}{}
		select {
		case <-allServed:
		case <-time.After(2 * time.Minute):
			t.Fatal("the pipeline stands still")
		}
		for i := range writes {
			if got := strings.TrimSpace(client.wantAnswer(t, http.StatusOK)); got != fmt.Sprint("/", i) {
				t.Fatalf("answer %d is %q", i, got)
			}
		}
	})
}

// Its client has closed the socket while its kernel still has writes to send, and the pipeline takes seconds.
func TestALongSlowPipelineOfAClientThatNeverReadsKeepsItsTail(t *testing.T) {
	t.Parallel()
	const writes = 3000
	l, client := listen(t)
	l.check = check
	stored := make(chan string, writes)
	serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_ = Admit(r, "key", nil)
		time.Sleep(100 * time.Microsecond)
		if _, err := io.Copy(io.Discard, r.Body); err != nil {
			return
		}
		if r.URL.RawQuery == "1100" {
			time.Sleep(6 * time.Second)
		}
		stored <- r.URL.RawQuery
	}))
	var wire strings.Builder
	for i := range writes {
		wire.WriteString(writeWithLength("POST", fmt.Sprint("log?", i), 500))
	}
	_, _ = io.WriteString(client, wire.String())
	_ = client.Close()
	timeout := time.After(30 * time.Second)
	for i := range writes {
		select {
		case query := <-stored:
			if query != fmt.Sprint(i) {
				t.Fatalf("write %s is stored in the place of %d", query, i)
			}
		case <-timeout:
			t.Fatalf("%d of %d writes are stored", i, writes)
		}
	}
}

package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// It sends faster than the writes are carried out, and would read each answer at once.
func TestAClientThatKeepsItsPipelineFullIsAnswered(t *testing.T) {
	withPipeline(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		time.Sleep(time.Millisecond)
	}, func(t *testing.T, client visitor, _ func()) {
		_ = client.SetDeadline(time.Now().Add(10 * time.Second))
		go func() {
			for err := error(nil); err == nil; {
				_, err = io.WriteString(client, strings.Repeat(writeWithLength("POST", "log", 100), 100))
			}
		}()
		client.wantAnswer(t, http.StatusOK)
	})
}

// Its answers become overdue, and then outgrow both kernels' buffers. It reads none until all its writes are carried out.
func TestAClientThatReadsOnlyAtTheEndOfALongPipelineGetsAllItsAnswers(t *testing.T) {
	t.Parallel()
	const writes = 3 * manyHeld
	allServed := make(chan string, 1)
	withPipeline(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		switch r.URL.Path {
		case fmt.Sprint("/", manyHeld+100):
			time.Sleep(longHold + 2*pause)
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

package httpserver

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// It sends faster than the writes are carried out. Its first answer has shown that it reads.
func TestAClientThatKeepsItsPipelineFullIsAnswered(t *testing.T) {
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

package httpserver

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
)

// It sends faster than the writes are carried out, and would read each answer at once.
func TestAClientThatKeepsItsPipelineFullIsAnswered(t *testing.T) {
	knownbug.Open(t, "deep-pipeline-gets-no-answers")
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

//go:build tools

package proxies

import (
	"context"
	"errors"
	"net/http/httptrace"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
)

// A petabyte of zeros keeps a search silent for as long as it is left to run.
func TestASilentSearchIsNotCutOff(t *testing.T) {
	for proxy := range proxies {
		t.Run(proxy, func(t *testing.T) {
			t.Parallel()
			file := shared.Get(t).File(t, "searched-"+proxy)
			file.Append([]byte("one\n"))
			file.Post("?truncate=1000000000000000")
			var answers atomic.Int64
			ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
			defer cancel()
			ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { answers.Add(1) }})
			var found string
			var end error
			for line, err := range connectThrough(t, proxy, file.Gateway).Search(ctx, client.DefaultBucket, client.SearchQuery{Pattern: "one", Prefix: file.Key}) {
				found, end = found+line.Text, err
			}
			if found != "one" || !errors.Is(end, context.DeadlineExceeded) || answers.Load() != 1 {
				t.Fatalf("found %q in %d answers, and ended with %v", found, answers.Load(), end)
			}
		})
	}
}

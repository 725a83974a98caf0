//go:build tools

package proxies

import (
	"bytes"
	"context"
	"errors"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
)

// The pattern is so slow on the second file that the search stays silent for most of an hour.
func TestASilentSearchIsNotCutOff(t *testing.T) {
	for proxy := range proxies {
		t.Run(proxy, func(t *testing.T) {
			t.Parallel()
			const pattern = `one|(?:.?){1000}(?:.?){1000}[a-f].{30}[A-Z]`
			file := shared.Get(t).File(t, "searched-"+proxy)
			file.Append([]byte("one\n"))
			shared.Get(t).File(t, file.Key+"-slow").Put(bytes.Repeat([]byte(strings.Repeat("a", 4095)+"\n"), 8192))
			var answers atomic.Int64
			ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
			defer cancel()
			ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { answers.Add(1) }})
			var found string
			var end error
			for line, err := range connectThrough(t, proxy, file.Gateway).Search(ctx, client.DefaultBucket, client.SearchQuery{Pattern: pattern, Prefix: file.Key}) {
				found, end = found+line.Text, err
			}
			if found != "one" || !errors.Is(end, context.DeadlineExceeded) || answers.Load() != 1 {
				t.Fatalf("found %q in %d answers, and ended with %v", found, answers.Load(), end)
			}
		})
	}
}

package cli

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
)

func TestALineInDoubtIsNotReportedWithOneThatWasNeverSent(t *testing.T) {
	c, err := client.New(client.Cluster{Gateways: []string{"http://127.0.0.1:1"}}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	var messages strings.Builder
	s := &splitter{stream: &stream{}}
	s.client, s.losses = c, &lossReport{messages: &messages}
	s.report([]byte("new\tone\nknown\ttwo\n"), func(file client.File) client.Shipped {
		if strings.HasSuffix(file.String(), "known") {
			return failed(fmt.Errorf("%w (%w)", context.Canceled, client.ErrUnknownOutcome))
		}
		return failed(context.Canceled)
	})
	if got := messages.String(); !strings.Contains(got, "quarry: not stored: line 1 ") || !strings.Contains(got, "perhaps not stored: line 2 ") {
		t.Errorf("the report is %q", got)
	}
}

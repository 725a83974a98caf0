package cli

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
)

func TestALineInDoubtIsNotReportedWithOneThatWasNeverSent(t *testing.T) {
	var messages strings.Builder
	s := &splitter{stream: &stream{losses: &lossReport{messages: &messages}}}
	for _, cause := range []error{context.Canceled, fmt.Errorf("%w (%w)", context.Canceled, client.ErrUnknownOutcome)} {
		line := []byte("key\ttext\n")
		s.noteTrouble(queuedLine{at: s.losses.count(line), whole: line}, failed(cause))
	}
	s.report()
	if got := messages.String(); !strings.Contains(got, "quarry: not stored: line 1 ") || !strings.Contains(got, "perhaps not stored: line 2 ") {
		t.Errorf("the report is %q", got)
	}
}

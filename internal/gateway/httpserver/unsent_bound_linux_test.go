package httpserver

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

// This is the case that TestADeleteWaitsForItsPutInAnotherConnectionsPipeline excuses.
func TestNoDeletePassesAnUnsentPutOnAConnectionThatHasCarriedAnAnswer(t *testing.T) {
	knownbug.Open(t, "unawaited-order-has-bounds")
	const files = 60
	s := serveShard(t, turnWait, slowerAtFirst)
	puts := s.answeredConnection()
	for i := range files {
		_, _ = io.WriteString(puts, writeWithLength("PUT", fmt.Sprint(i, "?first"), 30_000))
		_ = s.send(strings.Replace(chunkedPut(fmt.Sprint(i, "?second"), ""), "PUT", "DELETE", 1)).Close()
	}
	for i := range files {
		s.wantWritten(fmt.Sprint("/", i), "first", "second")
	}
}

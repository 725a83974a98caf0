package api_test

import (
	"fmt"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// The rename and the long append must come just where they were sent.
func TestAPipelineOfAppendsWhoseClientHangsUpKeepsItsOrderAmongOtherWrites(t *testing.T) {
	const appends = 600
	file, _ := begin(t)
	var requests, rotated, want []byte
	for i := range appends {
		line := fmt.Appendln(nil, i)
		switch i {
		case appends / 3:
			requests = append(requests, wire(file, "POST", "?rename="+file.Beside(1).Argument(), nil, 0)...)
			rotated, want = want, nil
		case appends / 2:
			line = testcluster.Content("long", 2*mib)
		}
		requests = append(requests, wire(file, "POST", "?append", line, len(line))...)
		want = append(want, line...)
	}
	testcluster.SendAndClose(t, addressOf(file), requests)
	awaitContent(file, want)
	file.Beside(1).WantContent(rotated)
}

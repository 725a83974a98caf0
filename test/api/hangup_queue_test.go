package api_test

import (
	"fmt"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// The appends share their commits. The rename and the long append must still come just where they were sent.
func TestABurstOfAppendsWhoseClientHangsUpKeepsItsOrderAmongOtherWrites(t *testing.T) {
	const appends = 600
	file, _ := begin(t)
	var rotated, want []byte
	for i := range appends {
		line := fmt.Appendln(nil, i)
		switch i {
		case appends / 3:
			testcluster.SendAndClose(t, addressOf(file), wire(file, "POST", "?rename="+file.Beside(1).Argument(), nil, 0))
			rotated, want = want, nil
		case appends / 2:
			line = testcluster.Content("long", 2*mib)
		}
		testcluster.SendAndClose(t, addressOf(file), wire(file, "POST", "?append", line, len(line)))
		want = append(want, line...)
	}
	awaitContent(file, want)
	file.Beside(1).WantContent(rotated)
}

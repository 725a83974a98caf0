package inspect

import (
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/metadata/roster"
)

func TestTheColdStatusNamesTheCodeThatRepacksUse(t *testing.T) {
	for emptied, want := range []string{"4+2", "4+2", "4+2", "3 copies"} {
		nodes := &roster.Roster{}
		for i := range 6 {
			nodes.Nodes = append(nodes.Nodes, &roster.Node{Id: uint64(i + 1), Name: fmt.Sprint("store-", i+1), Role: "store", Emptied: i < emptied})
		}
		status := newColdStatus(nodes)
		if status.Redundancy != want || strings.Contains(status.Reason, "store-1, store-2, store-3") != (want != "4+2") {
			t.Errorf("%d emptied stores: %+v, want %s", emptied, status, want)
		}
	}
}

package catalog

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
)

func TestOnlyFilesFromBeforeTheMendingCountAsMended(t *testing.T) {
	for first, want := range map[uint32]bool{protocol.Trash: true, protocol.Safeguards: false} {
		h := newHarness(time.Minute)
		h.do(&Command_AdoptVersion{first})
		h.change(&Change{Target: &Target{Name: "b/old"}})
		h.do(&Command_AdoptVersion{protocol.CountedDoubts})
		h.now = h.now.Add(time.Second)
		h.change(&Change{Target: &Target{Name: "b/new"}})
		if counted := h.view().Ask(CensusQuery(0)).Counted; counted[0].MayBeMended != want || counted[1].MayBeMended {
			t.Errorf("after version %d the census has %v", first, counted)
		}
	}
}

package httpserver

import (
	"container/list"
	"testing"

	"fernhill.example/quarry/internal/base/flow"
)

func TestNoUploadWaitsForOneThatHasBeenOvertaken(t *testing.T) {
	all := &arrivals{byAddress: map[flow.Key]*list.List{}, written: map[target]uint64{}}
	address := flow.AddressKey("10.0.0.1:1")
	stalled, second, third := all.add(address), all.add(address), all.add(address)
	stalled.path, second.path, third.path = "/list", "/list", "/list"
	stalled.started, second.started = true, true // The second has waited for its minute.
	second.leave()
	if changed, _ := third.obstacle(); changed != nil {
		t.Error("the third upload waits for the stalled one")
	}
}

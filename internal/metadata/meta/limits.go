package meta

import (
	"runtime"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// The work and the answer of each query are bounded (catalog/lookup.go), so bounding how many
// are being answered bounds a node's memory too. Long queries get about half of the cores,
// and the rest stay free for lookups and commits. Each kind of work is a key of its limit, so
// that a flood of listings, say, holds up neither reads of long files nor reclamation.
const (
	// lookupSlots is far more than the cores, as a lookup may have to wait for the disk.
	lookupSlots                    = 128
	fewestLongSlots, mostLongSlots = 3, 16
	// A request that waits for a slot holds only a snapshot.
	waitingForSlot  = 4096
	longestSlotWait = 5 * time.Second
	maxWatches      = 64 << 10
)

// queryLimits count requests.
type queryLimits struct{ lookups, long, watches *flow.Limit }

func newQueryLimits(rt task.Runtime, memory budget.Memory) queryLimits {
	longSlots := int64(min(max(runtime.GOMAXPROCS(0)/2, fewestLongSlots), mostLongSlots))
	return queryLimits{
		lookups: flow.NewLimit(rt, flow.Config{Capacity: lookupSlots, Queue: maxWatches, Wait: longestSlotWait}),
		long:    flow.NewLimit(rt, flow.Config{Capacity: longSlots, Queue: waitingForSlot, Wait: longestSlotWait}),
		watches: flow.NewLimit(rt, flow.Config{Capacity: memory.Scale(budget.Watches, maxWatches)}),
	}
}

// queryClass says under which limit queries are answered, and how.
type queryClass struct {
	limit *flow.Limit
	key   flow.Key
	ask   func(*catalog.View, *catalog.Query) *catalog.Answer
}

func (l queryLimits) forLookups() queryClass {
	return queryClass{l.lookups, "lookups", (*catalog.View).Lookup}
}

// forWatches keeps the followers that one append wakes from crowding out other lookups.
func (l queryLimits) forWatches() queryClass {
	return queryClass{l.lookups, "watches", (*catalog.View).Lookup}
}

func (l queryLimits) forLong(query *catalog.Query) queryClass {
	key := flow.Key("maintenance")
	switch query.GetKind().(type) {
	case *catalog.Query_List, *catalog.Query_Parts, *catalog.Query_PrefixFeed:
		key = "listings"
	case *catalog.Query_FileQuery:
		key = "layouts"
	}
	return queryClass{l.long, key, (*catalog.View).Ask}
}

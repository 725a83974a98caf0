package raftgroup

import (
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/budget"
)

func TestManyGroupsShareTheLogThatAHostKeepsByTheirTraffic(t *testing.T) {
	const most = 8 << 20
	for story, c := range map[string]struct{ own, all, want int64 }{
		"one of three":        {100, 300, most},
		"one of 64":           {100, 6400, most / 4},
		"the busiest of many": {900, 6400, most},
		"an idle one":         {0, 6400, most / 8},
		"all are empty":       {0, 0, most / 8},
	} {
		if got := usualRetention(most, c.own, c.all); got != c.want {
			t.Errorf("%s keeps %d bytes, not %d", story, got, c.want)
		}
	}
}

// Whatever the followers lack, and however many groups want to keep it.
func TestTheLogThatAHostKeepsStaysWithinItsShares(t *testing.T) {
	data := make([]byte, 4<<20)
	rapid.Check(t, func(t *rapid.T) {
		memory := budget.Memory(rapid.Int64Range(1, 8).Draw(t, "GiB") << 30)
		h := &Host{config: Config{Memory: memory, RetainBytes: defaultRetainBytes, RetainForAbsent: 4, CatchUpBytes: memory.Of(budget.CatchUpLog)}}
		var all, kept int64
		for range rapid.SampledFrom([]int{1, 16, 256}).Draw(t, "groups") {
			g := &group{host: h, log: &replicaLog{}, sendingTo: map[uint64]bool{2: rapid.Bool().Draw(t, "sending")}}
			var want int64
			for _, length := range rapid.SliceOfN(rapid.IntRange(logBlockBytes, len(data)), 0, 100).Draw(t, "entries") {
				g.flushed, want = g.flushed+1, want+entryOverheadBytes+int64(length)
				g.log.add(&Record{FirstIndex: g.flushed, Entries: []*Entry{{Data: data[:length]}}})
			}
			if got := g.log.bytesBetween(0, g.flushed); got != want {
				t.Fatalf("a log of %d bytes counts as %d", want, got)
			}
			behind := &follower{catchUp: catchUp{snapshotIndex: rapid.Uint64Range(0, 1).Draw(t, "snapshot")}}
			g.lead, all, h.groups = &leadership{followers: map[uint64]*follower{2: behind}}, all+want, append(h.groups, g)
		}
		spare := h.spareLog()
		for _, g := range h.groups {
			g.log.compact(g.flushed, g.retainBytes(usualRetention(defaultRetainBytes, g.log.bytesBetween(0, g.flushed), all), spare))
			kept += g.log.bytesBetween(0, g.flushed)
		}
		if shares := memory.Of(budget.KeptLog) + memory.Of(budget.AbsentLog) + memory.Of(budget.CatchUpLog); kept > shares {
			t.Fatalf("it keeps %d bytes, and its shares are %d", kept, shares)
		}
	})
}

package catalog

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

func TestAPeriodHasTheBytesThatWereWrittenWhileTheTimeWasInDoubt(t *testing.T) {
	for seed := range uint64(20) {
		h, random := newHarness(time.Hour), rand.New(rand.NewPCG(seed, 0))
		h.do(&Command_AdoptVersion{protocol.DoubtedTimes})
		target, trueTime := &Target{Name: "b/f"}, h.now
		var seconds []int64 // The true one of each byte.
		for range 30 {
			if trueTime = trueTime.Add(time.Duration(random.IntN(5)) * time.Second); random.IntN(3) == 0 {
				h.now = trueTime
			}
			h.shard.SetStamp(Stamp{UnixNanos: h.now.UnixNano(), Doubt: trueTime.Sub(h.now) * time.Duration(1+random.IntN(2))})
			info := h.appendTo(target, 1).Info
			seconds = append(seconds, trueTime.Unix())
			e, extents := h.file(target.Name)
			for offset, second := range seconds {
				from, _ := h.view().rangeOf(e, &Period{FirstSecond: second, LastSecond: math.MaxInt64})
				if hull := extents[offset].Hull(); from > int64(offset) || second < hull.First || second > hull.Last {
					t.Fatalf("seed %d: byte %d of second %d has %+v, and its period begins at %d", seed, offset, second, hull, from)
				}
			}
			listed := h.view().describeAs(e, FirstLink(e, func(*entry.Link) bool { return true }))
			if listed.ModifiedAt+listed.ModifiedDoubt < trueTime.UnixNano() {
				t.Fatalf("seed %d: a listing has %v after %v", seed, listed, info)
			}
		}
	}
}

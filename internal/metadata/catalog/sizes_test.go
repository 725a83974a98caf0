package catalog

import (
	"math"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

func TestTheSumOfSizesOutlastsHugeSparseFiles(t *testing.T) {
	const files = 2*(math.MaxInt64/entry.MaxSize) + 10 // It passes 2^64 too.
	h, entries := newHarness(time.Minute), make([]entry.Entry, files)
	h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "b/empty"}})
	for i := range entries {
		h.shard.layouts.resize(&entries[i], entry.MaxSize)
	}
	if sum := h.shard.summary.SumOfSizes(); sum != math.MaxInt64 {
		t.Errorf("the sum is %d", sum)
	}
	for i := range entries {
		h.shard.layouts.resize(&entries[i], 1)
	}
	if sum := h.shard.summary.SumOfSizes(); sum != files {
		t.Errorf("after shrinking, the sum is %d", sum)
	}
}

package inspect

import "testing"

func TestTheFilterOfSlabsForgetsNoneAndStopsGrowing(t *testing.T) {
	const shards, each = 64, 20_000
	filter, mistaken := slabFilter{}, 0
	slab := func(i uint64) uint64 { return (i%shards+1)<<52 | i/shards }
	for i := range uint64(shards * each) {
		filter.add(slab(i))
	}
	for i := range uint64(shards * each) {
		if !filter.mayHave(slab(i)) {
			t.Fatalf("it forgot %x", slab(i))
		}
		if filter.mayHave(slab(shards*each + i)) {
			mistaken++
		}
	}
	if len(filter) > 1<<filterWordBits || mistaken > shards*each/10 {
		t.Errorf("it has %d words, and %d slabs that were not added", len(filter), mistaken)
	}
}

package placement_test

import (
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// usages are of disks of 1,000 GB, in the racks of these letters.
func usages(racks string, gigabytes ...int64) (all []placement.Usage) {
	for i, stored := range gigabytes {
		all = append(all, placement.Usage{Store: fmt.Sprint("store-", i), Domain: racks[i : i+1], StoredBytes: stored << 30, FreeBytes: (1000 - stored) << 30})
	}
	return all
}

func TestWhenStoresAreEvenedOut(t *testing.T) {
	begun := placement.PlanRebalance(nil, usages("abcde", 500, 500, 500, 500, 0))
	nearly := placement.PlanRebalance(begun, usages("abcde", 415, 415, 415, 415, 340))
	for _, test := range []struct {
		why    string
		last   *roster.Rebalance
		stores []placement.Usage
		want   bool
	}{
		{"one is new", nil, usages("abcde", 4, 4, 4, 4, 0), true},
		{"they are far apart", nil, usages("abcde", 600, 400, 400, 400, 400), true},
		{"far apart, but all nearly empty", nil, usages("abcde", 6, 2, 4, 4, 4), false},
		{"a little apart", nil, usages("abcde", 415, 415, 415, 415, 340), false},
		{"a little apart, and coming nearer", begun, usages("abcde", 415, 415, 415, 415, 340), true},
		{"a little apart, and coming no nearer", nearly, usages("abcde", 415, 415, 415, 415, 340), false},
		{"each of three racks must have a copy", nil, usages("aabc", 200, 200, 400, 400), false},
	} {
		if round := placement.PlanRebalance(test.last, test.stores); len(round.Imbalances) > 0 != test.want {
			t.Errorf("%s: %v", test.why, round)
		}
	}
	if len(placement.RetryRebalance(nearly, usages("abcde", 415, 415, 415, 415, 340)).Imbalances) == 0 {
		t.Error("a round that moved nothing is not tried again")
	}
}

func TestTheLargestStoreCountsAsTheNextUntilTheOthersNeedItsRoom(t *testing.T) {
	for _, test := range []struct {
		why, racks          string
		sizes, stored, want []int64
	}{
		{"it is new", "abcde", []int64{1000, 1000, 1000, 1000, 9000}, []int64{500, 500, 500, 500, 0}, []int64{400, 400, 400, 400, 400}},
		{"two are large", "abcdef", []int64{1000, 1000, 1000, 1000, 2000, 2000}, []int64{400, 400, 400, 400, 0, 0}, []int64{200, 200, 200, 200, 400, 400}},
		{"the other large one is away", "abcde", []int64{1000, 1000, 1000, 1000, 9000}, []int64{200, 200, 200, 200, 400}, []int64{200, 200, 200, 200, 400}},
		{"the others are crowded", "abcde", []int64{1000, 1000, 1000, 1000, 9000}, []int64{990, 990, 990, 990, 240}, []int64{750, 750, 750, 750, 1200}},
		{"all are crowded", "abcde", []int64{1000, 1000, 1000, 1000, 1500}, []int64{990, 990, 990, 990, 990}, []int64{900, 900, 900, 900, 1350}},
		{"its rack needs it", "aabbcc", []int64{100, 9000, 1000, 1000, 1000, 1000}, []int64{100, 0, 900, 900, 900, 800}, []int64{75, 1125, 600, 600, 600, 600}},
	} {
		stores := usages(test.racks, test.stored...)
		for i, size := range test.sizes {
			stores[i].FreeBytes = size<<30 - stores[i].StoredBytes
		}
		round := placement.PlanRebalance(nil, stores)
		for i, store := range stores {
			share := store.StoredBytes
			for _, imbalance := range round.Imbalances {
				if imbalance.Store == store.Store {
					share -= imbalance.SurplusBytes
				}
			}
			if got := (share + 1<<29) >> 30; got != test.want[i] {
				t.Errorf("%s: %s is to have %d GB, not %d", test.why, store.Store, got, test.want[i])
			}
		}
	}
}

package meta

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
)

func TestUsageIsSummedFromEachShardsLatestReport(t *testing.T) {
	var reports usageReports
	reports.enter(1, 0)
	for _, step := range []struct {
		what         string
		second       time.Duration
		shard        uint32
		index, bytes uint64
		want         int64
		whole        bool
	}{
		{"one shard of two", 1, 1, 5, 100, 100, false},
		{"both", 2, 2, 5, 10, 110, true},
		{"a later report", 3, 1, 7, 200, 210, true},
		{"a deposed leader's", 4, 1, 6, 150, 210, true},
		{"a silent shard", 14, 2, 5, 10, 10, false},
		{"a log that has gone back", 15, 1, 2, 50, 60, true},
	} {
		usage := []*catalog.Usage{{Bucket: "a", Bytes: &catalog.Sum{Low: step.bytes}}}
		reports.hear([]*ShardUsage{{Shard: step.shard, Index: step.index, Whole: true, Buckets: usage}}, step.second*time.Second)
		if totals, whole := reports.sum(2, step.second*time.Second); totals["a"].Charged() != step.want || whole != step.whole {
			t.Errorf("after %s: %v, whole: %v", step.what, totals, whole)
		}
	}
}

func TestOnlyWholeTotalsShowThatABucketHasRoom(t *testing.T) {
	list := func(buckets ...string) *catalog.FullBuckets {
		full := &catalog.FullBuckets{}
		for _, bucket := range buckets {
			full.Buckets = append(full.Buckets, &catalog.FullBucket{Bucket: bucket})
		}
		return full
	}
	for totals, want := range map[*UsageTotals]*catalog.FullBuckets{
		nil:                                 list("b", "c"),
		{Full: list("a", "c")}:              list("a", "b", "c"),
		{Full: list("a", "c"), Whole: true}: list("a", "c"),
	} {
		if got := totals.fullAfter(list("b", "c")); !got.EqualVT(want) {
			t.Errorf("after %v the full buckets are %v", totals, got)
		}
	}
}

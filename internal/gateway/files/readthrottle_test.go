package files

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

func TestLongReadsYieldToSmallWritesButAreNotStarved(t *testing.T) {
	const windows = 400
	for name, c := range map[string]struct {
		writes int
		ago    time.Duration
		gap    time.Duration
	}{
		"no writes":         {0, time.Second, 0},
		"heavy writes":      {40_000, time.Second, 2 * time.Millisecond},
		"endless writes":    {1 << 30, time.Second, longestWindowGap},
		"writes have ended": {40_000, 2 * time.Second, 0},
	} {
		var r readThrottle
		r.noteWrites(time.Minute-c.ago, c.writes)
		for range windows {
			r.reserve(time.Minute, windowBytes)
		}
		if got, want := r.reserve(time.Minute, windowBytes), max(windows*c.gap-windowCredit, 0); got != want {
			t.Errorf("%s: the last window waits %v, not %v", name, got, want)
		}
		for range 100 * windows {
			if wait := r.reserve(time.Minute, windowBytes); wait > longestWindowWait {
				t.Fatalf("%s: a window waits %v", name, wait)
			}
		}
	}
}

func TestManyShortReadsYieldToSmallWritesButNotToLongReads(t *testing.T) {
	const gap = 2 * time.Millisecond
	var r readThrottle
	r.noteWrites(time.Minute-time.Second, 40_000)
	for range 400 {
		r.reserve(time.Minute, windowBytes)
	}
	for i := range time.Duration(200) {
		if got, want := r.reserveFirst(time.Minute, windowBytes), min(max(i*gap-windowCredit, 0), longestFirstWait); got != want {
			t.Fatalf("read %d waits %v for its first window, not %v", i, got, want)
		}
	}
	if wait := r.reserveFirst(time.Minute, promptBytes); wait != 0 {
		t.Errorf("a small read waits %v", wait)
	}
	if got, want := r.reserve(time.Minute, windowBytes), 600*gap-windowCredit; got != want {
		t.Errorf("a long read waits %v, not %v", got, want)
	}
}

type stoppedClock struct{ task.Runtime }

func (stoppedClock) Elapsed() time.Duration { return time.Minute }

func TestAReadOfALogsNewestRecordsYieldsOnlyOnce(t *testing.T) {
	const gap = 2 * time.Millisecond
	for name, c := range map[string]struct {
		staged  bool
		windows int64
		later   time.Duration
	}{
		"a tail":              {true, longestTailBytes / windowBytes, 0},
		"too long for a tail": {true, longestTailBytes/windowBytes + 1, longestWindowWait},
		"a repacked file":     {false, 2, longestWindowWait},
	} {
		f := &fetcher{rt: stoppedClock{}, throttle: new(readThrottle)}
		f.throttle.noteWrites(time.Minute-time.Second, 40_000)
		f.throttle.later.Reserve(time.Minute, time.Hour)
		layout := &catalog.Answer{Extents: []*entry.Extent{{Chunk: &entry.Chunk{Staged: c.staged}}}}
		r := Reader{Range: Range{windowBytes, (1 + c.windows) * windowBytes}, fetcher: f, version: &version{first: layout}}
		if first, later := r.throttle(windowBytes, windowBytes), r.throttle(2*windowBytes, windowBytes); first != 0 || later != c.later {
			t.Errorf("%s: its windows wait %v and %v", name, first, later)
		}
		counted := gap
		if c.later == 0 {
			counted *= time.Duration(c.windows)
		}
		if got := f.throttle.reserveFirst(time.Minute, windowBytes); got != counted-windowCredit {
			t.Errorf("%s: the next read waits %v", name, got)
		}
	}
}

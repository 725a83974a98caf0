package repack

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/task"
)

func TestRepacksGoAtFullPaceOnlyWhileNoShardIsWritten(t *testing.T) {
	throttle := newThrottle(task.System(), 2)
	want := func(pace chunks.Pace, when string) {
		t.Helper()
		if _, got := throttle.allowance(1); got != pace {
			t.Errorf("%s: pace %v", when, got)
		}
	}
	written := func(bytes int64) *catalog.Answer {
		return &catalog.Answer{Summary: &catalog.Summary{WrittenBytes: bytes}}
	}
	want(chunks.Yielding, "before any shard has been seen")
	throttle.observe(time.Minute, 2, written(1))
	throttle.observe(time.Minute+quietAfter, 1, written(0))
	want(chunks.Yielding, "while another shard is written")
	throttle.observe(time.Minute+2*quietAfter, 2, written(1))
	want(chunks.Full, "once that has ended")
}

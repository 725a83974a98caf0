package repack

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
)

func TestRepacksGoAtFullPaceOnlyWhileNoShardIsWritten(t *testing.T) {
	throttle := newThrottle(task.System(), 2)
	want := func(pace chunks.Pace, when string) {
		t.Helper()
		if _, got := throttle.allowance(1); got != pace {
			t.Errorf("%s: pace %v", when, got)
		}
	}
	written := func(shard uint32, bytes int64) *meta.Backlog {
		return &meta.Backlog{Shard: shard, WrittenBytes: bytes}
	}
	want(chunks.Yielding, "before any shard has been seen")
	throttle.observe(time.Minute, written(2, 1), 1)
	throttle.observe(time.Minute+quietAfter, written(1, 0), 1)
	want(chunks.Yielding, "while another shard is written")
	throttle.observe(time.Minute+2*quietAfter, written(2, 1), 1)
	want(chunks.Full, "once that has ended")
}

package search

import (
	"runtime"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/gateway/search/match"
)

func TestASegmentIsChargedForItsMatcher(t *testing.T) {
	segmentFor := func(expression string) *segment {
		pattern, err := match.Compile(expression)
		if err != nil {
			t.Fatal(err)
		}
		return &segment{search: &search{filter: &filter{pattern: pattern}}, source: &source{size: segmentBytes}, limit: segmentBytes}
	}
	plain, costly := segmentFor("a"), segmentFor("a"+strings.Repeat("[ab]{0,1000}", 4)+"c")
	line := strings.NewReader(strings.Repeat("a", 1000))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	costly.search.pattern.MatchesStream(line)
	runtime.ReadMemStats(&after)
	if taken, charged := int64(after.TotalAlloc-before.TotalAlloc), costly.memoryBytes()-plain.memoryBytes(); taken > charged {
		t.Errorf("the matcher took %d bytes, and %d were charged", taken, charged)
	}
}

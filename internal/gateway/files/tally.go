package files

import (
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// tally counts something by the second.
type tally struct {
	mu              task.BriefMutex
	second          int64
	current, before int
}

// add returns how many there are a second: in this one so far, or in the one before if those were more.
func (t *tally) add(now time.Duration, count int) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch second := int64(now / time.Second); {
	case second == t.second+1:
		t.second, t.before, t.current = second, t.current, 0
	case second > t.second:
		t.second, t.before, t.current = second, 0, 0
	}
	t.current += count
	return max(t.before, t.current)
}

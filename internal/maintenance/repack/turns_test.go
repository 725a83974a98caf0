package repack

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

func TestWorkSharesATurnOnlyWhileItWaitsForTheNetwork(t *testing.T) {
	const ms = time.Millisecond
	for _, story := range []struct {
		name             string
		roundTrip, usual time.Duration
		atOnce           int
	}{
		{"nothing is known", 0, 0, 1},
		{"one machine", ms / 10, 2 * ms, 1},
		{"one data centre", 3 * ms, 4 * ms, 6},
		{"a slow disk there", 3 * ms, 40 * ms, 1},
		{"far apart", 20 * ms, 20 * ms, 24},
	} {
		d := &distance{}
		for i := range 32 {
			d.note(story.roundTrip + time.Duration(i%2)*time.Second) // A busy node answers every other poll late.
		}
		writes, atOnce := newTurns(task.System(), 1, 1, d), 0
		writes.note(story.usual)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		for ; ; atOnce++ {
			if _, err := writes.take(ended); err != nil {
				break
			}
		}
		if atOnce != story.atOnce {
			t.Errorf("%s: %d at once, and not %d", story.name, atOnce, story.atOnce)
		}
	}
}

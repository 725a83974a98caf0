package health

import (
	"slices"
	"testing"
	"time"
)

func TestACooldownDoublesUntilALongCalmHasPassed(t *testing.T) {
	c, now := Cooldown{First: time.Minute}, time.Second
	var minutes []int
	for _, calm := range []time.Duration{0, 1, 0, 30, 0, 0, 0, 33, 0} {
		now += calm * time.Minute
		lasts := c.Begin(now)
		if c.Begin(now+lasts-1) != 0 || !c.Lasts(now+lasts-1) || c.Lasts(now+lasts) {
			t.Errorf("a cooldown of %v did not end at its time", lasts)
		}
		now, minutes = now+lasts, append(minutes, int(lasts.Minutes()))
	}
	if want := []int{1, 2, 4, 8, 16, 32, 32, 1, 2}; !slices.Equal(minutes, want) {
		t.Errorf("minutes: %v, want %v", minutes, want)
	}
}

package catalog

import (
	"testing"
	"time"
)

func TestARenewedNoteLastsFromItsLatestRepeat(t *testing.T) {
	h := newHarness(time.Minute)
	remember := func(after time.Duration, note, want string) {
		t.Helper()
		h.now = h.now.Add(after)
		h.do(&Command_Sweep{&Sweep{}})
		if got := h.do(&Command_Remember{&Remember{Key: h.key("k"), Note: note, Renew: true}}).Info.Tag; got != want {
			t.Fatalf("the note is %q, want %q", got, want)
		}
	}
	remember(0, "first", "first")
	for range 3 {
		remember(IdempotencyWindow, "later", "first")
		remember(0, "later", "first")
		h.restart()
	}
	remember(receiptsKeptAtMost, "new", "new")
}

package wal

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// The checkpoints have several slices, so most ends come while one is being written. The segments are
// small, so the log often has to wait for it.
func TestWhatWasDurableSurvivesAnyEndOfALongCheckpoint(t *testing.T) {
	t.Parallel()
	drafting := 0
	playSeeds(t, 8, func(f fixture) {
		submitted := []string{strings.Repeat("x", 2*sliceBytes)}
		w := f.start(20 * missedShare)
		w.add(submitted[0])
		f.sleep(time.Second)
		for round := range 6 {
			for i := range f.world.Rand().IntN(20) {
				submitted = append(submitted, fmt.Sprint(round, ".", i))
				w.add(submitted[len(submitted)-1])
				w.process.Go(w.log.Rotate)
				f.sleep(f.world.Between(0, f.disk.LongestSync))
			}
			if w.log.next != nil {
				drafting++
			}
			switch round % 3 {
			case 0:
				f.crash(w)
			case 1:
				w.process.Kill()
			default:
				w.process.Go(w.stop)
				f.sleep(time.Second)
				f.check(w.closed && w.err == nil, "closed: %v, error: %v", w.closed, w.err)
				f.crash(w)
			}
			durable := len(w.words)
			w = f.start(20 * missedShare)
			f.check(len(w.words) >= durable && len(w.words) <= len(submitted) && slices.Equal(w.words, submitted[:len(w.words)]),
				"round %d replayed %d words, or wrong ones, when %d were durable", round, len(w.words), durable)
			submitted = slices.Clone(w.words)
		}
	})
	if drafting < 20 {
		t.Errorf("only %d of 48 ends met a checkpoint", drafting)
	}
}

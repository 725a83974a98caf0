package mount

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

// firstRun appends the pieces a millisecond apart, from a thread that cannot be watched, and returns what the first request would have.
func firstRun(t *testing.T, pieces ...string) (sent string) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		q := newWriteQueue(&openFile{m: &Mount{ctx: t.Context(), unsent: semaphore.NewWeighted(unsentBytes)}}, 0)
		q.sending = true
		first := make(chan string, 1)
		for i, piece := range pieces {
			if err := q.add(atEnd, []byte(piece), call{}); err != nil {
				t.Fatal(err)
			}
			if i == 0 {
				go func() {
					q.mu.Lock()
					defer q.mu.Unlock()
					first <- string(q.nextRun().data)
				}()
			}
			time.Sleep(time.Millisecond)
		}
		sent = <-first
	})
	return sent
}

func TestALineThatTheKernelHasCutIsSentWhole(t *testing.T) {
	lines := strings.Repeat("line\n", piecePages-1)
	if got, want := firstRun(t, lines+"li", "ne\n"+lines, lines), lines+"line\n"+lines; got != want {
		t.Errorf("the first request has %d bytes, want %d", len(got), len(want))
	}
}

func TestAppendsWithoutLinesDoNotHoldEachOtherBack(t *testing.T) {
	pieces := strings.Fields(strings.Repeat(strings.Repeat("x", piecePages)+" ", 1000))
	if waited := time.Duration(len(firstRun(t, pieces...))/piecePages-1) * time.Millisecond; waited > lineWait {
		t.Errorf("the first has waited for %v", waited)
	}
}

package mount

import (
	"errors"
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
		first, from := make(chan string, 1), call{writer: new(writer)}
		for i, piece := range pieces {
			if err := q.add(run{offset: atEnd, data: []byte(piece)}, from); err != nil {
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

func TestNothingIsTakenFromAWriterWhoseBytesWereDropped(t *testing.T) {
	for wait, room := range map[string]int64{"for its queue": unsentBytes, "for the mount's memory": queuedRuns} {
		synctest.Test(t, func(t *testing.T) {
			m := &Mount{ctx: t.Context(), unsent: semaphore.NewWeighted(room), options: Options{Warn: func(error) {}}}
			q := newWriteQueue(&openFile{m: m}, 0) // The file has no name, so sending fails.
			q.sending = true
			var failing, idle writer
			add := func(w *writer) error { return q.add(run{data: []byte("x")}, call{writer: w}) }
			for range queuedRuns {
				if err := add(&failing); err != nil {
					t.Fatal(err)
				}
			}
			waiting := make(chan error)
			go func() { waiting <- add(&failing) }()
			synctest.Wait()
			q.sendAll()
			if waited, later := <-waiting, add(&failing); !errors.Is(waited, errGone) || !errors.Is(later, errGone) {
				t.Errorf("a write that has waited %s gets %v, and a later one %v", wait, waited, later)
			}
			if err := add(&idle); err != nil {
				t.Errorf("a writer that has lost nothing gets %v", err)
			}
		})
	}
}

// The call may not return until the reader of its page has been answered.
func TestOnlyAReadForThePageCacheHasTheStartOfACallSent(t *testing.T) {
	for _, paged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			file := &openFile{m: &Mount{ctx: t.Context(), unsent: semaphore.NewWeighted(unsentBytes), options: Options{Warn: func(error) {}}}}
			file.writes = newWriteQueue(file, 0)
			file.writes.sending = true
			if err := file.writes.add(run{offset: atEnd, data: make([]byte, piecePages)}, call{writer: new(writer), counted: true}); err != nil {
				t.Fatal(err)
			}
			prepared := make(chan bool, 1)
			go func() { prepared <- (&cursor{file: file}).prepare(reading{paged: paged}) }()
			if synctest.Wait(); len(prepared) > 0 || file.writes.inCall() == paged {
				t.Errorf("a read is for the page cache: %t, waits: %t, and leaves the bytes held: %t", paged, len(prepared) == 0, file.writes.inCall())
			}
			file.writes.noteNoCall(nil)
			file.writes.sendAll()
			<-prepared
		})
	}
}

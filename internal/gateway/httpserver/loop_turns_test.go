package httpserver

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

type backlogNotes struct {
	AsyncHandler
	waits []time.Duration
}

func (n *backlogNotes) NoteBacklog(_ int, waited time.Duration) { n.waits = append(n.waits, waited) }

func TestAModestKeyPassesTheLoopsBacklogWhoseWaitIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		notes := new(backlogNotes)
		l := &loop{handler: notes, clock: task.System(), workers: math.MaxInt16} // It starts no worker of its own.
		var served []flow.Key
		arrive := func(key flow.Key) {
			l.addArrived(&session{conn: &conn{key: key}, next: func(*session) step {
				served = append(served, key)
				return nil
			}})
		}
		for range 1000 {
			arrive("greedy")
		}
		time.Sleep(time.Second)
		arrive("modest")
		if l.work(); !slices.Contains(served[:turnSessions], "modest") {
			t.Errorf("it was served after %d others", slices.Index(served, "modest"))
		}
		if waits := slices.Compact(notes.waits); !slices.Equal(waits, []time.Duration{time.Second, 0}) {
			t.Errorf("the handler was told of the waits %v", waits)
		}
	})
}

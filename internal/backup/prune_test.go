package backup

import (
	"errors"
	"testing"
	"time"
)

var (
	firstFiles  = map[string]string{"x/a": "one", "x/b": "short-lived"}
	secondFiles = map[string]string{"x/a": "one two", "x/c": "new"}
	// A slow backup still has b, which it does not store again.
	slowFiles = map[string]string{"x/a": "one two three", "x/b": "short-lived"}
	lastFiles = map[string]string{"x/a": "one two three four"}
)

// forked has a backup that has stood still since the first point, while another made the second.
func forked(t *testing.T) (w *world, slow *chain) {
	w = newWorld(t)
	slow = w.resume()
	must(t, w.round(slow, firstFiles))
	must(t, w.round(w.resume(), secondFiles))
	return w, slow
}

// finish checks what an interleaving has left, and that the next backup and prune clean up after it.
func (w *world) finish() {
	w.t.Helper()
	w.wantSound()
	must(w.t, w.round(w.resume(), lastFiles))
	w.wantSound()
	w.clock = w.clock.Add(orphanAge + time.Hour)
	must(w.t, w.round(w.resume(), lastFiles))
	must(w.t, w.prune(w.store, Retention{}))
	w.wantSound()
	newest, _, _ := w.read(time.Time{})
	if packs, _ := w.store.List(w.t.Context(), packFolder); len(packs) != len(newest.state.file('a').extents) {
		w.t.Fatalf("%d packs are left", len(packs))
	}
}

func unlessStartingOver(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, errStartOver) && !errors.Is(err, errKilled) {
		must(t, err)
	}
}

// atEachCall runs a story once for each call to the store at which it can be interrupted, with and without being killed there.
func atEachCall(t *testing.T, story func(w *world, slow *chain, interrupt func(happen func()) *interrupted)) {
	for _, after := range []error{nil, errKilled} {
		for calls, reached := 0, true; reached; calls++ {
			w, slow := forked(t)
			reached = false
			story(w, slow, func(happen func()) *interrupted {
				return &interrupted{Store: w.store, callsLeft: calls, happen: func() error {
					reached = true
					happen()
					return after
				}}
			})
			w.finish()
		}
	}
}

func TestABackupAtAnyMomentOfAPrune(t *testing.T) {
	atEachCall(t, func(w *world, slow *chain, interrupt func(func()) *interrupted) {
		unlessStartingOver(t, w.prune(interrupt(func() { unlessStartingOver(t, w.round(slow, slowFiles)) }), Retention{}))
	})
}

func TestAPruneAtAnyMomentOfABackup(t *testing.T) {
	atEachCall(t, func(w *world, slow *chain, interrupt func(func()) *interrupted) {
		slow.archive = w.archive(interrupt(func() { must(t, w.prune(w.store, Retention{})) }))
		unlessStartingOver(t, w.round(slow, slowFiles))
	})
}

func TestABackupAndAPruneAtAnyMomentOfAnotherPrune(t *testing.T) {
	atEachCall(t, func(w *world, slow *chain, interrupt func(func()) *interrupted) {
		_ = w.prune(interrupt(func() { // Either may refuse, as what it reads is being deleted.
			unlessStartingOver(t, w.round(slow, slowFiles))
			_ = w.prune(w.store, Retention{})
		}), Retention{})
	})
}

func TestABackupThatStoodStillForADayGivesUpItsPacks(t *testing.T) {
	w := newWorld(t)
	must(t, w.round(w.resume(), firstFiles))
	slow := w.resume()
	slow.archive = w.archive(&interrupted{Store: w.store, callsLeft: 2, happen: func() error {
		w.clock = w.clock.Add(orphanAge + time.Hour)
		must(t, w.round(w.resume(), firstFiles))
		return w.prune(w.store, Retention{Last: 2})
	}})
	if err := w.round(slow, slowFiles); !errors.Is(err, errStartOver) {
		t.Fatalf("its round ended with %v", err)
	}
	w.wantSound()
}

func TestAPruneDoesNotHideAFullBackupFromAFollower(t *testing.T) {
	w := newWorld(t)
	follower, a := w.resume(), w.archive(w.store)
	must(t, w.round(follower, firstFiles))
	h, err := a.readHistory(t.Context())
	must(t, err)
	full := a.beginChain(h)
	must(t, full.save(t.Context(), stepKind, header{Cluster: follower.state.Cluster}))
	must(t, w.round(follower, secondFiles))
	must(t, w.round(full, secondFiles))
	must(t, w.prune(w.store, Retention{Last: 2}))

	for c, want := range map[*chain]bool{follower: true, full: false, w.resume(): false} {
		if _, superseded, err := c.lookAtOthers(t.Context()); err != nil || superseded != want {
			t.Errorf("superseded is %v for %s: %v", superseded, c.head.id, err)
		}
	}
}

func TestAPruneKeepsWhatItTakesToGoBackSoFar(t *testing.T) {
	w := newWorld(t)
	for _, files := range []map[string]string{firstFiles, secondFiles, lastFiles, lastFiles} {
		must(t, w.round(w.resume(), files))
		w.clock = w.clock.Add(time.Hour)
	}
	must(t, w.prune(w.store, Retention{Within: 150 * time.Minute}))
	w.wantSound()
	if _, files, _ := w.read(w.clock.Add(-150 * time.Minute)); files["x/c"] != "new" {
		t.Errorf("at the start of the span there is %v", files)
	}
	if points, err := w.archive(w.store).Points(t.Context()); err != nil || len(points) != 3 {
		t.Errorf("%v, %v", points, err)
	}
}

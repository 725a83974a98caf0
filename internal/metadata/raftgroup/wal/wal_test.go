package wal

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

// wordList is an Owner whose state is a list of words. Each write adds one.
type wordList struct {
	log     *Log[string]
	process *sim.Process
	words   []string
	frames  int // replayed or written
	err     error
	stop    func()
	closed  bool
}

func (w *wordList) Encode(writes []string) Payload {
	if len(writes) == 0 {
		return nil
	}
	w.frames++
	return text(strings.Join(writes, " "))
}

func (w *wordList) Beside([]byte, Fingerprint) func() { return nil }

func (w *wordList) Durable(writes []string) { w.words = append(w.words, writes...) }
func (w *wordList) Checkpoint() Payload     { return text(strings.Join(w.words, " ")) }

func (w *wordList) add(words ...string) {
	for _, word := range words {
		w.log.Submit(word)
	}
	w.process.Go(func() { w.log.Flush() })
}

type fixture struct {
	world    *sim.World
	director *sim.Process
	disk     *sim.Disk
}

func play(t *testing.T, script func(f fixture)) { playSeeds(t, 50, script) }

func playSeeds(t *testing.T, seeds uint64, script func(f fixture)) {
	for seed := range seeds {
		world := sim.NewWorld(seed)
		if err := world.Run(func(director *sim.Process) { script(fixture{world, director, world.NewDisk()}) }); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func (f fixture) check(ok bool, format string, values ...any) {
	if !ok {
		f.world.Fail(fmt.Errorf(format, values...))
	}
}

func (f fixture) sleep(pause time.Duration) { task.Sleep(context.Background(), f.director, pause) }

// start returns once a new process has replayed the log and runs it.
func (f fixture) start(segmentBytes int64) *wordList {
	w := &wordList{process: f.world.NewProcess("owner")}
	w.process.Go(func() {
		log, err := Open[string](Config{w.process, f.disk.Mount(w.process), segmentBytes}, func(payload []byte) error {
			w.words, w.frames = append(w.words, strings.Fields(string(payload))...), w.frames+1
			return nil
		})
		f.check(err == nil, "Open: %v", err)
		f.check(log.Start(w) == nil, "Start failed")
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		w.log, w.stop = log, stop
		if w.err = log.Run(ctx); w.err == nil {
			w.err, w.closed = log.Close(), true
		}
	})
	f.sleep(time.Second)
	return w
}

func (f fixture) crash(w *wordList) {
	w.process.Kill()
	f.disk.Crash()
}

func TestWaitingWritesShareOneFrame(t *testing.T) {
	play(t, func(f fixture) {
		w := f.start(1 << 20)
		w.add("a", "b")
		f.sleep(f.disk.ShortestSync / 2)
		f.check(w.log.Writing() && len(w.words) == 0, "before the fsync has ended, %q are durable", w.words)
		w.add("c")
		w.add("d")
		f.sleep(time.Second)
		f.check(w.frames == 2 && slices.Equal(w.words, []string{"a", "b", "c", "d"}), "%d frames hold %q", w.frames, w.words)
		f.check(!w.log.Flush() && !w.log.Writing(), "the log is not idle")
	})
}

func TestAFullSegmentIsReportedOnceAndReplacedByACheckpoint(t *testing.T) {
	play(t, func(f fixture) {
		w := f.start(100)
		addAndSeeFull := func(word string) bool {
			w.add(word)
			f.sleep(time.Second)
			return f.director.Wait(context.Background(), w.log.Full(), 0)
		}
		for range 3 {
			f.check(!addAndSeeFull("short"), "the checkpoint counts against the segment")
			f.check(addAndSeeFull(strings.Repeat("long", 25)), "a full segment was not reported")
			f.check(!addAndSeeFull("short"), "it was reported twice")
			w.process.Go(w.log.Rotate)
			f.sleep(time.Second)
		}
		f.check(len(f.disk.Names()) == 2, "the directory holds %v", f.disk.Names())
		f.crash(w)
		again := f.start(100)
		f.check(again.frames == 1 && slices.Equal(again.words, w.words), "%d frames hold %q", again.frames, again.words)
	})
}

func TestWhatWasDurableSurvivesAPowerCutAtAnyMoment(t *testing.T) {
	play(t, func(f fixture) {
		var durable, submitted []string
		for round := range 10 {
			w := f.start(1 << 20)
			f.check(len(w.words) >= len(durable) && len(w.words) <= len(submitted) && slices.Equal(w.words, submitted[:len(w.words)]),
				"replayed %q, when %q were durable", w.words, durable)
			submitted = slices.Clone(w.words)
			for i := range f.world.Rand().IntN(40) {
				submitted = append(submitted, fmt.Sprint(round, ".", i))
				if w.add(submitted[len(submitted)-1]); f.world.Chance(0.2) {
					w.process.Go(w.log.Rotate)
				}
				f.sleep(f.world.Between(0, f.disk.LongestSync))
			}
			f.crash(w)
			durable = w.words
		}
		f.check(len(durable) > 0, "nothing was ever durable")
	})
}

// startRotation gives a log a checkpoint of several slices, and returns as it begins to write that.
func (f fixture) startRotation(w *wordList, slices int) {
	w.add(strings.Repeat("x", slices*sliceBytes))
	f.sleep(time.Second)
	f.disk.ShortestSync = f.disk.LongestSync
	w.process.Go(w.log.Rotate)
	f.sleep(f.disk.LongestSync / 2)
}

func TestWritesDoNotWaitForACheckpoint(t *testing.T) {
	play(t, func(f fixture) {
		w := f.start(1 << 20)
		f.startRotation(w, 3)
		w.add("beside")
		f.sleep(2 * f.disk.LongestSync)
		f.check(len(w.words) == 2 && w.log.segment.number == 1, "%d words are durable in segment %d", len(w.words), w.log.segment.number)
		f.sleep(time.Second)
		f.crash(w)
		again := f.start(1 << 20)
		f.check(again.log.replayed == 2 && slices.Equal(again.words, w.words), "segment %d has %d words", again.log.replayed, len(again.words))
	})
}

func TestALogWaitsForACheckpointThatHasMissedMuch(t *testing.T) {
	play(t, func(f fixture) {
		w := f.start(10 * missedShare)
		f.startRotation(w, 3)
		w.add("over-ten-bytes")
		f.sleep(f.disk.LongestSync / 2)
		w.add("later")
		f.sleep(2 * f.disk.LongestSync)
		f.check(len(w.words) == 2, "%d words are durable", len(w.words))
		f.sleep(time.Second)
		f.crash(w)
		again := f.start(1 << 20)
		f.check(len(w.words) == 3 && slices.Equal(again.words, w.words), "%d of %d words were replayed", len(again.words), len(w.words))
	})
}

func TestACheckpointThatFailsEndsRunAndLosesNothing(t *testing.T) {
	play(t, func(f fixture) {
		w := f.start(1 << 20)
		f.startRotation(w, 1)
		f.disk.SyncFailures = 1
		f.sleep(time.Second)
		f.check(w.err != nil, "Run goes on")
		f.crash(w)
		f.disk.SyncFailures = 0
		again := f.start(1 << 20)
		f.check(slices.Equal(again.words, w.words), "%d of %d words were replayed", len(again.words), len(w.words))
	})
}

func TestAFailedSyncEndsRunAndMakesNothingDurable(t *testing.T) {
	play(t, func(f fixture) {
		w := f.start(1 << 20)
		f.disk.SyncFailures = 1
		w.add("lost")
		f.sleep(time.Second)
		f.check(w.err != nil && len(w.words) == 0, "Run returned %v, and %q are durable", w.err, w.words)
	})
}

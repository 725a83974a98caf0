// Package sim is deterministic simulation: a world for Quarry's real code to run in:
// processes, clocks, disks and a network, all driven by one seed.
//
// One task runs at a time, until it waits. Which runs next is drawn from the
// seed, and time moves only when none can run, so a run is a pure function of
// its seed and an hour of waiting costs nothing.
package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

// stepsPerInstant bounds how many tasks may run while time stands still.
const stepsPerInstant = 2_000_000

var (
	// ErrDeadlock means that every task waits and no timer is set.
	ErrDeadlock = errors.New("sim: every task waits for ever")
	// ErrLivelock means that tasks keep waking each other and time never moves.
	ErrLivelock = errors.New("sim: tasks spin while time stands still")
)

// Epoch is what a correct wall clock shows when a world begins.
func Epoch() time.Time { return time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC) }

// World is one run. It and all that it hands out may be used only by its own
// tasks, or before and after Run. Different worlds share nothing.
type World struct {
	// Worked, if set, hears of each step of a process, with an empty route, and of each call that it attempts. It must not wait.
	Worked func(process, route string)

	random    *rand.Rand
	now       time.Duration
	timers    timers
	processes []*Process
	director  *Process
	runnable  []*coroutine
	spare     []*coroutine
	current   *coroutine
	tasks     uint64
	steps     uint64
	thawed    uint64
	trace     uint64
	failure   error
}

// NewWorld returns the world of a seed.
func NewWorld(seed uint64) *World {
	return &World{random: rand.New(rand.NewPCG(seed, 0x51a77e))}
}

// Run runs script as a task of a process of its own, the director, until it
// returns, a task panics or Fail is called. Then it ends every process.
//
// A channel or context wakes only tasks of the process that signals it, and
// tasks of the director: all other processes must talk over a Network.
func (w *World) Run(script func(director *Process)) error {
	finished := false
	w.director = w.NewProcess("director")
	w.director.Go(func() {
		script(w.director)
		finished = true
	})
	for instant, steps := w.now, 0; !finished && w.failure == nil; steps++ {
		switch {
		case instant != w.now:
			instant, steps = w.now, 0
		case steps > stepsPerInstant:
			w.Fail(ErrLivelock)
		case len(w.runnable) > 0:
			w.step()
		case !w.fireNextTimer():
			w.Fail(ErrDeadlock)
		}
	}
	w.end()
	return w.failure
}

// step runs one task, chosen by chance, until it waits or ends.
func (w *World) step() {
	chosen, last := w.random.IntN(len(w.runnable)), len(w.runnable)-1
	c := w.runnable[chosen]
	w.runnable[chosen], w.runnable = w.runnable[last], w.runnable[:last]
	process := c.process
	if process.paused {
		process.held = append(process.held, c)
		return
	}
	if process.queueForCore(c) {
		return
	}
	w.steps++
	process.worked("")
	w.Note(c.task<<40 ^ uint64(w.now))
	w.current = c
	c.resume()
	w.current = nil
	process.poll()
	w.director.poll()
}

// end unwinds every task, so that a world leaves no goroutine behind.
func (w *World) end() {
	for _, process := range w.processes {
		process.Kill()
	}
	for len(w.runnable) > 0 {
		w.step()
	}
	for _, c := range w.spare {
		c.stop()
	}
	w.spare = nil
}

// Fail ends the run. Run returns the first failure.
func (w *World) Fail(err error) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %w", w.now, err)
	}
}

// Elapsed is the true time since the world began.
func (w *World) Elapsed() time.Duration { return w.now }

// Rand is the world's only source of chance.
func (w *World) Rand() *rand.Rand { return w.random }

// Chance is true with the given probability.
func (w *World) Chance(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

// Between draws a duration from shortest to longest, both included.
func (w *World) Between(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(w.random.Int64N(int64(longest-shortest)+1))
}

// Note adds a value to the trace.
func (w *World) Note(value uint64) {
	w.trace = (w.trace ^ value) * 0x9e3779b97f4a7c15
	w.trace ^= w.trace >> 29
}

// Trace is a hash of every step, message and disk write so far. Two runs of
// one seed that differ in it have let something else than the seed decide.
func (w *World) Trace() uint64 { return w.trace }

// Steps counts how often a task has been run.
func (w *World) Steps() uint64 { return w.steps }

// Thawed counts the tasks that a pause has held up and let go.
func (w *World) Thawed() uint64 { return w.thawed }

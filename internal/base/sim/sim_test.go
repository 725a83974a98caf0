package sim_test

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

func run(t *testing.T, seed uint64, script func(*sim.World, *sim.Process)) *sim.World {
	t.Helper()
	world := sim.NewWorld(seed)
	if err := world.Run(func(director *sim.Process) { script(world, director) }); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	return world
}

func TestSeedDecidesTheOrderOfTasks(t *testing.T) {
	race := func(seed uint64) (order [8]int, trace uint64) {
		next := 0
		world := run(t, seed, func(_ *sim.World, director *sim.Process) {
			task.Each(director, len(order), len(order), func(i int) {
				task.Sleep(t.Context(), director, time.Duration(director.Random()%100))
				order[next] = i
				next++
			})
		})
		return order, world.Trace()
	}
	first, firstTrace := race(1)
	if again, trace := race(1); again != first || trace != firstTrace {
		t.Errorf("one seed gave %v and %v", first, again)
	}
	if other, trace := race(2); other == first || trace == firstTrace {
		t.Errorf("two seeds both gave %v", first)
	}
}

func TestTimeoutsRunOnVirtualTime(t *testing.T) {
	run(t, 1, func(world *sim.World, director *sim.Process) {
		ctx, cancel := director.WithTimeout(context.Background(), time.Hour)
		defer cancel()
		inner, cancelInner := director.WithTimeout(ctx, 2*time.Hour)
		defer cancelInner()
		director.SetSkew(-time.Minute)
		if director.Wait(inner, nil, task.Forever) || !errors.Is(inner.Err(), context.DeadlineExceeded) {
			t.Errorf("the wait ended with %v", inner.Err())
		}
		if world.Elapsed() != time.Hour || director.Now().Sub(sim.Epoch()) != 59*time.Minute {
			t.Errorf("after %v the clock shows %v", world.Elapsed(), director.Now())
		}
	})
}

func TestPauseDelaysAndKillEnds(t *testing.T) {
	before := runtime.NumGoroutine()
	run(t, 1, func(world *sim.World, director *sim.Process) {
		p, ticks := world.NewProcess("ticker"), 0
		dir := world.NewDisk().Mount(p)
		p.Go(func() {
			defer func() {
				_, _ = dir.Create("last words")
				t.Error("a dead process reached its disk")
			}()
			for task.Sleep(context.Background(), p, time.Second) {
				ticks++
			}
		})
		for i, act := range []func(){func() {}, p.Pause, p.Resume, p.Kill} {
			act()
			task.Sleep(t.Context(), director, 2500*time.Millisecond)
			if want := []int{2, 2, 5, 5}[i]; ticks != want {
				t.Errorf("stage %d: %d ticks, want %d", i, ticks, want)
			}
		}
		director.Go(func() { director.Wait(context.Background(), nil, task.Forever) })
	})
	if after := runtime.NumGoroutine(); after > before {
		t.Errorf("%d goroutines before, %d after", before, after)
	}
}

func TestRunReportsWhatCannotEnd(t *testing.T) {
	for want, timeout := range map[error]time.Duration{sim.ErrDeadlock: task.Forever, sim.ErrLivelock: 0} {
		err := sim.NewWorld(1).Run(func(director *sim.Process) {
			for {
				director.Wait(context.Background(), nil, timeout)
			}
		})
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	if sim.NewWorld(1).Run(func(*sim.Process) { panic("bug") }) == nil {
		t.Error("a panic went unreported")
	}
}

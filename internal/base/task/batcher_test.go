package task_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

func TestABatcherKeepsItsLimitsAndRunsEachItemOnce(t *testing.T) {
	limits := task.BatchLimits{Workers: 2, BatchWeight: 10, QueueWeight: 50}
	weight := func(item int) int { return 1 + item%12 } // Some outweigh a whole batch.
	for seed := range uint64(20) {
		world := sim.NewWorld(seed)
		var taken, run []int
		busy, waiting, refused, shared := make([]bool, limits.Workers), 0, 0, 0
		if err := world.Run(func(p *sim.Process) {
			batcher := task.NewBatcher(p, limits, func(worker int, batch []int) {
				sum := 0
				for _, item := range batch {
					sum += weight(item)
				}
				if busy[worker] || len(batch) == 0 || len(batch) > 1 && sum > limits.BatchWeight {
					t.Errorf("seed %d: worker %d, busy %v, got %v", seed, worker, busy[worker], batch)
				}
				busy[worker], waiting, shared, run = true, waiting-sum, shared+len(batch)-1, append(run, batch...)
				task.Sleep(context.Background(), p, world.Between(0, 8*time.Millisecond))
				busy[worker] = false
			})
			for item := range 1000 {
				room := waiting < limits.QueueWeight
				if added := batcher.Add(item, weight(item)); added != room {
					t.Errorf("seed %d: with %d waiting, Add said %v", seed, waiting, added)
				} else if added {
					taken, waiting = append(taken, item), waiting+weight(item)
				} else {
					refused++
				}
				task.Sleep(context.Background(), p, world.Between(0, time.Duration(item)*10*time.Microsecond))
			}
			task.Sleep(context.Background(), p, time.Second)
		}); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(run, taken) || refused == 0 || shared == 0 {
			t.Fatalf("seed %d: %d taken, %d run, %d refused, %d shared a batch", seed, len(taken), len(run), refused, shared)
		}
	}
}

func TestAddOrRunRunsABatchItselfOnlyIfThePaceAllows(t *testing.T) {
	const pace = 5 * time.Millisecond
	limits := task.BatchLimits{Workers: 1, BatchWeight: 10, QueueWeight: 10, Pace: func(int) time.Duration { return pace }}
	if err := sim.NewWorld(1).Run(func(p *sim.Process) {
		var sizes []int
		var lastAt time.Duration
		batcher := task.NewBatcher(p, limits, func(_ int, batch []int) { sizes, lastAt = append(sizes, len(batch)), p.Elapsed() })
		for item := range 3 {
			batcher.AddOrRun(item, 1)
		}
		if !slices.Equal(sizes, []int{1}) {
			t.Errorf("the caller ran batches of %v", sizes)
		}
		if task.Sleep(context.Background(), p, time.Second); !slices.Equal(sizes, []int{1, 2}) || lastAt != pace {
			t.Errorf("batches of %v, the last at %v", sizes, lastAt)
		}
	}); err != nil {
		t.Fatal(err)
	}
}

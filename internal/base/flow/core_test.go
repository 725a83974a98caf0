package flow_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

func TestLongWorkGivesItsCoreUpByTheClock(t *testing.T) {
	const cores, workers, step = 2, 12, time.Millisecond
	simulate(t, flow.Config{Capacity: cores, Queue: flow.Unbounded, Wait: task.Forever}, func(rt task.Runtime, limit *flow.Limit) {
		ctx, computing := context.Background(), 0
		work := func(key flow.Key, steps uint64) {
			core := limit.Core(key)
			defer core.Leave()
			for range steps {
				if err := core.Take(ctx); err != nil || computing == cores {
					t.Errorf("%d compute already, and another got %v", computing, err)
				}
				computing++
				task.Sleep(ctx, rt, step)
				computing--
			}
		}
		task.Each(rt, workers+1, workers+1, func(i int) {
			if i < workers {
				work([]flow.Key{"greedy", "as greedy"}[i%2], 100+rt.Random()%100)
				return
			}
			task.Sleep(ctx, rt, time.Duration(rt.Random()%100)*step)
			began := rt.Elapsed()
			if work("modest", 1); rt.Elapsed()-began > 25*step {
				t.Errorf("a short job took %v", rt.Elapsed()-began)
			}
		})
	})
}

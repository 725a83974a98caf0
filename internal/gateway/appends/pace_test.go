package appends

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

const roundTime, runTime = 3 * time.Millisecond, 2 * time.Second

// runPaced gives a load a paced batcher in virtual time, whose batches are answered after a roundTime.
func runPaced(t *testing.T, load func(rt task.Runtime, write func())) (writes, batches int) {
	t.Helper()
	err := sim.NewWorld(1).Run(func(rt *sim.Process) {
		p := &pacer{rt: rt, gateways: func() int { return 1 }, writeTime: task.NewQuantile(2, moderatePace), at: paceAt}
		limits := smallLimits
		limits.Pace, limits.Enough = p.pace, p.enough
		batcher := task.NewBatcher(rt, limits, func(_ int, batch []task.Signal) {
			writes, batches = writes+len(batch), batches+1
			rt.AfterFunc(roundTime, func() {
				for _, answered := range batch {
					answered.Notify()
				}
			})
		})
		load(rt, func() {
			p.begin()
			defer p.end()
			answered := task.NewSignal()
			if batcher.Add(answered, 1); !rt.Wait(context.Background(), answered, roundTime+2*longestPace) {
				t.Error("a write was not answered")
			}
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	return writes, batches
}

func TestWritersThatWaitForTheirAnswersAreNotPaced(t *testing.T) {
	const rounds = int(runTime / roundTime)
	for _, writers := range []int{1, 2, 8, 17, 64} {
		writes, batches := runPaced(t, func(rt task.Runtime, write func()) {
			end := rt.Elapsed() + runTime
			task.Each(rt, writers, writers, func(int) {
				for task.Sleep(context.Background(), rt, task.Jitter(rt, roundTime/20)) && rt.Elapsed() < end {
					write()
				}
			})
		})
		t.Logf("%d writers made %d writes in %d batches", writers, writes, batches)
		// Only a light load can afford a batch for each write.
		if writes < writers*rounds*85/100 || float64(writes) > moderateLoad*runTime.Seconds() && batches > 3*rounds {
			t.Errorf("%d writers had time for %d rounds", writers, rounds)
		}
	}
}

func TestGatewaysWithUnlikeLoadsLeaveOnCommonBeats(t *testing.T) {
	if err := sim.NewWorld(1).Run(func(rt *sim.Process) {
		for requests := 1; requests <= 256; requests *= 4 {
			p := &pacer{rt: rt, gateways: func() int { return 4 }, gridTime: rt.Now, writeTime: task.NewQuantile(2, moderatePace), at: paceAt}
			for batch := range 400 {
				pace := p.pace(requests)
				grid := time.Duration(p.grid.Load())
				if next := rt.Now().Add(pace); batch > 200 && (grid < finestGrid || !next.Truncate(grid).Equal(next) || pace <= grid/4 || pace > grid*5/4) {
					t.Fatalf("batches of %d: the next leaves after %v, on a grid of %v", requests, pace, grid)
				}
				task.Sleep(context.Background(), rt, pace+task.Jitter(rt, finestGrid/2)) // Timers are late.
			}
		}
	}); err != nil {
		t.Fatal(err)
	}
}

func TestWritesThatComeAtTheirOwnRateKeepThePace(t *testing.T) {
	for _, rate := range []float64{5000, 20_000} {
		_, batches := runPaced(t, func(rt task.Runtime, write func()) {
			chance := rand.New(rand.NewPCG(1, 2))
			for end := rt.Elapsed() + runTime; rt.Elapsed() < end; rt.Go(write) {
				task.Sleep(context.Background(), rt, time.Duration(chance.ExpFloat64()/rate*float64(time.Second)))
			}
		})
		paced := int(runTime / paceAt(rate, moderatePace))
		if t.Logf("%.0f a second left in %d batches", rate, batches); batches > paced*3/2 {
			t.Errorf("the pace allows %d batches, and a few more while it finds the load", paced)
		}
	}
}

func TestEachWriteOfAShortBatchAddsToTheLoad(t *testing.T) {
	for writes, want := range map[int64]time.Duration{1: 0, 20: paceAt(20_000, moderatePace), 120: fullBatch * time.Second / 120_000, 400: finestGrid} {
		if err := sim.NewWorld(1).Run(func(rt *sim.Process) {
			p := &pacer{rt: rt, gateways: func() int { return 1 }, writeTime: task.NewQuantile(2, moderatePace), at: paceAt}
			var pace time.Duration
			for range 1000 {
				task.Sleep(context.Background(), rt, time.Millisecond)
				p.furtherWrites.Add(writes - 1)
				pace = p.pace(1)
			}
			if (pace - want).Abs() > want/100 {
				t.Errorf("1,000 requests a second of %d writes have a pace of %v", writes, pace)
			}
		}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAHeavyLoadHasTheLongestPace(t *testing.T) {
	for _, load := range []float64{heavyLoad, 2 * heavyLoad} {
		if pace := paceAt(load, moderatePace); pace != longestPace {
			t.Errorf("%v writes a second have a pace of %v", load, pace)
		}
	}
}

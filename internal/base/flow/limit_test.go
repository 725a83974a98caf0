package flow_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

const capacity = 25_600

var waitForever = flow.Config{Capacity: capacity, Queue: flow.Unbounded, Wait: task.Forever}

// simulate runs a script in virtual time under several seeds. A deadlock fails it, and
// so does anything that is still held afterwards.
func simulate(t *testing.T, config flow.Config, script func(rt task.Runtime, limit *flow.Limit)) {
	t.Helper()
	for seed := range uint64(20) {
		err := sim.NewWorld(seed).Run(func(rt *sim.Process) {
			limit := flow.NewLimit(rt, config)
			script(rt, limit)
			if usage := limit.Usage(); usage.Held != 0 || usage.Waiting != 0 {
				t.Errorf("seed %d left %+v", seed, usage)
			}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// hoard takes all that a key can get, and keeps it.
func hoard(limit *flow.Limit, key flow.Key) *flow.Claim {
	claim := limit.Claim(key)
	for claim.TryGrow(1) {
	}
	return &claim
}

func TestOneKeyGetsMostAndLeavesRoomForThirtyMore(t *testing.T) {
	limit := flow.NewLimit(task.System(), flow.Config{Capacity: capacity, OperatorRoom: 10})
	shares := []int64{capacity * 70 / 100, capacity * 14 / 100}
	for i := range 33 {
		want := int64(capacity / 256)
		if i < len(shares) {
			want = shares[i]
		}
		if held := hoard(limit, flow.Key(fmt.Sprint(i))).Held(); held < want {
			t.Fatalf("key %d got %d, want %d", i+1, held, want)
		}
	}
	for i := 0; hoard(limit, flow.Key(fmt.Sprint("more", i))).Held() > 0; i++ {
	}
	if held := limit.Usage().Held; held != capacity {
		t.Errorf("all keys together hold %d of %d", held, capacity)
	}
	if held := hoard(limit, flow.Operator).Held(); held != 10 {
		t.Errorf("the operator got %d of a full limit", held)
	}
}

func TestKeysThatKeepAskingGetEqualShares(t *testing.T) {
	simulate(t, waitForever, func(rt task.Runtime, limit *flow.Limit) {
		const weight, few, many = capacity / 100, 60, 600
		served := map[flow.Key]int{}
		task.Each(rt, few+many, few+many, func(i int) {
			key := flow.Key("many")
			if i < few {
				key = "few"
				task.Sleep(t.Context(), rt, time.Second)
			}
			for rt.Elapsed() < 20*time.Second {
				claim, _ := limit.Acquire(t.Context(), key, weight)
				task.Sleep(t.Context(), rt, 500*time.Millisecond+task.Jitter(rt, 100*time.Millisecond))
				if claim.Release(); rt.Elapsed() > 5*time.Second && rt.Elapsed() < 20*time.Second {
					served[key]++
				}
			}
		})
		if served["few"] < served["many"]*9/10 {
			t.Errorf("served %v", served)
		}
	})
}

func TestWaitersOfOneKeyAreServedInOrder(t *testing.T) {
	simulate(t, flow.Config{Capacity: 4, Queue: 4, Wait: task.Forever}, func(rt task.Runtime, limit *flow.Limit) {
		var order []int
		weights := []int64{3, 4, 1, 4, 1}
		task.Each(rt, len(weights), len(weights), func(i int) {
			task.Sleep(t.Context(), rt, time.Duration(i)*time.Millisecond)
			claim, _ := limit.Acquire(t.Context(), flow.NoKey, weights[i])
			order = append(order, i)
			task.Sleep(t.Context(), rt, time.Second)
			claim.Release()
		})
		if !slices.IsSorted(order) {
			t.Errorf("served in the order %v", order)
		}
	})
}

func TestQueueAndWaitAreBoundedForEachKey(t *testing.T) {
	simulate(t, flow.Config{Capacity: capacity, Queue: 3, Wait: time.Second}, func(rt task.Runtime, limit *flow.Limit) {
		defer hoard(limit, "hog").Release()
		began, waited := rt.Elapsed(), map[time.Duration]int{}
		task.Each(rt, 11, 11, func(i int) {
			if i == 0 {
				task.Sleep(t.Context(), rt, time.Millisecond)
				claim, ok := limit.TryAcquire("newcomer", capacity/8)
				if claim.Release(); !ok {
					t.Error("a newcomer had to wait behind another key's queue")
				}
			} else if _, err := limit.Acquire(t.Context(), "hog", 1); errors.Is(err, flow.ErrOverloaded) {
				waited[(rt.Elapsed()-began).Round(time.Second)]++
			}
		})
		if waited[0] != 7 || waited[time.Second] != 3 {
			t.Errorf("were refused after %v", waited)
		}
	})
}

func TestAWaiterThatGivesUpLetsTheNextGoOn(t *testing.T) {
	simulate(t, waitForever, func(rt task.Runtime, limit *flow.Limit) {
		held, _ := limit.Acquire(t.Context(), flow.NoKey, 1)
		defer held.Release()
		ctx, cancel := rt.WithTimeout(t.Context(), time.Second)
		defer cancel()
		task.All(rt, func() {
			if _, err := limit.Acquire(ctx, flow.NoKey, capacity); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the wait ended with %v", err)
			}
		}, func() {
			task.Sleep(t.Context(), rt, time.Millisecond)
			claim, _ := limit.Acquire(t.Context(), flow.NoKey, 1)
			claim.Release()
		})
	})
}

func TestClaimsThatGrowInStepsAllFinishWithinTheBound(t *testing.T) {
	const claims, steps, step = 200, 8, capacity / 64
	for _, keys := range [][]flow.Key{{flow.NoKey}, {"a"}, {"a", "b", "c", flow.NoKey}} {
		simulate(t, waitForever, func(rt task.Runtime, limit *flow.Limit) {
			task.Each(rt, claims, claims, func(i int) {
				claim := limit.Claim(keys[i%len(keys)])
				defer claim.Release()
				for range steps {
					err := claim.Grow(t.Context(), step)
					if held := limit.Usage().Held; err != nil || held > capacity+steps*step {
						t.Errorf("%v, with %d held", err, held)
					}
					task.Sleep(t.Context(), rt, time.Second+task.Jitter(rt, time.Second))
				}
			})
		})
	}
}

func TestGrowingClaimsDoNotWaitForAnotherKeyThatSits(t *testing.T) {
	simulate(t, waitForever, func(rt task.Runtime, limit *flow.Limit) {
		defer hoard(limit, "hog").Release()
		task.Each(rt, 100, 100, func(int) {
			claim := limit.Claim("other")
			defer claim.Release()
			for range 8 {
				_ = claim.Grow(t.Context(), capacity/64) // It waits for ever, which fails the simulation.
				task.Sleep(t.Context(), rt, time.Second)
			}
		})
	})
}

func BenchmarkAcquireAndRelease(b *testing.B) {
	limit := flow.NewLimit(task.System(), waitForever)
	busy, _ := limit.Acquire(b.Context(), "key", 1)
	defer busy.Release()
	b.ReportAllocs()
	for b.Loop() {
		claim, _ := limit.Acquire(b.Context(), "key", 1)
		claim.Release()
	}
}

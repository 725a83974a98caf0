package node

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// The runtime returns memory when the goal falls by a tenth, and when the heap comes within a twentieth of the limit.
func TestTheHeapsGoalNeverMakesTheRuntimeReturnMemoryUnderASteadyLoad(t *testing.T) {
	const mib = 1 << 20
	random := rand.New(rand.NewPCG(1, 2))
	var goal heapGoal
	limit, before := float64(metaMemoryLimit(0)+roomForHotFiles(1<<30)), 0.0
	for second := range 1000 {
		s := heapState{at: time.Duration(second) * time.Second, limitBytes: limit, cost: 0.3 * random.Float64()}
		s.liveBytes, s.garbagePerSecond = float64(500+random.IntN(300))*mib, float64(20+random.IntN(200))*mib
		headroom := goal.next(s)
		if now := s.liveBytes + headroom; now < 0.95*before || now > 0.85*limit || headroom < 3*s.garbagePerSecond {
			t.Fatalf("second %d: the goal went from %.0f to %.0f MiB with %+v", second, before/mib, now/mib, s)
		}
		before = s.liveBytes + headroom
	}
	if headroom := goal.next(heapState{at: time.Hour, liveBytes: 100 * mib, limitBytes: limit}); headroom != 50*mib {
		t.Errorf("an idle node keeps %.0f MiB for garbage", headroom/mib)
	}
}

// The runtime also returns memory if the goal falls by a tenth in many small steps.
func TestTheGoalStaysNearItsPeakWhileALoadLastsAndFallsAfterIt(t *testing.T) {
	const mib, checkpointSeconds = 1 << 20, 15
	random := rand.New(rand.NewPCG(5, 6))
	var goal heapGoal
	var limit metaLimit
	s, peak := heapState{cost: 0.3}, 0.0
	step := func(liveMiB, garbageMiB int, imageBytes int64) float64 {
		s.at, s.liveBytes, s.garbagePerSecond = s.at+time.Second, float64(liveMiB)*mib, float64(garbageMiB)*mib
		s.limitBytes = float64(limit.next(int64(s.liveBytes)+100*mib, imageBytes))
		return s.liveBytes + goal.next(s)
	}
	for second := range 3600 {
		garbage := 120 + random.IntN(30)
		if second%60 == 0 {
			garbage *= 2
		}
		now := step(650+20*(second%checkpointSeconds)+random.IntN(20), garbage, 1<<30)
		if peak = max(peak, now); now < 0.92*peak || s.limitBytes > 2560*mib {
			t.Fatalf("second %d: the goal is %.0f MiB after %.0f, with %+v", second, now/mib, peak/mib, s)
		}
	}
	for range 120 {
		step(500, 1, 1<<30)
	}
	if now := step(500, 1, 1<<30); now > 900*mib || limit.next(500*mib, 0) != metaMemoryLimit(0) {
		t.Errorf("two minutes after the load the goal is %.0f MiB, and the limit goes by %.0f", now/mib, limit.usedBytes/mib)
	}
}

// The model's runtime collects when nine tenths of the room for garbage are used.
func TestNoCollectionStartsOverdueUnderALoad(t *testing.T) {
	const mib = 1 << 20
	random := rand.New(rand.NewPCG(3, 4))
	var goal heapGoal
	s := heapState{limitBytes: float64(metaMemoryLimit(0) + roomForHotFiles(1<<30)), liveBytes: 500 * mib, cost: 0.3}
	percent, garbage, lowered := 50, 0.0, 0
	room := func() float64 { return s.liveBytes * float64(percent) / 100 }
	for second := range 5000 {
		s.at, s.garbagePerSecond = time.Duration(second)*time.Second, float64(80+random.IntN(100))*mib
		if garbage += s.garbagePerSecond; garbage >= 0.9*room() {
			garbage, s.liveBytes, s.justCollected = 0, float64(450+random.IntN(200))*mib, true
		}
		before := percent
		if percent = s.nextPercent(percent, goal.next(s)); garbage >= 0.9*room() {
			t.Fatalf("second %d: %.0f MiB of garbage have room for %.0f", second, garbage/mib, room()/mib)
		}
		if s.justCollected = false; percent < before {
			lowered++
		}
	}
	if s.garbagePerSecond = mib; lowered == 0 || s.nextPercent(300, s.liveBytes/2) != 50 {
		t.Errorf("the goal fell %d times under the load, and must fall at once without it", lowered)
	}
}

func TestThePacerHearsOfEachCollection(t *testing.T) {
	collected := task.NewSignal()
	afterEachCollection(t.Context(), collected)
	for heard := 0; heard < 3; {
		runtime.GC()
		if task.System().Wait(t.Context(), collected, 10*time.Millisecond) {
			heard++
		}
	}
}

func TestAFewHotFilesLeaveAMetaNodesLimitAsItIs(t *testing.T) {
	if few, many := roomForHotFiles(3<<20), roomForHotFiles(1<<40); few != 0 || many != 1<<30 {
		t.Errorf("the room is %d for few, and %d for very many", few, many)
	}
}

package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// heapGoal decides at which size the heap is collected (journal/the-stalls-of-a-full-heap.md). Requests wait for collections, so the
// room for garbage goes by what one costs and by how fast garbage comes, and not by the heap's size. Requests also wait
// for page faults. The runtime returns memory whenever the goal falls or the memory limit is near, so the goal is kept steady, and clear of that.
type heapGoal struct {
	bytes float64
	at    time.Duration
}

// heapState is what a heapGoal goes by.
type heapState struct {
	at                                      time.Duration
	liveBytes, limitBytes, garbagePerSecond float64
	// cost is the CPU seconds of a recent collection.
	cost float64
	// crowded is set if there are many connections or goroutines. Each has a stack or a dozen objects to scan.
	crowded bool
	// justCollected is set if a collection has ended since the last state.
	justCollected bool
}

// loadedHalfLife is how slowly a node gives memory back while its load lasts. What it gives back it must fault in again, as small
// pages and as fast as it allocates (journal/the-leaders-pause.md).
const loadedHalfLife = 30 * time.Minute

// collectsOften reports whether garbage soon fills some room.
func (s heapState) collectsOften(headroomBytes float64) bool {
	const seconds = 20
	return seconds*s.garbagePerSecond > headroomBytes
}

// next returns the room for garbage.
func (g *heapGoal) next(s heapState) (headroomBytes float64) {
	const (
		usualHeadroomBytes        = 320 << 20
		headroomBytesPerCPUSecond = 1 << 30
		// A starved machine makes any collection look dear.
		mostHeadroomBytes = 3 << 29
		// A collection delays requests for 20 ms or more, which must be seldom enough for their p99.
		secondsBetweenCollections = 6
		// The runtime returns memory from 95 % of the limit on, and counts its own tables and the gaps between objects too.
		usableShare = 0.8
	)
	halfLife := time.Minute
	if s.collectsOften(g.bytes - s.liveBytes) {
		halfLife = loadedHalfLife
	}
	headroom, least := s.liveBytes/2, s.liveBytes/2 // A small heap without many stacks is mostly buffers.
	if s.liveBytes > usualHeadroomBytes || s.crowded {
		headroom, least = max(s.cost*headroomBytesPerCPUSecond, secondsBetweenCollections*s.garbagePerSecond), usualHeadroomBytes
		kept := g.bytes*math.Exp2(-float64(s.at-g.at)/float64(halfLife)) - s.liveBytes
		headroom = min(max(headroom, kept), mostHeadroomBytes, usableShare*s.limitBytes-s.liveBytes)
	}
	headroom = max(headroom, least)
	g.bytes, g.at = s.liveBytes+headroom, s.at
	return headroom
}

// nextPercent returns the runtime's percentage for some room, given the present one.
//
// A collection starts ahead of the goal. If the goal falls to where the heap is, one starts that is overdue, and all requests
// stop to help with it (journal/the-leaders-pause.md). So while collections are frequent, it falls only just after one.
func (s heapState) nextPercent(present int, headroomBytes float64) int {
	const mostPercent, tolerance = 600, 0.05
	wanted := min(int(math.Ceil(100*headroomBytes/s.liveBytes)), mostPercent)
	frequent := s.collectsOften(s.liveBytes * float64(present) / 100)
	if wanted < present && frequent && !s.justCollected || math.Abs(float64(wanted-present)) <= tolerance*float64(100+present) {
		return present
	}
	return wanted
}

// paceCollector has the runtime follow a heapGoal. That takes a percentage of what is live, and so must be told anew after each collection.
func paceCollector(ctx context.Context, rt task.Runtime, connections func() int) {
	const manyGoroutines, manyConnections = 1000, 500
	// GOGC is unset by default, as it turns this pacing off and a high value costs memory: with 400, a meta node
	// took up to 10.4 GiB while loading (journal/many-machines.md). It gained little: in one trial the p99 went from 29-114
	// ms to 20-109 ms (journal/many-machines.md). Set it only on a host with memory to spare.
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	var goal heapGoal
	var s heapState
	cycles, spent, allocated, allocatedAt := uint64(0), 0.0, samples[3].Value.Uint64(), rt.Elapsed()
	percent, collected := 50, task.NewSignal()
	debug.SetGCPercent(percent)
	for afterEachCollection(ctx, collected); ctx.Err() == nil; rt.Wait(ctx, collected, task.ToGrain(rt, time.Second)) {
		metrics.Read(samples)
		s.at, s.liveBytes, s.limitBytes = rt.Elapsed(), float64(samples[0].Value.Uint64()+1), float64(samples[4].Value.Uint64())
		s.crowded = runtime.NumGoroutine() >= manyGoroutines || connections() >= manyConnections
		nowCycles, nowSpent := samples[1].Value.Uint64(), samples[2].Value.Float64()
		if s.justCollected = nowCycles > cycles; s.justCollected {
			s.cost, cycles, spent = (s.cost+(nowSpent-spent)/float64(nowCycles-cycles))/2, nowCycles, nowSpent
		}
		if passed, now := s.at-allocatedAt, samples[3].Value.Uint64(); passed >= time.Second/2 {
			s.garbagePerSecond, allocated, allocatedAt = float64(now-allocated)/passed.Seconds(), now, s.at
		}
		if wanted := s.nextPercent(percent, goal.next(s)); wanted != percent { // Each change stops the world.
			percent = wanted
			debug.SetGCPercent(percent)
		}
	}
}

// afterEachCollection notifies a signal, until ctx ends.
func afterEachCollection(ctx context.Context, collected task.Signal) {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		if collected.Notify(); ctx.Err() == nil {
			afterEachCollection(ctx, collected)
		}
	}, struct{}{})
}

// limitGarbage keeps garbage from taking a node beyond its stated memory. The pacer
// cannot do that alone: it sets a percentage once a second, and under attack the heap to
// which that applies grows tenfold in less. The limit rises with what is really in use,
// because the collector would run without pause if that came near it.
func limitGarbage(ctx context.Context, rt task.Runtime, limitAt func(usedBytes int64) int64) {
	// GOMEMLIMIT is unset by default, as it replaces this limit by a fixed one, near which the collector runs
	// without pause (journal/admission.md). Set it to hold a node to a limit of your own. No gain over this limit
	// was measured.
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	// The limit also counts the runtime's own tables and the gaps between objects, which can take all of the room for garbage.
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/metadata/mspan/inuse:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
	}
	limit := limitAt(0)
	debug.SetMemoryLimit(limit)
	task.Every(ctx, rt, time.Second, func() {
		metrics.Read(samples)
		var used int64
		for _, sample := range samples {
			used += int64(sample.Value.Uint64())
		}
		if wanted := limitAt(used); wanted != limit { // Each change stops the world.
			limit = wanted
			debug.SetMemoryLimit(limit)
		}
	})
}

// memoryLimit is the memory at which a gateway collects its garbage, whatever the pacer says.
func memoryLimit(usedBytes int64) int64 {
	const leastBytes, spareBytes, stepBytes = 3 << 29, 256 << 20, 128 << 20
	return max(leastBytes, (usedBytes+usedBytes/4+spareBytes)/stepBytes*stepBytes)
}

// metaMemoryLimit is that of a meta node. Once what is in use nears the stated memory, the room
// for garbage grows again, as frequent collections of a large heap would slow every request.
func metaMemoryLimit(usedBytes int64) int64 {
	const leastBytes, spareBytes, stepBytes = 960 << 20, 128 << 20, 32 << 20
	return leastBytes + 2*max(usedBytes+spareBytes-leastBytes, 0)/stepBytes*stepBytes
}

// roomForHotFiles is what a meta node may take beyond its limit. A steady load on many files fills its heap with their
// records, which are dear to scan. Within the limit alone it would be collected more than once a second.
func roomForHotFiles(imageBytes int64) int64 {
	const factor, stepBytes, mostBytes = 32, 128 << 20, 1 << 30
	return min(factor*imageBytes/stepBytes*stepBytes, mostBytes)
}

// metaLimit adds those two. What is in use falls by a third at each checkpoint, so with many hot files the limit goes by its recent peak.
type metaLimit struct{ usedBytes float64 }

// next is called once a second.
func (l *metaLimit) next(usedBytes, imageBytes int64) int64 {
	room := roomForHotFiles(imageBytes)
	if room == 0 {
		l.usedBytes = 0
	}
	l.usedBytes = max(float64(usedBytes), l.usedBytes*math.Exp2(-1/loadedHalfLife.Seconds()))
	return metaMemoryLimit(int64(l.usedBytes)) + room
}

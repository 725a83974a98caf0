package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
)

// timerSlack slows down the runtime's polling. Its monitor thread (sysmon) sleeps 20 µs at a time while any
// goroutine runs or waits for the disk, and a thread that looks for work sleeps 3 µs. At light load, waking from those sleeps
// is a quarter of a node's CPU. The price is that timers are late by up to this much, and that a goroutine
// in a system call keeps its place among the GOMAXPROCS for twice as long as this.
const timerSlack = time.Millisecond

// tuneRuntime fits Go's runtime to a role, unless the environment already does.
// The result must be kept alive.
func tuneRuntime(role config.Role) (ballast []byte) {
	task.SetTimerSlack(timerSlack)
	// Work comes in bursts, and each burst wakes every idle thread that there is. But a thread that
	// waits for the disk counts too, so even the smallest machine needs a few.
	const fewestThreads = 4
	threads := map[config.Role]int{config.Gateway: 16, config.Meta: 8, config.Store: 8, config.Repacker: 8}[role]
	available := max(runtime.GOMAXPROCS(0), fewestThreads)
	if role == config.Repacker {
		// Files come due in waves, and each would take all cores from a node on the same machine. A repacker has no disk to wait for.
		available = max(runtime.GOMAXPROCS(0)/2, 1)
	}
	// GOMAXPROCS is unset by default, as it overrides these numbers and turns off paceThreads. Set it to give a
	// node more threads on a large host of its own (docs/deploy.md); that gain was not measured. For an idle
	// cluster, a value of 1 saved only a quarter of the CPU (journal/idle-cost.md).
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(threads, available))
	}
	if role == config.Gateway {
		task.ReserveDescriptors()
	}
	// Little is live and much passes through, so the collector would run all the time.
	// It counts these bytes as live, though they are never touched and take no memory.
	if role == config.Store {
		ballast = make([]byte, 16<<20)
	} else {
		ballast = make([]byte, 64<<20)
	}
	// A busy meta node's heap grows to about 2 GiB, and the large tables that come last need huge pages most.
	if heapBytes := map[config.Role]int{config.Gateway: 1 << 30, config.Meta: 3 << 30}[role]; heapBytes > 0 {
		task.PreferHugePages(heapBytes)
	}
	return ballast
}

// paceCollector sets the heap's headroom by what a collection costs, and not by the
// heap's size, since requests wait for collections. A meta node's heap may be mostly
// bytes, which cost nothing; a gateway's is small, but every connection has a stack or, in the event loop, a dozen objects.
func paceCollector(ctx context.Context, rt task.Runtime, role config.Role, connections func() int) {
	const (
		manyGoroutines, manyConnections = 1000, 500
		usualHeadroomBytes              = 320 << 20
		headroomBytesPerCPUSecond       = 1 << 30
		// A starved machine makes any collection look dear.
		mostHeadroomBytes = 3 << 29
		// Scanning those delays a gateway's requests, by 20 ms or more if they have stacks, which must be seldom enough for their p99.
		secondsBetweenScans = 6
	)
	// GOGC is unset by default, as it turns this pacing off and a high value costs memory: with 400, a meta node
	// took up to 10.4 GiB while loading (journal/many-machines.md). It gained little: in one trial the p99 went from 29-114
	// ms to 20-109 ms (journal/many-machines.md). Set it only on a host with memory to spare.
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/gc/heap/allocs:bytes"},
	}
	var cycles uint64
	var spent, cost float64
	metrics.Read(samples)
	allocated, percent := samples[3].Value.Uint64(), 50
	debug.SetGCPercent(percent)
	task.Every(ctx, rt, time.Second, func() {
		metrics.Read(samples)
		live, nowCycles, nowSpent := float64(samples[0].Value.Uint64()+1), samples[1].Value.Uint64(), samples[2].Value.Float64()
		if nowCycles > cycles {
			cost = (cost + (nowSpent-spent)/float64(nowCycles-cycles)) / 2
			cycles, spent = nowCycles, nowSpent
		}
		headroom := live / 2 // A small heap without many stacks is mostly buffers.
		if live > usualHeadroomBytes {
			headroom = min(max(cost*headroomBytesPerCPUSecond, usualHeadroomBytes), mostHeadroomBytes)
		}
		lately := float64(samples[3].Value.Uint64() - allocated)
		if allocated = samples[3].Value.Uint64(); runtime.NumGoroutine() >= manyGoroutines || connections() >= manyConnections {
			if headroom = max(headroom, usualHeadroomBytes); role == config.Gateway {
				headroom = max(headroom, min(secondsBetweenScans*lately, mostHeadroomBytes))
			}
		}
		if wanted := min(max(int(math.Ceil(4*headroom/live)), 1), 24) * 25; wanted != percent { // Each change stops the world.
			percent = wanted
			debug.SetGCPercent(percent)
		}
	})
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

package node

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// Work comes in batches, and Go spreads each over all the threads that it may use. Under a light load,
// waking them costs as much as the work, so a node then uses only two. Under a heavy
// one it uses all: fewer would save little, and lengthen the slowest requests.
const (
	// With one thread, any long job would hold up all requests.
	lightThreads = 2
	// A load is light while it takes between these numbers of cores. Below that there is nothing
	// to save, and all threads stay ready for a load that starts at its full rate.
	idleCores, lightCores = 0.05, 1.1
	// Goroutines are crowded if over a tenth of them wait longer than this for a thread.
	crowdedWait = 5 * time.Millisecond
	// samplePause is about how long a flood waits for threads. Were it much longer, the queue would be taken for an overload.
	samplePause = task.Grain / 4
	// calmSamples is for how many samples in a row a load must have been light. Each change stops the world.
	calmSamples = 40
)

// threadCount decides how many threads run Go code.
type threadCount struct {
	most int
	// cores is how many were used over about the last four samples.
	cores float64
	// calm counts the latest samples that found a light load.
	calm int
}

// sample takes in how many cores were used since the last sample, and returns the number of threads. Few
// cores are no light load if the machine had no more to give, which shows in goroutines being crowded.
func (c *threadCount) sample(cores float64, crowded bool) int {
	c.cores += (cores - c.cores) / 4
	if c.calm++; crowded || c.idle() || c.cores > lightCores {
		c.calm = 0
	}
	if c.calm < calmSamples {
		return c.most
	}
	return min(lightThreads, c.most)
}

func (c *threadCount) idle() bool { return c.cores < idleCores }

// pause is the time until the next sample. An idle node wakes only when it would anyway.
func (c *threadCount) pause(rt task.Runtime) time.Duration {
	if c.idle() {
		return task.ToGrain(rt, task.Grain)
	}
	return samplePause
}

// paceThreads lowers GOMAXPROCS while the load is light.
func paceThreads(ctx context.Context, rt task.Runtime) {
	// Unset by default: tuneRuntime says why, and when to set it (journal/idle-cost.md).
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	count := threadCount{most: runtime.GOMAXPROCS(0)}
	waits := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	for last := readEffort(rt, waits); task.Sleep(ctx, rt, count.pause(rt)); {
		next := readEffort(rt, waits)
		threads := count.sample(float64(next.cpu-last.cpu)/float64(next.at-last.at), 10*(next.longWaits-last.longWaits) > next.waits-last.waits)
		runtime.GOMAXPROCS(threads) // It returns at once if that is no change.
		last = next
	}
}

// effort is what a process has done up to a moment.
type effort struct {
	at, cpu time.Duration
	// waits counts the times that a goroutine was sampled on getting a thread.
	waits, longWaits uint64
}

func readEffort(rt task.Runtime, waits []metrics.Sample) effort {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail.
	e := effort{at: rt.Elapsed(), cpu: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	metrics.Read(waits)
	histogram := waits[0].Value.Float64Histogram()
	for i, count := range histogram.Counts {
		if e.waits += count; histogram.Buckets[i] >= crowdedWait.Seconds() {
			e.longWaits += count
		}
	}
	return e
}

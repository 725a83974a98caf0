package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"fernhill.example/quarry/internal/task"
)

// Work comes in batches, and Go spreads each over all the threads that it may use. They are woken for
// it, look for more, and fetch the same memory into their caches. A few busy threads do the same work
// with much less CPU than many idle ones, so a node uses only as many as its load needs.
const (
	// With one thread, any long job would hold up all requests.
	fewestBusyThreads = 2
	// threadLoad is how busy the threads may be.
	threadLoad = 0.7
	// Goroutines are crowded if over a tenth of them wait longer than this for a thread.
	crowdedWait = 5 * time.Millisecond
	// calmLooks is for how many looks in a row a thread must have been spare. Each change stops the world.
	calmLooks = 40
	// lookPause is about how long a flood waits for threads. Were it much longer, the queue would be taken for an overload.
	lookPause = task.Grain / 4
	// A node that uses less than restingCores has nothing to save, and keeps all threads ready.
	restingCores = 0.05
)

// threadCount decides how many threads run Go code.
type threadCount struct {
	now, most int
	// cores is how many were used over about the last four looks.
	cores float64
	// calm counts the looks at which fewer would have done, and needed is the most that one of them asked for.
	calm, needed int
}

// look takes in how many cores were used since the last look. That is too few if the threads
// were not given a core when they wanted one, which shows in goroutines being crowded.
func (c *threadCount) look(cores float64, crowded bool) {
	c.cores += (cores - c.cores) / 4
	wanted := min(max(int(math.Ceil(c.cores/threadLoad)), fewestBusyThreads), c.most)
	if crowded || c.resting() {
		wanted = c.most
	}
	c.calm, c.needed = c.calm+1, max(c.needed, wanted)
	if wanted >= c.now || c.calm == calmLooks {
		c.now, c.calm, c.needed = c.needed, 0, 0
	}
}

func (c *threadCount) resting() bool { return c.cores < restingCores }

// pause is the time until the next look. A node at rest wakes only when it would anyway.
func (c *threadCount) pause(rt task.Runtime) time.Duration {
	if c.resting() {
		return task.ToGrain(rt, task.Grain)
	}
	return lookPause
}

// paceThreads keeps GOMAXPROCS at what the load needs, up to what it is now.
func paceThreads(ctx context.Context, rt task.Runtime) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	count := threadCount{now: runtime.GOMAXPROCS(0), most: runtime.GOMAXPROCS(0)}
	waits := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	for last := readEffort(rt, waits); task.Sleep(ctx, rt, count.pause(rt)); {
		next := readEffort(rt, waits)
		count.look(float64(next.cpu-last.cpu)/float64(next.at-last.at), 10*(next.longWaits-last.longWaits) > next.waits-last.waits)
		runtime.GOMAXPROCS(count.now) // It returns at once if that is no change.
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

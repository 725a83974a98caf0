package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// Work comes in batches, and Go spreads each over all the threads that it may use. Waking them, and moving each
// request's memory from one core's cache to another's, costs as much as the work. So a gateway uses only as
// many threads as its load keeps fairly busy (journal/the-gateways-hot-path.md).
const (
	// With one thread, any long job would hold up all requests.
	fewestBusyThreads = 2
	// Threads are meant to be busy for the first share of the time. At the second, half as many are added at once.
	busyShare, fullShare = 0.6, 0.9
	// Below this many cores there is nothing to save, and all threads stay ready for a load that starts at its full rate.
	idleCores = 0.05
	// Goroutines are crowded if over a tenth of them wait longer than this for a thread.
	crowdedWait = 5 * time.Millisecond
	// samplePause is about how long a flood waits for threads. Were it much longer, the queue would be taken for an overload.
	samplePause = task.Grain / 4
	// calmSamples is over how many samples a load is measured that has not filled the threads. Each change stops the world.
	calmSamples = 40
	// So many further connections since the threads were last set show that a load is about to begin, or has been held up (journal/the-first-second.md).
	arrivingConnections = 100
)

// threadCount decides how many threads run Go code.
type threadCount struct {
	threads, most int
	// cores is how many were used over about the last four samples.
	cores float64
	// calm counts the samples since the threads were last set, and calmCores sums their cores.
	calm      int
	calmCores float64
	// connections is how many are open, and fewestConnections the least since the threads were last set.
	connections, fewestConnections int
}

// noteConnections precedes a sample.
func (c *threadCount) noteConnections(open int) {
	c.connections, c.fewestConnections = open, min(c.fewestConnections, open)
}

// sample takes in how many cores were used since the last sample, and returns the number of threads. Few
// cores are no light load if the machine had no more to give, which shows in goroutines being crowded.
func (c *threadCount) sample(cores float64, crowded bool) int {
	c.cores += (cores - c.cores) / 4
	c.calm, c.calmCores = c.calm+1, c.calmCores+cores
	switch {
	case c.idle(), c.connections-c.fewestConnections >= arrivingConnections:
		c.threads = c.most
	case crowded:
		c.threads *= 2
	case cores > fullShare*float64(c.threads):
		c.threads += (c.threads + 1) / 2
	case c.calm < calmSamples:
		return c.threads
	default: // The mean alone would take threads from a load that has just begun.
		c.threads = max(int(math.Ceil(max(c.calmCores/calmSamples/busyShare, c.cores/fullShare))), fewestBusyThreads)
	}
	c.threads, c.calm, c.calmCores, c.fewestConnections = min(c.threads, c.most), 0, 0, c.connections
	return c.threads
}

func (c *threadCount) idle() bool { return c.cores < idleCores }

// pause is the time until the next sample. An idle node wakes only when it would anyway.
func (c *threadCount) pause(rt task.Runtime) time.Duration {
	if c.idle() {
		return task.ToGrain(rt, task.Grain)
	}
	return samplePause
}

// paceThreads has GOMAXPROCS follow the load.
func paceThreads(ctx context.Context, rt task.Runtime, connections func() int) {
	// Unset by default: tuneRuntime says why, and when to set it (journal/idle-cost.md).
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	count := threadCount{threads: runtime.GOMAXPROCS(0), most: runtime.GOMAXPROCS(0)}
	for last := readEffort(rt); task.Sleep(ctx, rt, count.pause(rt)); {
		next := readEffort(rt)
		count.noteConnections(connections())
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

func readEffort(rt task.Runtime) effort {
	e := effort{at: rt.Elapsed(), cpu: rt.CPUTime()}
	e.waits, e.longWaits = task.ThreadWaitsOver(crowdedWait)
	return e
}

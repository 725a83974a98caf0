package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	// DriverThreads are enough for 240,000 requests a second. More would spend
	// the machine's CPU on looking for work.
	DriverThreads = 10
	// DriverGCPercent spends memory on fewer collections, each of which makes requests late.
	DriverGCPercent = 400
	// DriverHeapBytes is about what a heavy load takes. In small pages, its first second would go to faults.
	DriverHeapBytes = 1 << 30
	// Connections is the usual bound on an open loop's requests in flight. Beyond it
	// requests wait in the schedule, and their latency runs.
	Connections = 8192
	// maxQueueing is how long a request waits so before it fails unsent.
	maxQueueing = 10 * time.Second
	// shortestSleep makes a fast loop send in small bursts, which saves wake-ups.
	// The delay counts as latency, and as the driver's lateness.
	shortestSleep = 500 * time.Microsecond
	// tolerableLateness is a tenth of the bound on append latency.
	tolerableLateness = appendP99Bound / 10
)

var errUnsent = errors.New("not sent: the requests before it were still unanswered ten seconds after it was due")

// allowConnections leaves some to spare. With none, every request that went to another
// gateway than the last one to answer would close a connection and open one.
func (s *session) allowConnections(inFlight int) {
	const mostSpare = 3072
	s.connections = inFlight
	s.gateway.KeepAtMost(inFlight + min(inFlight, mostSpare))
}

// prepareFor opens the connections that a rate needs at the latency which is allowed.
func (s *session) prepareFor(rate float64) {
	s.gateway.PaceDials()
	s.gateway.Prepare(min(s.connections, int(rate*appendP99Bound.Seconds())))
}

// operation makes a request, and returns when it was answered if it was.
type operation func() (answered time.Time, err error)

// offer runs an open loop: requests fall due at random, at the given mean rate a
// second, whatever became of those before. Latency counts from the due time.
func (m *meter) offer(ctx context.Context, rate float64, duration time.Duration, request operation) {
	inFlight := make(chan struct{}, m.connections)
	type turn struct{ due, ready time.Time }
	senders := task.NewWorkers(func(t turn) {
		lateness := time.Since(t.ready)
		answered, err := request()
		<-inFlight
		m.record(t.due, answered, lateness, err)
	})
	senders.MostIdle = m.connections
	defer senders.Stop()
	// Until heldUntil the cluster kept the driver waiting; later delay is the driver's own.
	var heldUntil time.Time
	for elapsed := 0.0; rate > 0 && ctx.Err() == nil; {
		if elapsed += rand.ExpFloat64() / (rate * m.highestPace); elapsed >= duration.Seconds() {
			return
		}
		if rand.Float64()*m.highestPace >= m.pace(elapsed) { // Thinning leaves the arrivals random at any pace.
			continue
		}
		due := m.start.Add(time.Duration(elapsed * float64(time.Second)))
		wait := time.Until(due)
		if wait > 0 && sleep(ctx, max(wait, shortestSleep)) != nil {
			return
		}
		if -wait > maxQueueing {
			m.record(due, time.Time{}, 0, errUnsent)
			continue
		}
		select {
		case inFlight <- struct{}{}:
		default:
			inFlight <- struct{}{}
			heldUntil = time.Now()
		}
		ready := due
		if heldUntil.After(due) {
			ready = heldUntil
			m.heldNanos.Add(int64(ready.Sub(due)))
		}
		senders.Start(turn{due, ready})
	}
}

// saturate runs a closed loop: each worker makes its next request as soon as its
// last one is answered.
func (m *meter) saturate(ctx context.Context, workers int, duration time.Duration, request operation) {
	var running sync.WaitGroup
	for range workers {
		running.Go(func() {
			for sent := time.Now(); sent.Sub(m.start) < duration && ctx.Err() == nil; sent = time.Now() {
				answered, err := request()
				m.record(sent, answered, 0, err)
			}
		})
	}
	running.Wait()
}

// processCPU returns the user and system time that this process has used.
func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// stolenCPU returns for how long this machine's cores have waited for its host's. It is zero where that is unknown.
func stolenCPU() time.Duration {
	const stealField, tick = 8, 10 * time.Millisecond
	stat, _ := os.ReadFile("/proc/stat")
	if fields := strings.Fields(string(stat)); len(fields) > stealField {
		ticks, _ := strconv.Atoi(fields[stealField])
		return time.Duration(ticks) * tick
	}
	return 0
}

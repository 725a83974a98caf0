package bench

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"fernhill.example/quarry/internal/base/task"
)

// histogram holds durations of up to two minutes, to within one percent.
type histogram struct{ micros *hdrhistogram.Histogram }

const (
	longestLatency = 2 * time.Minute
	latenessFigure = "driver_lateness_p99_ms"
)

func newHistogram() histogram {
	return histogram{hdrhistogram.New(1, longestLatency.Microseconds(), 2)}
}

func (h histogram) add(d time.Duration) {
	_ = h.micros.RecordValue(min(max(d, 0), longestLatency).Microseconds()) // it is in range
}

// percentile returns milliseconds.
func (h histogram) percentile(percent float64) float64 {
	return float64(h.micros.ValueAtPercentile(percent)) / 1e3
}

// meter keeps the outcomes of one kind of request by the second in which each
// was due, so that a fault shows where it struck and not where it cleared.
type meter struct {
	start   time.Time
	observe func(error)
	// weight is how many requests each one counts as: a batch, as its appends.
	weight int64
	// connections bounds an open loop's requests in flight, and pace multiplies its rate
	// at each moment, by highestPace at most.
	connections int
	pace        func(elapsedSeconds float64) float64
	highestPace float64

	// heldNanos sums up how long requests have waited for one of those connections.
	heldNanos atomic.Int64

	mu       task.BriefMutex
	seconds  []*counts
	lateness histogram // of the driver itself
	refusals histogram // from the due time to a 429
	// answers counts successes by the second in which they came, and not in which they were due.
	answers    []int64
	lastAnswer time.Duration
	// waited and late sum up the answered requests so far.
	waited, late tally
}

type counts struct {
	requests, failed, refused, unanswered int64
	latency                               histogram
	latest                                time.Duration // that the driver was
}

// Interval sums up the requests that were due in a stretch of a run.
type Interval struct {
	Second     int     `json:"second"` // since the report's start
	Requests   int64   `json:"requests"`
	Failed     int64   `json:"failed"`
	Refused    int64   `json:"refused,omitempty"`    // of those that failed, with 429
	Unanswered int64   `json:"unanswered,omitempty"` // of those that failed, with no success on a retry
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	P999       float64 `json:"p999_ms"`
	Max        float64 `json:"max_ms"`
	// DriverLate is the most of any latency that was the driver's own doing.
	DriverLate float64 `json:"driver_late_max_ms,omitempty"`
	// Histogram is a single second's microseconds, in HdrHistogram's compressed form.
	Histogram string `json:"histogram,omitempty"`
}

func newMeter(observe func(error)) *meter {
	return &meter{
		start: time.Now(), observe: observe, weight: 1, connections: Connections, pace: func(float64) float64 { return 1 }, highestPace: 2,
		lateness: newHistogram(), refusals: newHistogram(),
	}
}

// record notes a request. One that succeeded on a retry has both a latency and an
// error; one that has neither was not made.
func (m *meter) record(due, answered time.Time, lateness time.Duration, err error) {
	if answered.IsZero() && err == nil {
		return
	}
	m.observe(err)
	second := int(due.Sub(m.start) / time.Second)
	m.mu.Lock()
	defer m.mu.Unlock()
	at := m.at(second)
	at.requests += m.weight
	if err != nil {
		at.failed += m.weight
	}
	if !answered.IsZero() {
		at.latency.add(answered.Sub(due))
		m.waited.note(answered.Sub(due))
		m.late.note(lateness)
		m.countAnswer(answered.Sub(m.start))
	} else if at.unanswered += m.weight; overloaded(err) {
		at.refused += m.weight
		m.refusals.add(time.Since(due))
	}
	at.latest = max(at.latest, lateness)
	m.lateness.add(lateness)
}

func (m *meter) tallies() (waited, late, held tally) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.waited, m.late, tally{sum: time.Duration(m.heldNanos.Load()).Seconds(), count: m.waited.count}
}

func (m *meter) countAnswer(elapsed time.Duration) {
	second := int(elapsed / time.Second)
	m.lastAnswer = max(m.lastAnswer, elapsed)
	for len(m.answers) <= second {
		m.answers = append(m.answers, 0)
	}
	m.answers[second] += m.weight
}

func (m *meter) at(second int) *counts {
	for len(m.seconds) <= second {
		m.seconds = append(m.seconds, &counts{latency: newHistogram()})
	}
	return m.seconds[second]
}

func (m *meter) interval(from, seconds int) Interval {
	sum, latency := Interval{Second: from}, newHistogram()
	for second := from; second < from+seconds; second++ {
		m.mu.Lock()
		if second < len(m.seconds) {
			at := m.seconds[second]
			sum.Requests += at.requests
			sum.Failed += at.failed
			sum.Refused += at.refused
			sum.Unanswered += at.unanswered
			sum.DriverLate = max(sum.DriverLate, milliseconds(at.latest))
			latency.micros.Merge(at.latency.micros)
		}
		m.mu.Unlock()
	}
	sum.P50, sum.P99 = latency.percentile(50), latency.percentile(99)
	sum.P999, sum.Max = latency.percentile(99.9), latency.percentile(100)
	return sum
}

// took returns how long a load of a given duration lasted, which is longer if the cluster fell behind.
func (m *meter) took(duration time.Duration) time.Duration { return max(duration, m.lastAnswer) }

// total may be called once the requests have ended, as may publish.
func (m *meter) total() Interval { return m.interval(0, len(m.seconds)) }

func (m *meter) timeline() []Interval {
	timeline := make([]Interval, len(m.seconds))
	for second, at := range m.seconds {
		encoded, _ := at.latency.micros.Encode(hdrhistogram.V2CompressedEncodingCookieBase) // it fails only for another version
		timeline[second] = m.interval(second, 1)
		timeline[second].Histogram = string(encoded)
	}
	return timeline
}

// publishReads adds the reads that went alongside the report's timeline.
func (m *meter) publishReads(r *Report) Interval {
	total := m.total()
	r.Reads = m.timeline()
	r.figure("read_requests", float64(total.Requests))
	r.figure("read_failures", float64(total.Failed))
	r.figure("read_first_byte_p50_ms", total.P50)
	r.figure("read_first_byte_p99_ms", total.P99)
	return total
}

// publish makes these requests the report's timeline, adds their latencies under
// the given name, and returns their total.
func (m *meter) publish(r *Report, name string) Interval {
	r.Started, r.Timeline = m.start, m.timeline()
	worst := 0.0
	for second := range m.seconds {
		window := m.interval(second, 10)
		if second%10 == 0 {
			r.Overview = append(r.Overview, window)
		}
		if second == 0 || second+10 <= len(m.seconds) {
			worst = max(worst, window.P99)
		}
	}
	lateness := m.lateness.percentile(99)
	if lateness > milliseconds(tolerableLateness) {
		r.note("the driver itself was late, by %.1f ms at p99, which counts against the cluster: give the driver cores of its own", lateness)
	}
	total := m.total()
	r.figure(latenessFigure, lateness)
	r.figure(name+"_requests", float64(total.Requests))
	r.figure(name+"_failures", float64(total.Failed))
	r.figure(name+"_p50_ms", total.P50)
	r.figure(name+"_p99_ms", total.P99)
	r.figure(name+"_p999_ms", total.P999)
	r.figure(name+"_max_ms", total.Max)
	r.figure(name+"_worst_10s_p99_ms", worst)
	return total
}

func median[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[len(values)/2]
}

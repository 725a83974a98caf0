package metrics

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// PhaseMetric is the name of the histogram of Phases.
const PhaseMetric = "quarry_write_phase_duration_seconds"

// Phase is a part of a small write's way from its request to its answer.
type Phase int

// The first four follow each other in a gateway. The others are the leader's, and lie inside Commit.
const (
	// Gather lasts until the write's batch leaves.
	Gather Phase = iota
	// Stage lasts until three stores have the batch.
	Stage
	// Queue is the wait for a place among the commits that a shard is sent at once.
	Queue
	// Commit lasts until the shard's reply.
	Commit
	// Round is the wait for the next round.
	Round
	// Log lasts until the entry is committed and applied.
	Log
	// Apply is the end of Log, from the commit on.
	Apply
	// Witness is the wait for the panel after that.
	Witness
	phaseCount
)

func (p Phase) String() string {
	return [phaseCount]string{"gather", "stage", "queue", "commit", "round", "log", "apply", "witness"}[p]
}

// Phases has a histogram for each phase. Writes travel in batches, so one reading of the clock stands for many. The zero value is ready.
type Phases [phaseCount]struct {
	micros  atomic.Int64
	buckets [len(latencyBounds) + 1]atomic.Uint64
}

// Note counts a phase's time with a weight, such as the number of writes that it took so long for. A nil receiver counts nothing.
func (p *Phases) Note(phase Phase, took time.Duration, weight int) {
	if p != nil {
		bucket, _ := slices.BinarySearch(latencyBounds[:], took.Seconds())
		p[phase].buckets[bucket].Add(uint64(weight))
		p[phase].micros.Add(took.Microseconds() * int64(weight))
	}
}

func phaseDescription() *prometheus.Desc {
	return prometheus.NewDesc(PhaseMetric, "Time that changes spend in each phase. Those from round on lie inside commit, and apply inside log.", []string{"phase"}, nil)
}

// Describe is part of prometheus.Collector.
func (*Phases) Describe(out chan<- *prometheus.Desc) { out <- phaseDescription() }

// Collect leaves out the phases that have not occurred in this process.
func (p *Phases) Collect(out chan<- prometheus.Metric) {
	for phase := range phaseCount {
		own, buckets, count := &p[phase], map[float64]uint64{}, uint64(0)
		for i, bound := range latencyBounds {
			count += own.buckets[i].Load()
			buckets[bound] = count
		}
		if count += own.buckets[len(latencyBounds)].Load(); count > 0 {
			out <- prometheus.MustNewConstHistogram(phaseDescription(), count, float64(own.micros.Load())/1e6, buckets, phase.String())
		}
	}
}

package flow

import "time"

// A Shedder judges its writes in samples of sampleTime. A pause makes one long sample.
const sampleTime = 50 * time.Millisecond

// sample counts the writes of some time.
type sample struct {
	since, lasted            time.Duration
	begun, ended, late, slow int
	// most is the most that were in flight or unread.
	most int
	// latencies is the sum for those that have ended, and backlogWaits that of their waits before.
	latencies, backlogWaits time.Duration
}

func (s sample) perSecond(count int) float64 { return float64(count) / s.lasted.Seconds() }

func (s sample) rate() float64 { return s.perSecond(s.ended) }

func (s sample) latency() time.Duration { return s.latencies / time.Duration(s.ended) }

func (s sample) backlogWait() time.Duration { return s.backlogWaits / time.Duration(s.ended) }

// awake is its time, in which a pause counts little.
func (s sample) awake() time.Duration { return min(s.lasted, 2*sampleTime) }

// add sums up what has ended.
func (s *sample) add(other sample) {
	s.lasted, s.ended = s.lasted+other.lasted, s.ended+other.ended
	s.latencies, s.backlogWaits = s.latencies+other.latencies, s.backlogWaits+other.backlogWaits
}

// inFlightAt is how many writes are in flight at a rate if each takes so long, by Little's law.
func inFlightAt(rate float64, latency time.Duration) int {
	return max(int(rate*latency.Seconds()), leastLimit)
}

func scaled[T int | time.Duration](value T, factor float64) T { return T(factor * float64(value)) }

package meta

import (
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// A leader whose rounds follow each other faster than they commit puts its host on a cadence. The interval
// is the time that a commit takes by itself. So it costs an append no more than the network and the disks do, and
// machines that are short of CPU slow their own rounds down until they have recovered.
const (
	// Where commits are quicker than shortestCadence, the pace of merging saves as much.
	shortestCadence = 2500 * time.Microsecond
	longestCadence  = 6 * time.Millisecond
)

// roundTimes are the medians of a leader's recent rounds.
type roundTimes struct {
	// gap is the time from one to the next. Commit leaves out the wait for the cadence.
	gap, commit *task.Quantile
	lastAt      time.Duration
}

func newRoundTimes() *roundTimes {
	return &roundTimes{gap: task.NewQuantile(2, time.Millisecond), commit: task.NewQuantile(2, time.Millisecond)}
}

// begin takes in a round, and returns the cadence that the host should keep, or zero.
func (t *roundTimes) begin(now time.Duration) time.Duration {
	t.gap.Note(min(now-t.lastAt, 2*longestCadence))
	t.lastAt = now
	if commit := t.commit.Value(); commit >= max(t.gap.Value(), shortestCadence) {
		return commit
	}
	return 0
}

// end takes in how long a round took, and the cadence on which it began.
func (t *roundTimes) end(took, cadence time.Duration) {
	t.commit.Note(min(took-cadence, longestCadence))
}

// timeRound sets and returns the cadence for a round that is about to be proposed, and has one of its proposals report its time.
func (s *Server) timeRound(times *roundTimes, proposals []proposal) time.Duration {
	began := s.rt.Elapsed()
	cadence, sample := times.begin(began), &proposals[s.rt.Random()%uint64(len(proposals))]
	s.host.KeepCadence(cadence)
	done := sample.done
	sample.done = func(response *Response) {
		times.end(s.rt.Elapsed()-began, cadence)
		done(response)
	}
	return cadence
}

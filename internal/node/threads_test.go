package node

import "testing"

func TestThreadsRiseAtOnceAndFallOnlyAfterACalmTime(t *testing.T) {
	count := threadCount{threads: 10, most: 10}
	for _, step := range []struct {
		what    string
		samples int
		cores   float64
		crowded bool
		want    int
	}{
		{"at rest", 2 * calmSamples, 0.01, false, 10},
		{"nearly calm for long enough", calmSamples - 1, 0.5, false, 10},
		{"a light load", 1, 0.5, false, fewestBusyThreads},
		{"starved of cores", 1, 0.5, true, 4},
		{"still starved", 2, 0.5, true, 10},
		{"a light load again", calmSamples, 0.5, false, fewestBusyThreads},
		{"both threads busy", 1, 2, false, 3},
		{"a flood that fills whatever it gets", 3, 10, false, 10},
		{"a moderate load", calmSamples, 2.9, false, 5},
		{"the same goes on", 3 * calmSamples, 2.9, false, 5},
		{"light once more", calmSamples, 0.5, false, fewestBusyThreads},
		{"at rest again", calmSamples / 2, 0, false, 10},
		{"a light load for most of the time", calmSamples * 3 / 4, 0.5, false, 10},
		{"a heavy one for the rest", calmSamples / 4, 6, false, 7},
	} {
		threads := 0
		for range step.samples {
			threads = count.sample(step.cores, step.crowded)
		}
		if threads != step.want {
			t.Fatalf("%s: %d threads, want %d", step.what, threads, step.want)
		}
	}
}

// Opening connections is a light load, and the heavy one follows it at once.
func TestAllThreadsAreReadyWhileConnectionsArrive(t *testing.T) {
	count, open := threadCount{threads: fewestBusyThreads, most: 10, cores: 0.5}, 0
	for _, step := range []struct {
		what                   string
		samples, further, want int
	}{
		{"a trickle", 3 * calmSamples, 2, fewestBusyThreads},
		{"a wave begins", 2, 50, 10},
		{"it lasts", 3 * calmSamples, 50, 10},
		{"it has just ended", calmSamples - 1, 0, 10},
		{"no load has followed", 1, 0, fewestBusyThreads},
		{"they close", calmSamples / 2, -50, fewestBusyThreads},
		{"some come back", 2, 50, 10},
	} {
		for range step.samples {
			open += step.further
			count.noteConnections(open)
			count.sample(0.5, false)
		}
		if count.threads != step.want {
			t.Fatalf("%s: %d threads, want %d", step.what, count.threads, step.want)
		}
	}
}

package node

import "testing"

func TestThreadsRiseAtOnceAndFallOnlyAfterACalmTime(t *testing.T) {
	count := threadCount{most: 10}
	for _, step := range []struct {
		what    string
		samples int
		cores   float64
		crowded bool
		want    int
	}{
		{"at rest", 2 * calmSamples, 0.01, false, 10},
		{"nearly calm for long enough", calmSamples - 1, 0.5, false, 10},
		{"a light load", 1, 0.5, false, lightThreads},
		{"starved of cores", 1, 0.5, true, 10},
		{"a light load again", calmSamples, 0.5, false, lightThreads},
		{"both threads busy", 2, 2, false, 10},
		{"a heavy load", 2 * calmSamples, 2, false, 10},
		{"light once more", 2 * calmSamples, 0.5, false, lightThreads},
		{"at rest again", calmSamples / 2, 0, false, 10},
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

package node

import "testing"

func TestThreadsRiseAtOnceAndFallOnlyAfterACalmTime(t *testing.T) {
	count := threadCount{now: 10, most: 10}
	for _, step := range []struct {
		what    string
		looks   int
		cores   float64
		crowded bool
		want    int
	}{
		{"at rest", 2 * calmLooks, 0.01, false, 10},
		{"nearly calm for long enough", calmLooks - 1, 0.5, false, 10},
		{"a light load", 1, 0.5, false, fewestBusyThreads},
		{"both threads busy", 4, 2, false, 3},
		{"starved of cores", 1, 0.5, true, 10},
		{"a peak", calmLooks / 2, 3.4, false, 10},
		{"calm since the peak", calmLooks / 2, 1, false, 5},
		{"calm for longer", calmLooks, 1, false, 2},
		{"more than there is", calmLooks, 9.5, false, 10},
		{"a light load again", 3 * calmLooks, 0.5, false, 2},
		{"at rest again", calmLooks / 2, 0, false, 10},
	} {
		for range step.looks {
			count.look(step.cores, step.crowded)
		}
		if count.now != step.want {
			t.Fatalf("%s: %d threads, want %d", step.what, count.now, step.want)
		}
	}
	one := threadCount{now: 1, most: 1}
	if one.look(1, true); one.now != 1 {
		t.Errorf("%d threads on a machine of one core", one.now)
	}
}

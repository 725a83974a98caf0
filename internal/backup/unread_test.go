package backup

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestAFileWithLostBytesIsAskedForAgainWithoutAScan(t *testing.T) {
	for seed := range uint64(10) {
		_, s, job := newSpillingJob(t, seed)
		job.Archive.tableBytes, job.Warn = tableBytes, func(error) {}
		round := func() Summary {
			summary, err := job.Round(t.Context())
			must(t, err)
			return summary
		}
		round()
		s.lost = slices.Min(slices.Collect(maps.Keys(s.files)))
		s.append(s.lost)
		for range 6 {
			if summary := round(); summary.Scanned || !slices.Equal(summary.Unread, slices.Sorted(slices.Values(s.files[s.lost].names))) {
				t.Fatalf("seed %d: %+v, and the file has the names %v", seed, summary, s.files[s.lost].names)
			}
			for range 5 {
				s.change()
			}
			if s.random.IntN(2) == 0 {
				job.Close()
			}
		}
		round()
		s.lost = 0
		summary := round()
		if got, _ := restored(t, job.Archive, time.Time{}); summary.Scanned || summary.Unread != nil || !maps.Equal(got, s.byName()) {
			t.Errorf("seed %d: after %+v the backup has\n%.2000v, and the cluster\n%.2000v", seed, summary, got, s.byName())
		}
	}
}

package backup

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

// goBack has all nodes start from an earlier copy, and lets every file grow again.
func (s *source) goBack(files map[uint64]modelFile) {
	s.files = maps.Clone(files)
	s.feed, s.takeovers = append(s.feed, 0), append(s.takeovers, "")
	s.floor = len(s.feed)
	s.growAll()
}

func (s *source) growAll() {
	for _, id := range slices.Sorted(maps.Keys(s.files)) {
		for range s.random.IntN(3) {
			s.append(id)
		}
	}
}

func TestABackupJoinsNoTwoHistoriesOfAFile(t *testing.T) {
	for requests := range 12 { // So many of the round's requests come before the cluster goes back.
		t.Run(fmt.Sprint(requests), func(t *testing.T) {
			_, s, job := newSpillingJob(t, uint64(requests))
			job.Archive.tableBytes = tableBytes
			round := func() {
				_, err := job.Round(t.Context())
				must(t, err)
			}
			round()
			copied := maps.Clone(s.files)
			s.growAll()
			round()
			if s.growAll(); requests%2 == 0 {
				job.Close()
			}
			left := requests
			s.meanwhile = func() {
				if left--; left == -1 {
					s.goBack(copied)
				}
			}
			round()
			round()
			if got, _ := restored(t, job.Archive, time.Time{}); !maps.Equal(got, s.byName()) {
				t.Errorf("the backup has\n%.2000v, and the cluster\n%.2000v", got, s.byName())
			}
		})
	}
}

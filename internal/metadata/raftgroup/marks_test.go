package raftgroup

import (
	"errors"
	"log/slog"
	"testing"

	"fernhill.example/quarry/internal/base/disk"
)

// A leader replaces the last entry by one of an earlier term, and the power fails before or after the log has that.
func TestAPowerCutBetweenTheTwoWritesLeavesAFolderCurrent(t *testing.T) {
	for _, logged := range []bool{false, true} {
		dir, err := disk.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		start := func(log *replicaLog) (*marks, *Position) {
			m, err := openMarks(Config{Identity: dir, Logger: slog.New(slog.DiscardHandler)})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = m.close() })
			return m, m.reconcile(1, log)
		}
		log := &replicaLog{}
		m, _ := start(log)
		first := &Record{Group: 1, Term: 3, Vote: 2, FirstIndex: 1, Entries: []*Entry{{Term: 1}, {Term: 3}}}
		second := &Record{Group: 1, Term: 4, FirstIndex: 2, Entries: []*Entry{{Term: 2}}}
		log.add(first)
		if err := errors.Join(m.raise([]*Record{first}), m.lower([]*Record{second})); err != nil {
			t.Fatal(err)
		}
		if logged {
			log.add(second)
		}
		if _, forgotten := start(log); forgotten != nil {
			t.Errorf("a current log is taken to have ended at %v", forgotten)
		}
		empty := &replicaLog{}
		if _, forgotten := start(empty); forgotten.GetIndex() != 2 || empty.term != 3 || empty.vote != 2 {
			t.Errorf("an empty log is taken to have ended at %v, with term %d and vote %d", forgotten, empty.term, empty.vote)
		}
	}
}

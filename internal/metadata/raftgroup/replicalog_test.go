package raftgroup

import (
	"errors"
	"testing"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/raftgroup/wal"
)

func TestReplayJoinsRecordsAndRefusesAGap(t *testing.T) {
	logs := replicaLogs{}
	replay := func(record *Record) error { return logs.replay(rpc.Marshal(&Frame{Records: []*Record{record}})) }
	for index := uint64(1); index <= 4; index++ {
		record := &Record{Term: 1, Base: &Position{Index: 1, Term: 1}}
		if index > 1 {
			record = &Record{Term: 1, FirstIndex: index, Entries: []*Entry{{Term: 1}}}
		}
		if err := replay(record); err != nil || logs[0].lastIndex() != index {
			t.Fatalf("after frame %d: %+v, %v", index, logs[0], err)
		}
	}
	if err := replay(&Record{Term: 1, FirstIndex: 6, Entries: []*Entry{{Term: 1}}}); !errors.Is(err, wal.ErrMalformed) {
		t.Fatalf("a gap gave %v", err)
	}
}

// FuzzReplayFrame goes where no mutation of a file gets: behind a good checksum.
func FuzzReplayFrame(f *testing.F) {
	f.Add(rpc.Marshal(&Frame{Records: []*Record{
		{Base: &Position{Index: 5, Term: 2}, FirstIndex: 6, Entries: []*Entry{{Term: 2}, {Term: 3}}},
		{Commit: 6, FirstIndex: 7, Entries: []*Entry{{Term: 4}}},
	}}), uint64(6), uint64(2))
	f.Fuzz(func(t *testing.T, body []byte, index, term uint64) {
		logs := replicaLogs{}
		if logs.replay(body) != nil {
			return
		}
		for group, log := range logs {
			log.reconcile(&State{Index: index, Term: term})
			var copied replicaLog
			if !copied.add(log.checkpoint(group, index)) || copied.lastIndex() != log.lastIndex() || copied.baseIndex != index {
				t.Fatalf("the checkpoint of %+v gave %+v", log, copied)
			}
		}
	})
}

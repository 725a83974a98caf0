package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// storage shows a group's durable log to the Raft library, which calls it
// under the group's mutex.
type storage struct{ *group }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := &raftpb.HardState{Term: new(s.log.term), Vote: new(s.log.vote), Commit: new(s.log.commit)}
	return hard, membersOf(s.applied).confState(), nil
}

func (s storage) Entries(from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	if from <= s.log.baseIndex {
		return nil, raft.ErrCompacted
	}
	if to > s.log.lastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	const framingBytes = 32 // At least what the library counts beyond the data.
	entries := s.log.entries[from-s.log.baseIndex-1 : to-s.log.baseIndex-1]
	var size uint64
	for i, entry := range entries {
		if size += framingBytes + uint64(len(entry.data)); size > maxBytes && i > 0 {
			entries = entries[:i]
			break
		}
	}
	return newRaftEntries(from, len(entries), func(i int) loggedEntry { return entries[i] }), nil
}

func (s storage) Term(index uint64) (uint64, error) {
	if term, ok := s.log.termAt(index); ok {
		return term, nil
	}
	if index < s.log.baseIndex {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s storage) FirstIndex() (uint64, error) { return s.log.baseIndex + 1, nil }

func (s storage) LastIndex() (uint64, error) { return s.log.lastIndex(), nil }

// Snapshot only says that one can be had. The sender takes its own, later.
func (s storage) Snapshot() (*raftpb.Snapshot, error) { return toRaftSnapshot(s.applied), nil }

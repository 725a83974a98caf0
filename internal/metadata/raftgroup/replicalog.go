package raftgroup

import "slices"

// entryOverheadBytes is about what an entry costs in memory beyond its data.
const entryOverheadBytes = 128

// replicaLog mirrors in memory what one replica has made durable.
type replicaLog struct {
	term, vote, commit  uint64
	onceConfirmed       bool
	baseIndex, baseTerm uint64 // of the entry before the first
	entries             []loggedEntry
	// block has the data of the latest entries, and room for more.
	block []byte
}

// A host keeps some hundred thousand entries. As objects of their own they would be half of the
// garbage collector's work, so they lie side by side, and their data in blocks.
type loggedEntry struct {
	term uint64
	data []byte
	// bytesBefore is what the entries before it cost, from any beginning.
	bytesBefore    int64
	changesMembers bool
}

const logBlockBytes = 64 << 10

// keep returns data that lies in a block, unless it is large.
func (l *replicaLog) keep(data []byte) []byte {
	if len(data) == 0 || len(data) > logBlockBytes/8 {
		return data
	}
	if len(l.block)+len(data) > cap(l.block) {
		l.block = make([]byte, 0, logBlockBytes)
	}
	l.block = append(l.block, data...)
	return slices.Clip(l.block[len(l.block)-len(data):])
}

func (l *replicaLog) lastIndex() uint64 { return l.baseIndex + uint64(len(l.entries)) }

func (l *replicaLog) termAt(index uint64) (uint64, bool) {
	switch {
	case index < l.baseIndex || index > l.lastIndex():
		return 0, false
	case index == l.baseIndex:
		return l.baseTerm, true
	default:
		return l.entries[index-l.baseIndex-1].term, true
	}
}

// add takes in a record, and reports whether its entries join on.
func (l *replicaLog) add(record *Record) bool {
	l.term, l.vote, l.commit, l.onceConfirmed = record.Term, record.Vote, record.Commit, record.OnceConfirmed
	if base := record.Base; base != nil {
		l.baseIndex, l.baseTerm, l.entries = base.Index, base.Term, nil
	}
	if len(record.Entries) == 0 {
		return true
	}
	if record.FirstIndex <= l.baseIndex || record.FirstIndex > l.lastIndex()+1 {
		return false
	}
	l.entries = l.entries[:record.FirstIndex-l.baseIndex-1]
	for _, entry := range record.Entries {
		l.entries = append(l.entries, loggedEntry{term: entry.Term, data: l.keep(entry.Data), changesMembers: entry.ChangesMembers, bytesBefore: l.bytesUpTo(l.lastIndex())})
	}
	return true
}

// reconcile makes a recovered log agree with the store. The store is ahead
// after a crash in the middle of a snapshot's installation. It is behind the
// log's start only if it was lost or replaced.
func (l *replicaLog) reconcile(state *State) {
	if state.Index < l.baseIndex || state.Index == 0 {
		l.onceConfirmed = false
	}
	if term, ok := l.termAt(state.Index); !ok || term != state.Term {
		l.baseIndex, l.baseTerm, l.entries = state.Index, state.Term, nil
	}
	if l.term < state.Term {
		l.term, l.vote = state.Term, 0
	}
	l.commit = min(max(l.commit, state.Index), l.lastIndex())
}

// checkpoint returns a record of all that recovery needs, if the store is durable up to the index flushed.
func (l *replicaLog) checkpoint(group uint32, flushed uint64) *Record {
	index := min(max(flushed, l.baseIndex), l.lastIndex())
	term, _ := l.termAt(index)
	var entries []*Entry
	for _, entry := range l.entries[index-l.baseIndex:] {
		entries = append(entries, &Entry{Term: entry.term, Data: entry.data, ChangesMembers: entry.changesMembers})
	}
	return &Record{
		Group: group, Term: l.term, Vote: l.vote, Commit: l.commit, OnceConfirmed: l.onceConfirmed,
		Base:       &Position{Index: index, Term: term},
		FirstIndex: index + 1,
		Entries:    entries,
	}
}

// bytesBetween returns what the entries after one index and up to another cost, as far as the log has them.
func (l *replicaLog) bytesBetween(after, upTo uint64) int64 {
	return max(l.bytesUpTo(upTo)-l.bytesUpTo(after), 0)
}

// bytesUpTo counts as loggedEntry.bytesBefore does.
func (l *replicaLog) bytesUpTo(index uint64) int64 {
	switch {
	case len(l.entries) == 0:
		return 0
	case index < l.lastIndex():
		return l.entries[max(index, l.baseIndex)-l.baseIndex].bytesBefore
	}
	last := l.entries[len(l.entries)-1]
	return last.bytesBefore + entryOverheadBytes + int64(len(last.data))
}

// compact forgets the entries up to flushed, but for the last retainBytes of them.
func (l *replicaLog) compact(flushed uint64, retainBytes int64) {
	index := min(max(flushed, l.baseIndex), l.lastIndex())
	for ; index > l.baseIndex; index-- {
		if retainBytes -= entryOverheadBytes + int64(len(l.entries[index-l.baseIndex-1].data)); retainBytes < 0 {
			break
		}
	}
	if index == l.baseIndex {
		return
	}
	l.baseTerm, _ = l.termAt(index)
	l.baseIndex, l.entries = index, slices.Clone(l.entries[index-l.baseIndex:])
}

package raftgroup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/metadata/raftgroup/wal"
)

// A data folder cannot tell that it has gone back, but the node's identity can, as it lies on another
// disk. It keeps a high-water mark of each replica: its term, its vote and the end of its log. That
// is all that Raft needs of a voter to keep a candidate that lacks a committed entry from winning.
//
// A mark is durable before anyone hears of the write that it describes, and no power cut between the two writes may
// make a current folder look old. So a mark falls before the log does, and rises in one of two ways:
//
//   - Usually both are written at once, and the marks hold a copy of the log's frame. A log that ends just before that frame
//     may have lost it to a power cut, or to a rollback after it was acknowledged. Adding the copy is right in both cases.
//   - A frame that votes, installs a snapshot or is large has no copy, and the mark rises after the log has.

const (
	// marksFile is the name of two files, but for a last digit. They are overwritten in turn, so that a crash tears only one.
	marksFile = "marks."
	// maxHeldFrameBytes bounds the copy, as the identity's disk may be small, and writing more would take longer than a second fsync.
	// It holds a round of several thousand appends.
	maxHeldFrameBytes = 1 << 20
	// sequenceGap lies between two starts, so that no peer has heard a number that a crash has kept from the disk.
	sequenceGap = 1 << 20
)

// compare orders the ends of logs as Raft's elections do. Nil is the end of an empty log.
func (p *Position) compare(other *Position) int {
	return cmp.Or(cmp.Compare(p.GetTerm(), other.GetTerm()), cmp.Compare(p.GetIndex(), other.GetIndex()))
}

// After reports whether a log that ends here is more up to date than one that ends at the other position.
func (p *Position) After(other *Position) bool { return p.compare(other) > 0 }

// marks keeps the marks of a host's replicas. Only the write-ahead log's group commit writes them.
type marks struct {
	files [2]disk.File // nil if the host has no identity to keep them with
	turn  int
	// sequence rises with each write, and so tells the later of two states of this node.
	sequence atomic.Uint64

	// frame and frameFollows are as in Marks. They outlast a start on a wrong folder, as the right one may need them.
	frame        []byte
	frameFollows wal.Fingerprint
	buffer       []byte

	mu  sync.Mutex
	all []*Mark // sorted by group
	// behind holds the groups whose logs have yet to reach their marks again.
	behind map[uint32]bool
}

// openMarks reads the later of the two files. If neither is whole, the marks begin anew from the logs.
func openMarks(config Config) (*marks, error) {
	m := &marks{behind: map[uint32]bool{}}
	if config.Identity == nil {
		return m, nil
	}
	latest, damaged := &Marks{}, 0
	for i := range m.files {
		name := fmt.Sprint(marksFile, i)
		content, err := disk.ReadFile(config.Identity, name)
		if errors.Is(err, fs.ErrNotExist) {
			m.files[i], err = config.Identity.Create(name)
		} else if err == nil {
			m.files[i], err = config.Identity.Open(name)
		}
		if err != nil {
			return nil, errors.Join(marksError(err), m.close())
		}
		if found := decodeMarks(content); found.GetSequence() > latest.Sequence {
			latest, m.turn = found, 1-i
		} else if found == nil && len(content) > 0 {
			damaged++
		}
	}
	if damaged == len(m.files) {
		config.Logger.Warn("the marks in the node's identity are damaged, so only the stores can tell whether its folder is old")
	}
	m.all, m.frame, m.frameFollows = latest.Marks, latest.Frame, wal.Fingerprint(latest.FrameFollows)
	m.sequence.Store(latest.Sequence + sequenceGap)
	// A process that was killed may have left either file unsynced, and the next write may tear the other.
	if err := errors.Join(m.files[1-m.turn].Sync(), config.Identity.Sync()); err != nil {
		return nil, errors.Join(marksError(err), m.close())
	}
	return m, nil
}

func marksError(cause error) error {
	return fmt.Errorf("keep the marks of the Raft log in the node's identity, which must be writable: %w", cause)
}

// encodeMarks appends a file's content to a buffer.
func encodeMarks(buffer []byte, all *Marks) []byte {
	size := disk.ChecksumBytes + all.SizeVT()
	buffer = slices.Grow(binary.AppendUvarint(buffer, uint64(size)), size)
	content := buffer[len(buffer):][:size]
	if _, err := all.MarshalToSizedBufferVT(content); err != nil {
		panic(err) // Generated marshalling has no way to fail.
	}
	disk.PutChecksum(content)
	return buffer[:len(buffer)+size]
}

// decodeMarks returns nil unless a file starts with a length, and so many intact bytes.
func decodeMarks(file []byte) *Marks {
	length, lengthBytes := binary.Uvarint(file)
	if lengthBytes <= 0 || length > uint64(len(file)-lengthBytes) {
		return nil
	}
	found := &Marks{}
	if encoded, intact := disk.CutChecksum(file[lengthBytes:][:length]); !intact || found.UnmarshalVT(encoded) != nil {
		return nil
	}
	return found
}

// of returns a group's mark, and needs the mutex.
func (m *marks) of(group uint32) *Mark {
	at, found := slices.BinarySearchFunc(m.all, group, func(mark *Mark, group uint32) int { return cmp.Compare(mark.Group, group) })
	if !found {
		m.all = slices.Insert(m.all, at, &Mark{Group: group})
	}
	return m.all[at]
}

// has reports whether the identity knows of a group's replica.
func (m *marks) has(group uint32) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.files[0] != nil && slices.ContainsFunc(m.all, func(mark *Mark) bool { return mark.Group == group && mark.Term > 0 })
}

// end returns nil if the identity does not know where a group's log has ended.
func (m *marks) end(group uint32) *Position {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.of(group).End
}

// reconcile gives a replica that starts the term and vote that it may have forgotten. It returns
// where its log once ended, if that is further than it goes now.
func (m *marks) reconcile(group uint32, log *replicaLog) (forgotten *Position) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.files[0] == nil {
		return nil
	}
	mark := m.of(group)
	if mark.Term > log.term || mark.Term == log.term && log.vote == 0 {
		log.term, log.vote = mark.Term, mark.Vote
	}
	mark.Term, mark.Vote = log.term, log.vote
	if m.behind[group] = mark.End.After(log.end()); m.behind[group] {
		return mark.End
	}
	mark.End = log.end()
	return nil
}

// finish replays the frame that the marks hold, if the log ends just before it.
func (m *marks) finish(log wal.Fingerprint, replay func(payload []byte) error) error {
	if len(m.frame) == 0 || log != m.frameFollows {
		return nil
	}
	if err := replay(m.frame); err != nil {
		return fmt.Errorf("add the frame that the node's identity holds to the Raft log: %w", err)
	}
	return nil
}

// canHold reports whether a frame adds entries, and does nothing else that the marks describe.
func (m *marks) canHold(records []*Record, frameBytes int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.files[0] != nil && frameBytes <= maxHeldFrameBytes && movesAnEnd(records) && !slices.ContainsFunc(records, func(record *Record) bool {
		mark := m.of(record.Group)
		return record.Base != nil || record.Term != mark.Term || record.Vote != mark.Vote
	})
}

func movesAnEnd(records []*Record) bool {
	return slices.ContainsFunc(records, func(record *Record) bool { return record.Base != nil || len(record.Entries) > 0 })
}

// lower comes before some records are written. A leader may replace entries that it
// lacks by ones of an earlier term, and the log then ends before its mark.
func (m *marks) lower(records []*Record) error {
	lowered := false
	m.mu.Lock()
	for _, record := range records {
		if mark, end := m.of(record.Group), record.end(); end != nil && !m.behind[record.Group] && mark.End.After(end) {
			mark.End, lowered = end, true
		}
	}
	m.mu.Unlock()
	if !lowered {
		return nil
	}
	return m.save()
}

// raise comes once they are durable, and before anyone hears of that.
func (m *marks) raise(records []*Record) error { return m.raiseWith(records, nil, 0) }

// raiseWith need not wait for the log, if it is given the records' frame.
func (m *marks) raiseWith(records []*Record, frame []byte, follows wal.Fingerprint) error {
	if len(records) == 0 {
		return nil
	}
	if movesAnEnd(records) {
		m.frame, m.frameFollows = append(m.frame[:0], frame...), follows
	}
	m.mu.Lock()
	for _, record := range records {
		mark, end := m.of(record.Group), record.end()
		mark.Term, mark.Vote = record.Term, record.Vote
		if end != nil && (!m.behind[record.Group] || !mark.End.After(end)) {
			mark.End, m.behind[record.Group] = end, false
		}
	}
	m.mu.Unlock()
	return m.save()
}

func (m *marks) save() error {
	file := m.files[m.turn]
	if file == nil {
		return nil
	}
	m.mu.Lock()
	m.buffer = encodeMarks(m.buffer[:0], &Marks{Sequence: m.sequence.Add(1), Marks: m.all, Frame: m.frame, FrameFollows: uint64(m.frameFollows)})
	m.mu.Unlock()
	_, err := file.WriteAt(m.buffer, 0)
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		return marksError(err)
	}
	m.turn = 1 - m.turn
	return nil
}

func (m *marks) close() (err error) {
	for _, file := range m.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// end returns where the log ends after the record, or nil if the record does not change that.
func (r *Record) end() *Position {
	if count := len(r.Entries); count > 0 {
		return &Position{Index: r.FirstIndex + uint64(count) - 1, Term: r.Entries[count-1].Term}
	}
	return r.Base
}

func (l *replicaLog) end() *Position {
	term, _ := l.termAt(l.lastIndex())
	return &Position{Index: l.lastIndex(), Term: term}
}

// forgetfulVoter returns a voter that once had more than this candidate has, if the others are too
// few to show that what it had was never committed. Otherwise it returns zero. So a group with one
// old folder goes on, and one whose newest entries are on no folder at all stops.
//
// A group also stops if most of its voters have lost their folders. Their disks may only lack their mounts, and
// what they then committed among themselves would be on none of the right folders.
func (g *group) forgetfulVoter() (node uint64) {
	voters, end, satisfied := g.known.members.voters, g.log.end(), 0
	if emptied := g.votersWith(func(held grant) bool { return held.recoveryState == Empty && held.forgotten != nil }); 2*len(emptied) > len(voters) {
		return slices.Min(emptied)
	}
	for _, held := range g.election.grants {
		switch from := held.vote.GetFrom(); {
		case !slices.Contains(voters, from):
		case held.forgotten.After(end):
			node = from
		default:
			satisfied++
		}
	}
	// Half of the voters overlap each majority of theirs, but not each majority after a change of members.
	unapplied := g.log.entries[min(max(g.applied.Index, g.log.baseIndex), end.Index)-g.log.baseIndex:]
	if 2*satisfied > len(voters) || 2*satisfied == len(voters) && !slices.ContainsFunc(unapplied, func(e loggedEntry) bool { return e.changesMembers }) {
		return 0
	}
	return node
}

// LogEnds describes the logs of the replicas that have been founded, even if only their marks still say so.
// One that the host has not opened has no End. A node on an empty folder answers before it knows which to open.
func (h *Host) LogEnds() (ends []*LogEnd) {
	open := h.allGroups()
	h.marks.mu.Lock()
	for _, mark := range h.marks.all {
		if mark.End.After(nil) && !slices.ContainsFunc(open, func(g *group) bool { return g.id == mark.Group }) {
			ends = append(ends, &LogEnd{Group: mark.Group, Forgotten: mark.End})
		}
	}
	h.marks.mu.Unlock()
	for _, g := range open {
		g.do(func() {
			if g.history != nil || g.forgotten != nil && g.applied.Index == 0 && !g.applied.Dropped {
				ends = append(ends, &LogEnd{
					Group: g.id, End: g.log.end(), Forgotten: g.forgottenTowards(g.recovery()), Panel: g.history.GetPanel(), Confirmed: g.recoveryState == Confirmed,
				})
			}
		})
	}
	return ends
}

package raftgroup

import (
	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/metadata/raftgroup/wal"
)

// maxPendingWrites is where a replica with a slow disk stops listening.
const maxPendingWrites = 2 * maxProposals

// write is a record to make durable, and the replies that wait for that.
type write struct {
	group   *group
	record  *Record // nil if the replies only wait for earlier writes
	install *State  // a snapshot that must be in the store first
	replies []reply
}

// reply is a message that waits for a write: either for a peer or for this replica.
type reply struct {
	to     uint64
	remote *Message
	local  *raftpb.Message
}

// pendingWrites are a replica's writes that are not yet durable. They reach the
// write-ahead log in order, and those behind a snapshot wait until it is installed.
type pendingWrites struct {
	wal     *wal.Log[write]
	applier *applier

	count int
	// movedTick is when the oldest of them began to wait.
	movedTick int
	// held starts with the write whose snapshot the applier is installing.
	held []write
}

func (p *pendingWrites) idle() bool           { return p.count == 0 }
func (p *pendingWrites) full() bool           { return p.count >= maxPendingWrites }
func (p *pendingWrites) installing() bool     { return len(p.held) > 0 }
func (p *pendingWrites) stalled(now int) bool { return p.count > 0 && now-p.movedTick > stalledTicks }

// submit queues a write. The caller flushes the host afterwards.
func (p *pendingWrites) submit(w write, now int) {
	if p.count++; p.count == 1 {
		p.movedTick = now
	}
	p.route(w)
}

func (p *pendingWrites) route(w write) {
	switch {
	case p.installing():
		p.held = append(p.held, w)
	case w.install != nil:
		p.held = []write{w}
		p.applier.submit(job{install: w.install})
	default:
		p.wal.Submit(w)
	}
}

// installed lets the held writes go on, as the store now durably holds the snapshot.
func (p *pendingWrites) installed() {
	held := p.held
	p.held, held[0].install = nil, nil
	for _, w := range held {
		p.route(w)
	}
}

// finished notes that the oldest write is durable.
func (p *pendingWrites) finished(now int) { p.count, p.movedTick = p.count-1, now }

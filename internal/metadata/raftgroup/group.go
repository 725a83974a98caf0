package raftgroup

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/timeline"
)

const (
	maxAppendBytes      = 512 << 10
	maxInflightAppends  = 512
	maxInflightBytes    = 8 << 20
	maxApplyingBytes    = 4 << 20
	maxUncommittedBytes = 32 << 20
)

// group is this node's replica of one Raft group. It joins the Raft library to parts that each
// keep their own state. Its methods and theirs need the mutex, which do takes.
type group struct {
	host    *Host
	id      uint32
	self    uint64
	logger  *slog.Logger
	applier *applier
	stopped atomic.Bool

	mu            sync.Mutex
	incarnation   uint64 // random, and drawn anew at each start
	node          *raft.RawNode
	log           *replicaLog
	applied       *State            // replaced, never changed
	history       *timeline.History // as of applied; replaced, never changed
	accepted      acceptance
	disputed      bool   // a witness has seen what this node lacks, since the last timeline began
	doubted       bool   // as disputed, but of this replica as a candidate, which may only have lagged
	flushed       uint64 // the store would survive a crash with this index applied
	logFull       bool   // it must take no more commands (see logmemory.go)
	recoveryState RecoveryState
	forgotten     *Position // where the log ended before its folder went back, until it has come that far again
	// marked is set if the replica found its mark when it started, and no peer has known a later state of its node.
	// An empty replica of a revived node needs no mark, as the operator has given up what it had.
	marked bool
	ticks  int
	// heardRecovery is one that a peer knows to be committed, and that this replica may not have applied yet.
	heardRecovery *Recovery
	estranged     estrangement
	// droppedFor is the recovery that the replica has missed, while it is being dropped for that.
	droppedFor *Recovery
	// startsAgain is set if an empty replica is to follow the drop.
	startsAgain bool
	// unconfirmedIn is the recovery for which a replica that was not empty has made way for this one.
	unconfirmedIn *Recovery
	// foundMark is the end in the replica's mark before its own log could raise that, and formerMark that of the one which has made way.
	foundMark, formerMark *Position
	// applyingTicks is for how long committed entries have waited without any being applied.
	applyingTicks int
	commitMarks   []commitMark
	// arrears is the commit that the replica was last seen far behind, and the term of the leader that told it.
	arrears struct{ index, term uint64 }

	known     known
	rot       rot
	timer     electionTimer
	election  election
	lead      *leadership // nil unless this replica leads
	writes    pendingWrites
	proposals proposals
	contacts  map[uint64]contact
	sendingTo map[uint64]bool // the followers that are to get a snapshot; true once that has its turn
	incoming  incomingSnapshot
	// leaderChanged is closed and replaced whenever known.leader changes.
	leaderChanged chan struct{}
}

// known is the library's state, as of the last drain.
type known struct {
	role               raft.StateType
	leader             uint64
	term, vote, commit uint64
	lastIndex          uint64
	members            members
	// acknowledged is how much of this term's leader's log the replica has
	// accepted since it started.
	acknowledged uint64
	// restored is the index of the last snapshot that the library accepted.
	restored uint64
}

func newGroup(h *Host, id uint32, log *replicaLog, state *State) *group {
	marked := h.marks.has(id) || h.hasGivenUp(log)
	foundMark := h.marks.end(id)
	forgotten := h.marks.reconcile(id, log)
	g := &group{
		host: h, id: id, self: h.config.ID, incarnation: h.rt.Random(),
		logger:    h.config.Logger.With("group", id),
		log:       log,
		forgotten: forgotten,
		marked:    marked,
		foundMark: foundMark,
		applied:   state,
		known:     known{term: log.term, vote: log.vote, commit: log.commit, lastIndex: log.lastIndex(), members: membersOf(state)},
		contacts:  map[uint64]contact{},
		sendingTo: map[uint64]bool{},
	}
	if log.onceConfirmed {
		g.recoveryState = Unconfirmed
	}
	g.leaderChanged = make(chan struct{})
	g.applier = newApplier(g, state)
	g.timer = newElectionTimer(h.rt)
	g.writes = pendingWrites{wal: h.wal, applier: g.applier}
	g.incoming = incomingSnapshot{applier: g.applier, lastSlot: &h.lastSlot}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        g.self,
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		Storage:                   storage{g},
		Applied:                   state.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  uint64(h.longestRun()),
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{g.logger},
	})
	if err != nil {
		panic(err) // The library has no error to return here.
	}
	g.node = node
	return g
}

// do runs work under the mutex, drains what it caused and sends the messages. It
// reports false, and does nothing, if the replica has stopped or does not exist.
func (g *group) do(work func()) bool {
	if !g.doUnsent(work) {
		return false
	}
	g.host.flush()
	return true
}

// doUnsent is do for a caller that visits many groups, and then flushes the host.
func (g *group) doUnsent(work func()) bool {
	if g == nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stopped.Load() {
		return false
	}
	work()
	g.drain()
	return true
}

// look is doUnsent for work that changes nothing in the library.
func (g *group) look(work func()) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.stopped.Load() {
		work()
	}
}

func (g *group) step(m *raftpb.Message) {
	// The library refuses only what it is right to ignore, such as an answer
	// from a node that has since been removed.
	_ = g.node.Step(m)
}

func (g *group) stop() {
	g.stopped.Store(true)
	g.endLeadership()
	g.proposals.abandonFrom(0)
}

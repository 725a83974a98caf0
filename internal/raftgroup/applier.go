package raftgroup

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/kv"
	"fernhill.example/quarry/internal/protocol"
	"fernhill.example/quarry/internal/task"
	"fernhill.example/quarry/internal/timeline"
)

// followerRest is about how long a follower lets commands gather. Nobody waits for its
// results, and a long run is far cheaper than many short ones: a record that several
// commands change is stored once.
const followerRest = 200 * time.Millisecond

// job is one thing for an applier to do.
type job struct {
	entries []*raftpb.Entry
	done    []*raftpb.Message // for the library, once the entries are applied
	canWait bool              // they are all commands, and this replica does not lead

	install *State // make a received snapshot the live state
	discard uint32 // delete this slot, which was never live
	drop    bool   // delete the replica
}

// outcome is what applying one entry came to.
type outcome struct {
	index, term uint64
	result      any
	change      *Change // it changed the members
	confirms    bool    // it carried this replica's nonce
}

// applier is the goroutine that changes one group's keys. The library bounds
// the entries in its queue.
type applier struct {
	group   *group
	store   kv.Store
	machine Machine
	state   *State
	history *timeline.History
	wake    task.Signal
	hurry   task.Signal // ends a rest

	mu    sync.Mutex
	queue []job
}

func newApplier(g *group, state *State) *applier {
	return &applier{group: g, store: g.host.config.Store, state: state, wake: task.NewSignal(), hurry: task.NewSignal()}
}

func (a *applier) startMachine() {
	g := a.group
	keys := kv.ReaderWithin(a.store, slotPrefix(g.id, a.state.Slot))
	a.history, a.machine = readHistory(keys), g.host.config.NewMachine(g.id, keys)
}

func (a *applier) submit(j job) {
	a.mu.Lock()
	a.queue = append(a.queue, j)
	a.mu.Unlock()
	a.wake.Notify()
	if !j.canWait {
		a.hurry.Notify()
	}
}

// committed hands the applier what the library wants applied.
func (g *group) committed(m *raftpb.Message) {
	g.applier.submit(job{entries: m.Entries, done: m.Responses, canWait: g.lead == nil && !slices.ContainsFunc(m.Entries, concernsGroup)})
}

// concernsGroup reports whether an entry is about the group itself: its leader, members or standings.
func concernsGroup(entry *raftpb.Entry) bool {
	kind, _, _ := decodePayload(entry.Data)
	return entry.GetType() == raftpb.EntryConfChange || kind != commandKind
}

func (a *applier) run(ctx context.Context) {
	rt := a.group.host.rt
	for rt.Wait(ctx, a.wake, task.Forever) && ctx.Err() == nil {
		a.mu.Lock()
		jobs := a.queue
		a.queue = nil
		a.mu.Unlock()
		rest := mayRestAfter(jobs)
		for len(jobs) > 0 {
			count := 1
			switch first := jobs[0]; {
			case first.drop:
				a.drop()
				return
			case first.install != nil:
				a.install(first.install)
			case first.discard != 0:
				a.discard(first.discard)
			default:
				for count < len(jobs) && len(jobs[count].entries) > 0 {
					count++
				}
				if err := a.checkEntries(jobs[:count]); err != nil {
					a.group.host.halt(err)
					return
				}
				a.apply(jobs[:count])
			}
			jobs = jobs[count:]
		}
		if rest { // For a random time, or a node's followers would all work at once.
			rt.Wait(ctx, a.hurry, followerRest/2+task.Jitter(rt, followerRest))
		}
	}
}

// mayRestAfter is false of a run that is long already. The library hands over no more than
// maxApplyingBytes at a time, so a rest after each would cap a follower's speed below its leader's.
func mayRestAfter(jobs []job) bool {
	var bytes int
	for _, j := range jobs {
		for _, entry := range j.entries {
			bytes += len(entry.Data)
		}
	}
	return len(jobs) > 0 && jobs[len(jobs)-1].canWait && bytes < maxApplyingBytes/4
}

// apply commits the jobs' entries as one batch.
func (a *applier) apply(jobs []job) {
	g, old := a.group, a.state
	a.state = &State{Voters: old.Voters, Learners: old.Learners, NowUnixNanos: old.NowUnixNanos, Slot: old.Slot, Protocol: protocol.Version}
	batch := a.store.NewBatch()
	keys := kv.WriterWithin(batch, slotPrefix(g.id, old.Slot))
	outcomes, commands := make([]outcome, 0, len(jobs[0].entries)), 0
	for _, j := range jobs {
		for _, entry := range j.entries {
			o := outcome{index: entry.GetIndex(), term: entry.GetTerm()}
			switch kind, number, command := decodePayload(entry.Data); {
			case entry.GetType() == raftpb.EntryConfChange:
				o.change = a.changeMembers(entry.Data)
			case kind == confirmationKind:
				o.confirms = number == g.boot
			case kind == timelineKind:
				a.beginTimeline(keys, o.index, number, command)
				commands++
			case kind == commandKind:
				o.result = a.machine.Apply(keys, o.index, a.advanceTime(int64(number)), command)
				commands++
			}
			a.state.Index, a.state.Term = o.index, o.term
			outcomes = append(outcomes, o)
		}
	}
	if commands > 0 {
		a.machine.Flush(keys)
	}
	writeState(batch, g.id, a.state)
	batch.Commit()
	if commands > 0 {
		a.machine.Committed()
	}
	g.do(func() { g.reportApplied(a.state, a.history, jobs, outcomes) })
}

// advanceTime returns the time of a command, which has none if it has no stamp.
func (a *applier) advanceTime(stamp int64) time.Time {
	if stamp == 0 {
		return time.Time{}
	}
	a.state.NowUnixNanos = max(a.state.NowUnixNanos, stamp)
	return time.Unix(0, a.state.NowUnixNanos)
}

func (g *group) reportApplied(state *State, history *timeline.History, jobs []job, outcomes []outcome) {
	if history != g.history && g.lead != nil {
		g.host.newTimeline.Notify()
	}
	g.applied, g.history = state, history
	for _, o := range outcomes {
		if o.change != nil {
			g.membersChanged(o.index, *o.change)
		}
		if o.confirms {
			g.confirm()
		}
		g.answerProposals(o)
	}
	for _, j := range jobs {
		for _, m := range j.done {
			g.step(m)
		}
	}
	g.advanceReads()
}

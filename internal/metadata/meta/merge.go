package meta

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A gateway batches its own commands, but the more gateways and shards there are,
// the less each has for each: in a large cluster, one append. So a meta node merges
// what reaches it from all of them. It starts the entries of all the shards that it
// leads together, and they share their packets and fsyncs too.

// mergedBytes bounds an entry that is merged from several proposals.
const mergedBytes = 256 << 10

func (s *Server) newMerger() *task.Batcher[[]proposal] {
	limits := task.BatchLimits{Workers: 1, BatchWeight: 1 << 20, QueueWeight: 64 << 20, Pace: s.mergePace}
	times := newRoundTimes()
	var mu sync.Mutex
	var gathered []proposal
	propose := func() {
		mu.Lock()
		proposals := gathered
		gathered = nil
		mu.Unlock()
		s.proposeWitnessed(mergeByShard(proposals))
	}
	return task.NewBatcher(s.rt, limits, func(_ int, rounds [][]proposal) {
		proposals := slices.Concat(rounds...)
		cadence := s.timeRound(times, proposals)
		mu.Lock()
		gathered = append(gathered, proposals...)
		// On a cadence nothing leaves before the next write, so all that comes until then can share an entry.
		if mu.Unlock(); cadence > 0 {
			s.host.BeforeNextWrite(propose)
		} else {
			propose()
		}
	})
}

// mergePace lets rounds grow with the load, and with the gateways that there are to wait for.
func (s *Server) mergePace(rounds int) time.Duration {
	const eachRound, eachGateway, longest = time.Millisecond, time.Millisecond, 4 * time.Millisecond
	return min(time.Duration(rounds)*eachRound, time.Duration(s.gateways.Load()-1)*eachGateway, longest)
}

func (s *Server) countGateways() { s.gateways.Store(int64(s.client.Roster().Count(config.Gateway))) }

// mergeByShard makes one log entry of the proposals for each shard, as far as they fit.
func mergeByShard(proposals []proposal) (entries []raftgroup.Proposal) {
	slices.SortStableFunc(proposals, func(a, b proposal) int { return cmp.Compare(a.Group, b.Group) })
	for len(proposals) > 0 {
		group, count, bytes := proposals[0].Group, 1, len(proposals[0].Command)
		for ; count < len(proposals) && proposals[count].Group == group && group != roster.RootGroup; count++ {
			if bytes += len(proposals[count].Command); bytes > mergedBytes {
				break
			}
		}
		entries, proposals = append(entries, merge(proposals[:count])), proposals[count:]
	}
	return entries
}

// merge relies on encoded batches, laid end to end, being one batch.
func merge(proposals []proposal) raftgroup.Proposal {
	command, commands := slices.Clip(proposals[0].Command), proposals[0].Commands
	for _, p := range proposals[1:] {
		command, commands = append(command, p.Command...), commands+p.Commands
	}
	dated, checked := false, uint64(1)
	for _, p := range proposals {
		if p.Group != roster.RootGroup && !p.Undated {
			dated, checked = true, covering(checked, p.checked)
		}
	}
	return raftgroup.Proposal{Group: proposals[0].Group, Command: command, Dated: dated, Checked: checked, Done: func(result any, err error) {
		response, _ := result.(*Response)
		if len(proposals) == 1 {
			proposals[0].done(respond(response, err))
			return
		}
		results := catalog.Results(response.GetResults())
		if err == nil && results.Count() != int(commands) {
			err = raftgroup.ErrUnknown // Nobody can tell whose result is whose.
		}
		for _, p := range proposals {
			if err == nil {
				response = &Response{Committed: response.GetCommitted()}
				response.Results, results = results.Cut(int(p.Commands))
			}
			p.done(respond(response, err))
		}
	}}
}

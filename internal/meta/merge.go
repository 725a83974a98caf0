package meta

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/raftgroup"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/task"
)

// A gateway batches its own commands, but the more gateways and shards there are,
// the less each has for each: in a large cluster, one append. So a meta node merges
// what reaches it from all of them. It starts the entries of all the shards that it
// leads together, and they share their packets and fsyncs too.

// proposal is an encoded catalog.Batch that waits for its entry.
type proposal struct {
	*ProposeRequest
	response *Response
	err      error
	done     chan struct{}
}

func (s *Server) newMerger() *task.Batcher[*proposal] {
	limits := task.BatchLimits{Workers: 1, BatchWeight: 1 << 20, QueueWeight: 64 << 20, Pace: s.mergePace}
	return task.NewBatcher(s.rt, limits, func(_ int, proposals []*proposal) {
		byShard := map[uint32][]*proposal{}
		for _, p := range proposals {
			byShard[p.Group] = append(byShard[p.Group], p)
		}
		for _, shard := range slices.Sorted(maps.Keys(byShard)) {
			s.rt.Go(func() { s.proposeTogether(shard, byShard[shard]) })
		}
	})
}

// mergePace lets rounds grow with the load, and with the gateways that there are to wait for.
func (s *Server) mergePace(proposals int) time.Duration {
	const eachProposal, eachGateway, longest = 500 * time.Microsecond, time.Millisecond, 4 * time.Millisecond
	return min(time.Duration(proposals)*eachProposal, time.Duration(s.gateways.Load()-1)*eachGateway, longest)
}

func (s *Server) countGateways() { s.gateways.Store(int64(s.client.Roster().Count(config.Gateway))) }

func (s *Server) propose(ctx context.Context, request *ProposeRequest) (*Response, error) {
	s.sluggishness.note(int(request.Late))
	s.load.Add(int64(request.Commands))
	if request.Group != roster.RootGroup && !request.Essential && s.host.Backlog(request.Group) >= longestWait {
		return nil, raftgroup.ErrOverloaded
	}
	if request.Group == roster.RootGroup || s.gateways.Load() <= 1 {
		return s.commit(ctx, request.Group, request.Command)
	}
	p := &proposal{ProposeRequest: request, done: make(chan struct{})}
	if !s.merger.Add(p, len(request.Command)) {
		return nil, raftgroup.ErrOverloaded
	}
	if !s.rt.Wait(ctx, p.done, task.Forever) {
		return nil, raftgroup.ErrUnknown
	}
	return p.response, p.err
}

// proposeTogether relies on encoded batches, laid end to end, being one batch.
func (s *Server) proposeTogether(shard uint32, proposals []*proposal) {
	batches, commands := make([][]byte, len(proposals)), 0
	for i, p := range proposals {
		batches[i], commands = p.Command, commands+int(p.Commands)
	}
	ctx, cancel := s.rt.WithTimeout(context.Background(), longestCall)
	defer cancel()
	response, err := s.commit(ctx, shard, slices.Concat(batches...))
	results := response.GetResults()
	if err == nil && len(results) != commands {
		err = raftgroup.ErrUnknown // Nobody can tell whose result is whose.
	}
	for _, p := range proposals {
		if p.err = err; err == nil {
			p.response, results = &Response{Results: results[:p.Commands]}, results[p.Commands:]
		}
		close(p.done)
	}
}

func (s *Server) commit(ctx context.Context, group uint32, command []byte) (*Response, error) {
	response, err := s.host.Propose(ctx, group, command)
	if err != nil {
		return nil, err
	}
	return response.(*Response), nil
}

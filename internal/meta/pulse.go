package meta

import (
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/internal/raftgroup"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/task"
)

const (
	heartbeatPause = time.Second
	// silentChecks is how many of the leader's checks, a second apart, a node may
	// miss before it is down. Counting checks forgives a leader's own pauses.
	silentChecks = 5
)

// pulses is what the root group's leader has heard lately. Only changes of a
// node's state are committed.
type pulses struct {
	mu     sync.Mutex
	missed map[uint64]int
}

func (p *pulses) heard(nodes ...uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, node := range nodes {
		delete(p.missed, node)
	}
}

// check returns the nodes that have just been silent for too long.
func (p *pulses) check(nodes []*roster.Node) (silent []*roster.Node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	missed := map[uint64]int{}
	for _, node := range nodes {
		if missed[node.Id] = p.missed[node.Id] + 1; missed[node.Id] > silentChecks && !node.Down {
			silent = append(silent, node)
		}
	}
	p.missed = missed
	return silent
}

func (s *Server) markSilentNodes(ctx context.Context) {
	var nodes []*roster.Node
	if _, leading := s.host.Leading(roster.RootGroup); leading {
		nodes = s.applied.Load().Nodes
	}
	ctx, cancel := s.rt.WithTimeout(ctx, heartbeatPause)
	defer cancel()
	silent := s.pulses.check(nodes)
	task.Each(s.rt, len(silent), 64, func(i int) {
		node := silent[i].CloneVT()
		node.Down = true
		if s.record(ctx, node) == nil {
			s.logger.Warn("a node is down", "which", node.Name)
		}
	})
}

func (s *Server) record(ctx context.Context, node *roster.Node) error {
	_, err := s.host.Propose(ctx, roster.RootGroup, rpc.Marshal(&roster.Command{Kind: &roster.Command_Node{Node: node}}))
	return err
}

func (s *Server) roster(ctx context.Context, request *RosterRequest) (*Response, error) {
	s.relocations.hear(request.Node, s.client.Roster())
	var view *raftgroup.View
	var err error
	if request.Node == nil && len(request.Alive) == 0 {
		view, err = s.host.Read(ctx, roster.RootGroup)
	} else {
		view, err = s.host.Peek(roster.RootGroup)
	}
	if err != nil {
		return nil, err
	}
	defer view.Close()
	s.pulses.heard(request.Alive...)
	if node := request.Node; node != nil {
		if s.pulses.heard(node.Id); !s.applied.Load().Reflects(node) {
			if err := s.record(ctx, node); err != nil {
				return nil, err
			}
		}
	}
	// The machine publishes its roster before the entries in it count as applied.
	current := s.applied.Load()
	if current.Version <= request.Version {
		return &Response{}, nil
	}
	return current.since(request.Version), nil
}

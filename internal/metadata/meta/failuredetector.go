package meta

import (
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	heartbeatPause = time.Second
	// silentChecks is how many of the leader's checks, a second apart, a node may
	// miss before it is down. Counting checks forgives a leader's own pauses.
	silentChecks = 5
)

// failureDetector is for how many checks the root group's leader has not heard each node.
// Only changes of a node's state are committed.
type failureDetector struct {
	mu     sync.Mutex
	term   uint64 // of the last check
	checks map[uint64]int
}

func (d *failureDetector) heard(nodes ...uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, node := range nodes {
		delete(d.checks, node)
	}
}

// check returns the nodes that have just been silent for too long. Each term counts afresh,
// since the heartbeats may have gone to another leader in between.
func (d *failureDetector) check(term uint64, nodes []*roster.Node) (silent []*roster.Node) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if term != d.term {
		d.term, d.checks = term, nil
	}
	checks := map[uint64]int{}
	for _, node := range nodes {
		if checks[node.Id] = d.checks[node.Id] + 1; checks[node.Id] > silentChecks && !node.Down {
			silent = append(silent, node)
		}
	}
	d.checks = checks
	return silent
}

func (s *Server) markSilentNodes(ctx context.Context) {
	var nodes []*roster.Node
	term, leading := s.host.Leading(roster.RootGroup)
	if leading {
		nodes = s.applied.Load().Nodes
	}
	ctx, cancel := s.rt.WithTimeout(ctx, heartbeatPause)
	defer cancel()
	silent := s.detector.check(term, nodes)
	task.Each(s.rt, len(silent), 64, func(i int) {
		node := silent[i].CloneVT()
		node.Down = true
		if s.record(ctx, node) == nil {
			s.logger.Warn("a node is down", "which", node.Name)
		}
	})
}

func (s *Server) record(ctx context.Context, node *roster.Node) error {
	command := &roster.Command{Kind: &roster.Command_Node{Node: node}, FoundingVersion: s.speaks.Newest, LeastVersion: s.speaks.Oldest}
	if s.applied.Load().PredatesVersions() || s.client.Roster().PredatesVersions() { // The leader may not have applied its log yet.
		command.FoundingVersion = s.speaks.Oldest // What later versions change waits for the operator's finish, as in any old cluster.
	}
	known := max(s.applied.Load().GetClusterVersion(), s.client.Roster().ClusterVersion)
	command.SkipsFinish = (known != 0 || command.FoundingVersion != s.speaks.Newest) && known < protocol.LiveArchive && s.speaks.Oldest >= protocol.LiveArchive
	if node.RevivedAt > s.applied.Load().Node(node.Name).GetRevivedAt() {
		command.SealSalt = roster.SealSaltFor(node, s.rt.Random)
	}
	_, err := s.host.Propose(ctx, roster.RootGroup, rpc.Marshal(command))
	return err
}

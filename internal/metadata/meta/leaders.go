package meta

import (
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/health"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Among dozens of machines one is usually unwell. As a follower it costs nothing,
// since a quorum does without it; as a leader it is the whole cluster's p99. Its
// clients are the judges: they also see the time before it gets to a request, and
// can compare it with the other leaders. A node that they often find late says so
// in its heartbeat, and leads nothing for a while.
const (
	// A check is bad if one commit in LateOdds was reported late, out of at least fewestCommits. It is good
	// if fewer were, out of enoughCommits. Otherwise its commits count towards the next check. It takes badChecks
	// with no good one in between to tell a sick machine from a garbage collection or a change of leader.
	fewestCommits, enoughCommits, badChecks = health.LateOdds, 5 * health.LateOdds, 3
	// cooldownChecks is how long the node then leaves the leading to others.
	cooldownChecks = 120
	// At a peak the whole queue forms at one leader, however sound, and its cooldown would cost a share
	// of the throughput. So with only fewMetas, a node is judged only up to lightLoad commands and queries a check.
	fewMetas, lightLoad = 3, 1000
)

// slowLeader is what a node has been told of its own commits.
type slowLeader struct {
	mu            sync.Mutex
	commits, late int
	bad, cooldown int // in checks
}

// note counts a commit, and the earlier ones that its sender found late.
func (s *slowLeader) note(late int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commits, s.late = s.commits+1, s.late+late
}

// check comes about once a second. It judges the commits that have gathered.
func (s *slowLeader) check() (cooldownBegins bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.cooldown = max(s.cooldown-1, 0); {
	case s.commits >= fewestCommits && s.late*health.LateOdds >= s.commits:
		s.bad++
	case s.commits >= enoughCommits:
		s.bad = 0
	default:
		return false
	}
	if s.bad >= badChecks {
		cooldownBegins, s.cooldown, s.bad = s.cooldown == 0, cooldownChecks, 0
	}
	s.commits, s.late = 0, 0
	return cooldownBegins
}

// reset forgets the late reports. A cooldown that has begun goes on.
func (s *slowLeader) reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commits, s.late, s.bad = 0, 0, 0
}

func (s *Server) checkSlowLeader() {
	if s.load.Swap(0) > lightLoad && s.client.Roster().Count(config.Meta) <= fewMetas {
		s.slowLeader.reset()
	}
	if s.slowLeader.check() {
		s.logger.Warn("commits are slow here, so others will lead if they can")
	}
}

// Slow reports whether this node would rather not lead.
func (s *Server) Slow() bool { return s.slowLeader.coolsDown() || s.host.CoolsDown() }

func (s *slowLeader) coolsDown() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cooldown > 0
}

// LogTime returns how long a write to the Raft log has lately taken, or zero if that is not known yet.
func (s *Server) LogTime() time.Duration { return s.host.LogTime() }

// HotImageBytes is about the size of the images of all hot files.
func (s *Server) HotImageBytes() int64 { return s.host.RewrittenBytes() }

// placeLeaders hands each group to the replica that should lead it.
func (s *Server) placeLeaders() {
	current, statuses := s.client.Roster(), s.host.Status()
	s.checkGathering(statuses)
	leads := map[uint64]int{}
	for _, status := range statuses {
		if status.Group != roster.RootGroup {
			leads[status.Leader]++
		}
		if status.Gathers {
			s.slowLeader.reset() // The clients have no other leader to compare this one with.
		}
	}
	s.checkSlowLeader()
	for _, status := range statuses {
		if status.Leader != s.id || int(status.Group) >= len(current.Groups) {
			continue
		}
		var attracting map[uint64]int
		if status.Gathers {
			attracting = leads
		}
		if next := nextLeader(current, status.Group, s.id, status.FitToLead, attracting); next != s.id {
			s.host.TransferLeadership(status.Group, next)
		}
	}
}

// cellmates returns the meta nodes that could relieve a group's leader. Those of other cells cannot.
func cellmates(current *roster.Roster, group uint32) []*roster.Node {
	return slices.DeleteFunc(current.WithRole(config.Meta), func(n *roster.Node) bool {
		return !current.InCell(n.Id, current.HomeOf(group)) && !slices.Contains(current.Groups[group].Replicas, n.Id)
	})
}

// nextLeader is a group's first replica, unless that is behind, or excused because it is slow. Then it is the present leader,
// unless that is excused too. While the shards gather, leads counts each node's, and a shard goes to the one with most.
func nextLeader(current *roster.Roster, group uint32, leader uint64, caughtUp []uint64, leads map[uint64]int) uint64 {
	replicas, metas := current.Groups[group].Replicas, cellmates(current, group)
	slow := slices.DeleteFunc(slices.Clone(metas), func(n *roster.Node) bool { return !n.Slow || n.Down })
	if len(slow) > max(len(metas)/4, 1) {
		slow = nil // It is the load, and the others could not take more.
	}
	excused := func(id uint64) bool {
		return slices.ContainsFunc(slow, func(n *roster.Node) bool { return n.Id == id })
	}
	fit := slices.DeleteFunc(slices.Clone(replicas), func(id uint64) bool { return excused(id) || id != leader && !slices.Contains(caughtUp, id) })
	switch {
	case leads != nil && group != roster.RootGroup && len(fit) > 0:
		return commonLeader(fit, leads)
	case slices.Contains(fit, replicas[0]):
		return replicas[0]
	case !excused(leader) || len(fit) == 0:
		return leader
	default:
		return fit[int(group)/len(metas)%len(fit)] // A node's groups go to different ones.
	}
}

package faults

import (
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/promise"
	"fernhill.example/quarry/test/faults/workload"
	"fernhill.example/quarry/test/testcluster"
)

func TestPromisesHoldThroughAnUpgrade(t *testing.T) {
	trial{
		cluster: testcluster.Options{Meta: 3, Stores: 4, Gateways: 2, Repackers: 1, ExpiryGranularity: time.Second},
		load:    (*workload.Workload).Run,
		faults:  func(n *nemesis) { n.run(n.upgrade(testcluster.Binary(n.t), testcluster.NextProgram(n.t)), 1) },
		check:   promise.Check,
	}.run(t)
}

// upgrade takes the cluster to the next version as the runbook says, and puts some nodes back on the way.
// Some are killed while the programs are mixed, as an orderly restart leaves no request in doubt.
func (n *nemesis) upgrade(present, next string) (steps []fault) {
	install := func(kind string, victim *node, program string) {
		var out time.Duration
		if victim.Role == "repacker" {
			out = outage // as when it is killed or paused: whole writes must get through meanwhile
		}
		steps = append(steps, fault{kind + " a " + victim.Role, func() func() { return func() { victim.InstallAfter(n.t, program, out) } }})
	}
	first := n.cluster.Status(n.t).Version.Cluster
	finish := func(kind, says string, version uint32) {
		steps = append(steps, fault{kind, func() func() {
			return func() {
				stdout, stderr, _ := n.cluster.Run(n.t, "upgrade", "finish")
				if got := n.cluster.Status(n.t).Version.Cluster; got != version || !strings.Contains(string(stdout)+string(stderr), says) {
					n.t.Fatalf("the cluster has version %d, not %d, after: %s%s", got, version, stdout, stderr)
				}
			}
		}})
	}
	for _, victim := range n.cluster.Nodes {
		install("upgrade", victim, next)
	}
	back := []*node{n.any("meta"), n.any("store"), n.any("gateway")}
	for _, victim := range back {
		install("put back", victim, present)
	}
	steps = append(steps,
		fault{"kill the leader of mixed nodes", func() func() { return n.kill(n.leader()) }},
		fault{"kill a gateway of mixed nodes", func() func() { return n.kill(n.any("gateway")) }},
		fault{"kill all mixed nodes", func() func() { return n.kill(n.cluster.Nodes...) }})
	for _, victim := range back {
		finish("finish too early", "first replace the program of", first)
		install("upgrade", victim, next)
	}
	finish("finish", "which is the newest", first+1)
	// They migrate their folders now.
	for _, victim := range back {
		install("restart", victim, next)
	}
	return steps
}

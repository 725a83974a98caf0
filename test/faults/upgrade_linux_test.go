package faults

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/test/faults/promise"
	"fernhill.example/quarry/test/faults/workload"
	"fernhill.example/quarry/test/testcluster"
)

func TestPromisesHoldThroughAnUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("builds an earlier commit, and takes minutes")
	}
	old := testcluster.LastRelease(t)
	trial{
		cluster: testcluster.Options{Meta: 3, Stores: 4, Gateways: 2, Repackers: 1, ExpiryGranularity: time.Second, Program: old},
		load:    (*workload.Workload).RunWithTrash,
		faults: func(n *nemesis) {
			n.run(n.upgrade(old, testcluster.Binary(n.t)), 1)
			n.wantAllUnderstood()
		},
		check: promise.CheckUpgrade,
	}.run(t)
}

// upgrade takes the cluster from an earlier commit to this one, as the runbook says, and puts some nodes back on the way.
// Some are killed while the programs are mixed, as an orderly restart leaves no request in doubt.
func (n *nemesis) upgrade(old, present string) (steps []fault) {
	install := func(kind string, victim *node, program string) {
		var out time.Duration
		if victim.Role == "repacker" {
			out = outage // as when it is killed or paused: whole writes must get through meanwhile
		}
		steps = append(steps, fault{kind + " a " + victim.Role, func() func() {
			n.wantEachGatewayServing()
			return func() { victim.InstallAfter(n.t, program, out) }
		}})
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
		install("upgrade", victim, present)
	}
	back := []*node{n.any("meta"), n.any("store"), n.any("gateway")}
	for _, victim := range back {
		install("put back", victim, old)
	}
	steps = append(steps,
		fault{"kill the leader of mixed nodes", func() func() { return n.kill(n.leader()) }},
		fault{"kill a gateway of mixed nodes", func() func() { return n.kill(n.any("gateway")) }},
		fault{"kill all mixed nodes", func() func() { return n.kill(n.cluster.Nodes...) }})
	for _, victim := range back {
		finish("finish too early", "first replace the program of", first)
		install("upgrade", victim, present)
	}
	finish("finish", "which is the newest", protocol.Version)
	// They migrate their folders now.
	for _, victim := range back {
		install("restart", victim, present)
	}
	return append(steps,
		fault{"kill a gateway of the trash", func() func() { return n.kill(n.any("gateway")) }},
		fault{"kill all nodes with a trash", func() func() { return n.kill(n.cluster.Nodes...) }})
}

// wantEachGatewayServing holds that every mix of programs works. The load's retries through another gateway would hide one that does not.
func (n *nemesis) wantEachGatewayServing() {
	for i := range n.cluster.Gateways {
		testcluster.Eventually(n.t, testcluster.Timeout, func() error {
			name := fmt.Sprint("default/mixed-", int64(n.recorder.Now()))
			for _, request := range []string{"PUT ", "POST ?append", "POST ?repack", "GET ", "POST ?rename=" + name + ".old", "DELETE .old"} {
				method, ending, _ := strings.Cut(request, " ")
				var body io.Reader
				if method == http.MethodPut || ending == "?append" {
					body = strings.NewReader(name)
				}
				if answer, err := n.cluster.Gateway(i).Try(n.t.Context(), method, "/v1/files/"+name+ending, body); err != nil || answer.Status/100 != 2 {
					return errors.Join(err, fmt.Errorf("gateway %d answers %q with %v", i+1, request, answer))
				}
			}
			return nil
		})
	}
}

// wantAllUnderstood holds that no node has refused a message or a log entry for a field that it does not know.
func (n *nemesis) wantAllUnderstood() {
	for _, node := range n.cluster.Nodes {
		if line := regexp.MustCompile(`.*(does not understand|unknown field|has no right to).*`).FindString(n.cluster.Log(node.Name)); line != "" {
			n.t.Errorf("%s: %s", node.Name, line)
		}
	}
}

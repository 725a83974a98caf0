package upgrade

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/test/testcluster"
)

const tooNew = "cannot work with the running cluster"

// oneOfEach are nodes that a cluster can do without, one at a time.
var oneOfEach = []string{"meta-2", "store-2", "gateway-2", "repacker-1"}

func TestThisProgramLeavesANodeOfARunningOlderReleaseAlone(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T, program string) *testcluster.Cluster {
		t.Parallel()
		return testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 2, Program: program})
	}
	t.Run(releases[0][:7], func(t *testing.T) {
		refuseEach(t, start(t, testcluster.Release(t, releases[0])), testcluster.Binary(t), tooNew)
	})
	t.Run("the only meta node", func(t *testing.T) {
		t.Parallel()
		cluster := testcluster.Start(t, testcluster.Options{Meta: 1, Shards: 2, Program: testcluster.ReleaseOfVersion10(t)})
		cluster.Node("meta-1").Stop(t)
		cluster.Node("meta-1").WantRefusedBy(t, testcluster.Binary(t), tooNew)
	})
	t.Run("version 10, and the last release before its finish", func(t *testing.T) {
		cluster := start(t, testcluster.ReleaseOfVersion10(t))
		refuseEach(t, cluster, testcluster.Binary(t), tooNew)
		cluster.RestartWith(t, testcluster.LastRelease(t))
		refuseEach(t, cluster, testcluster.Binary(t), tooNew)
	})
}

// refuseEach tries a program on some nodes, each of which then goes on with its own.
func refuseEach(t *testing.T, cluster *testcluster.Cluster, program, complaint string) {
	t.Helper()
	for _, name := range oneOfEach {
		node := cluster.Node(name)
		node.Stop(t)
		node.WantRefusedBy(t, program, complaint)
		node.Restart(t)
		cluster.WaitHealthy(t)
	}
}

func TestTheGateOfTheClustersVersion(t *testing.T) {
	t.Parallel()
	old, present, far := testcluster.LastRelease(t), testcluster.Binary(t), testcluster.FarProgram(t)
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 2, Program: old})
	file := testcluster.FilePath("kept")
	cluster.Gateway(0).Do(t, "PUT", file, []byte("kept")).Want(t, http.StatusOK)
	first := cluster.WaitHealthy(t).Version.Cluster
	wantOutput(t, cluster, 0, "which is the newest", "upgrade", "finish")

	for _, node := range cluster.Nodes[1:] {
		node.Install(t, present)
	}
	cluster.WaitHealthy(t)
	last := cluster.Nodes[0]
	wantOutput(t, cluster, 0, "still need the new program: "+last.Name, "status")
	wantOutput(t, cluster, 1, "first replace the program of "+last.Name, "upgrade", "finish")
	last.Install(t, present)
	cluster.UseProgram(present)
	refuseEach(t, cluster, far, tooNew)
	absent := cluster.Node("store-1")
	absent.Kill(t)
	wantOutput(t, cluster, 1, "nothing is heard of store-1", "upgrade", "finish")
	absent.Restart(t)
	cluster.WaitHealthy(t)
	wantOutput(t, cluster, 0, `"quarry upgrade finish" moves there`, "status")
	// Nothing is left that the old program cannot read.
	for _, program := range []string{old, present} {
		cluster.Node("meta-2").Install(t, program)
		cluster.WaitHealthy(t)
	}

	wantOutput(t, cluster, 0, "which is the newest", "upgrade", "finish")
	if version := cluster.Status(t).Version.Cluster; version != protocol.Version {
		t.Fatalf("the cluster went from version %d to %d", first, version)
	}
	for _, node := range cluster.Nodes {
		if metrics := node.Endpoint().Do(t, "GET", "/metrics", nil).Body; !adopted(protocol.Version).Match(metrics) {
			t.Errorf("the metrics of %s lack the version:\n%s", node.Name, metrics)
		}
	}
	if err := tag(t, cluster, "kept"); err != nil {
		t.Fatal(err)
	}
	cluster.WaitUsage(t, "default", client.Usage{Files: 1, Bytes: 4})
	wantOutput(t, cluster, 0, "1d", "bucket", "settings", "default", "--trash", "1d")
	wantOutput(t, cluster, 0, "team/", "key", "create", "limited", "--all-buckets", "--right=create", "--prefix=team/", "--for=1d")
	cluster.Gateway(1).Do(t, "DELETE", file, nil).Want(t, http.StatusNoContent)
	refuseEach(t, cluster, old, "this program is too old")
	cluster.KillAll(t)
	cluster.Up(t)
	cluster.WaitHealthy(t)
	wantOutput(t, cluster, 0, "the trash has 1 file, and purging it would free 12 B", "status")
	wantOutput(t, cluster, 0, "team/", "key", "list")
	wantOutput(t, cluster, 0, "1 restored", "trash", "restore", "default/kept")
	if got := cluster.Gateway(0).Do(t, "GET", file, nil).Want(t, http.StatusOK).Body; string(got) != "kept" {
		t.Errorf("the file holds %q", got)
	}
	wantTag(t, cluster, "kept")
}

func adopted(version uint32) *regexp.Regexp {
	return regexp.MustCompile(fmt.Sprintf(`(?m)^quarry_node_cluster_version\{release="v.+"\} %d$`, version))
}

func TestAWholeClusterRestartsIntoAVersionThatIsTooNewForOneNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2})
	first := cluster.WaitHealthy(t).Version.Cluster
	cluster.KillAll(t)
	cluster.UseProgram(testcluster.FarProgram(t))
	cluster.Up(t)
	cluster.WaitStatus(t, "the next version in every shard", func(s testcluster.Status) bool {
		return s.Healthy && s.Version.Cluster == first+1 && s.Version.AdoptingShards == 0
	})
}

func wantOutput(t *testing.T, cluster *testcluster.Cluster, wantCode int, text string, arguments ...string) {
	t.Helper()
	stdout, stderr, code := cluster.Run(t, arguments...)
	if output := string(stdout) + string(stderr); min(code, 1) != wantCode || !strings.Contains(output, text) {
		t.Fatalf("quarry %v exited with %d, and did not say %q:\n%s", arguments, code, text, output)
	}
}

package lifecycle_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

var logs = []string{"log/a", "log/b", "log/c", "log/d", "log/e", "log/f"}

// Under load the cluster grows, and sheds every node that it was founded with. Then
// it is stopped, and has to find itself again.
func TestEveryFounderIsReplacedUnderLoad(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 3, Shards: 8})
	files := writeSample(t, cluster, "before")
	load := startLoad(t, cluster, 300, logs...)
	founders := append(cluster.Role("meta"), cluster.Role("store")...)
	change := func(arguments ...string) {
		t.Helper()
		cluster.ChangeNodes(t, arguments...)
		load.awaitMore(100)
		files.want(t, cluster)
	}
	for _, arguments := range [][]string{{"drain", "store-1"}, {"remove", "meta-1"}, {"replicas", "5"}} {
		if _, why, code := cluster.TryChangeNodes(t, arguments...); code != 4 || !bytes.Contains(why, []byte("add ")) {
			t.Fatalf("%v, which would break redundancy: exit code %d, %s", arguments, code, why)
		}
	}
	cluster.Node("meta-2").Kill(t)
	cluster.Node("store-2").Kill(t)
	change("replace", "store-2")
	change("replace", "meta-2")
	change("add", "meta")
	change("add", "meta")
	change("replicas", "5")
	for _, name := range []string{"meta-1", "meta-3", "store-1", "store-3"} {
		change("replace", name)
	}

	// The two that died never heard of their removal, and have all their data.
	for _, node := range founders {
		node.Restart(t)
	}
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if i := slices.IndexFunc(founders, (*testcluster.Node).Running); i >= 0 {
			return fmt.Errorf("%s was removed, and still runs", founders[i].Name)
		}
		return nil
	})
	load.awaitMore(100)
	load.finish(nil)
	cluster.WaitHealthy(t)
	for _, node := range cluster.Members(t).Nodes {
		if node.Role == "meta" && node.Replicas != 9 {
			t.Errorf("%s has %d replicas of 9 groups, on five meta nodes", node.Name, node.Replicas)
		}
	}

	cluster.Stop(t, syscall.SIGTERM)
	cluster.Up(t)
	cluster.ChangeNodes(t, "add", "gateway")
	files.want(t, cluster)
	load.finish(nil)
	cluster.WaitFsck(t, "three copies of everything", func(report testcluster.Fsck) bool {
		return report.MissingChunks == 0 && report.UnderReplicatedChunks == 0
	})
}

func TestLosingARackLosesNothingAndStopsNothing(t *testing.T) {
	cluster := start(t, testcluster.Options{Meta: 6, Stores: 6, Gateways: 1, Shards: 8, Flags: []string{"--racks", "3"}})
	files := writeSample(t, cluster, "before")
	load := startLoad(t, cluster, 300, logs...)
	load.awaitMore(100)
	// The gateway and the repacker stand in the first rack.
	for _, rack := range []string{"rack-2", "rack-3"} {
		var lost []*testcluster.Node
		for _, node := range cluster.Members(t).Nodes {
			if node.Rack == rack {
				lost = append(lost, cluster.Node(node.Name))
			}
		}
		for _, node := range lost {
			node.Kill(t)
		}
		load.awaitMore(300)
		files.want(t, cluster)
		maps.Copy(files, writeSample(t, cluster, rack))
		for _, node := range lost {
			node.Wipe(t)
			node.Restart(t)
		}
		cluster.WaitHealthy(t)
	}
	load.finish(nil)
	files.want(t, cluster)
}

// One of three is lost with its identity, and the groups outlive a restart of another. If that one has lost its marks they wait, until
// the operator gives up on the first. It comes back at an address that no roster has.
func TestRevivedMetaNodeEndsTheWait(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	files := writeSample(t, cluster, "before")
	lost := cluster.Node("meta-3")
	lost.Kill(t)
	maps.Copy(files, writeSample(t, cluster, "after"))
	cluster.Node("meta-1").Restart(t)
	maps.Copy(files, writeSample(t, cluster, "restarted"))
	cluster.Node("meta-1").RestartWithoutMarks(t)
	if answer, err := cluster.Gateway(0).Try(t.Context(), "GET", testcluster.FilePath("after/1"), nil); err == nil && answer.Status < 500 {
		t.Fatalf("a group without a quorum answered %d", answer.Status)
	}
	for _, arguments := range [][]string{{"revive", "meta-3"}, {"revive", "meta-3", "--accept-loss"}, {"revive", "meta-2", "--accept-loss"}} {
		if _, _, code := cluster.TryChangeNodes(t, arguments...); code == 0 {
			t.Fatalf("%v was carried out, without consent or on a node that has its data", arguments)
		}
	}
	if err := os.RemoveAll(lost.Dir); err != nil {
		t.Fatal(err)
	}
	cluster.ChangeNodes(t, "revive", "meta-3", "--accept-loss", "--host", "localhost")
	cluster.WaitHealthy(t)
	files.want(t, cluster)
}

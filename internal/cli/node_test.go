package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/test/testcluster"
)

// backUp copies a cluster's authority.json into a folder of its own, with a cluster.json as "quarry init" writes it.
func backUp(t *testing.T, cluster *testcluster.Cluster) (dir string) {
	dir = t.TempDir()
	description := load(t, cluster.Dir, "cluster.json")
	description.Nodes = nil
	check(t, config.WriteJSON(filepath.Join(dir, "cluster.json"), description))
	check(t, os.WriteFile(filepath.Join(dir, "authority.json"), readFile(t, filepath.Join(cluster.Dir, "authority.json")), 0o600))
	return dir
}

func load(t *testing.T, path ...string) client.Cluster {
	t.Helper()
	description, err := client.LoadCluster(filepath.Join(path...))
	check(t, err)
	return description
}

// writePlan describes a default cluster of "quarry up", and further roles on another host with ports of their own.
func writePlan(t *testing.T, cluster *testcluster.Cluster, roles string) (path string) {
	authority, err := config.LoadAuthority(cluster.Dir)
	check(t, err)
	path = filepath.Join(t.TempDir(), "plan")
	check(t, os.WriteFile(path, fmt.Appendf(nil, `hosts:
  - {host: 127.0.0.1, roles: [meta, meta, meta, store, store, store, store, gateway]}
  - {host: localhost, port: %d, roles: [%s]}`, authority.Member("gateway-1").HTTPPort+50, roles), 0o600))
	return path
}

func TestAnOldAuthorityMakesNoSecondNodeOfOneName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2})
	var old []string
	for range 5 {
		old = append(old, backUp(t, cluster))
	}
	cluster.ChangeNodes(t, "add", "store")
	cluster.ChangeNodes(t, "replace", "meta-3")
	cluster.ChangeNodes(t, "replace", "store-5")

	start(t, old[0], "node", "add", "store", "--no-wait").exits(0, "was an old copy", "Added store-7")
	start(t, old[1], "init", writePlan(t, cluster, "store, meta"), "--out", old[1]).exits(0, "/store-7 ", "/meta-5 ")
	start(t, old[2], "node", "revive", "meta-3", "--accept-loss").exits(1, "no meta node meta-3")
	start(t, old[2], "node", "revive", "meta-4", "--accept-loss").exits(1, "meta-4 is not lost")
	replace := start(t, old[3], "node", "replace", "store-1")
	replace.await("waiting for store-7 to join")
	check(t, replace.Process.Kill())

	// Without a gateway the copy cannot learn, and the cluster has to refuse what it issues.
	cluster.Node("gateway-1").Kill(t)
	start(t, old[4], "init", writePlan(t, cluster, "meta, store, store, gateway"), "--out", old[4]).exits(0, "could not be compared")
	cluster.Node("gateway-1").Restart(t)
	before := cluster.Members(t)
	for name, role := range map[string]string{"meta-4": "meta", "store-6": "store"} {
		start(t, old[4], role, "--identity", config.IdentityDir(old[4], name), "--dir", t.TempDir()).exits(1, "an old copy of authority.json")
	}
	start(t, old[4], "store", "--identity", config.IdentityDir(old[4], "store-5"), "--dir", t.TempDir()).exits(0, "was removed")
	cluster.WaitHealthy(t)
	for i, node := range cluster.Members(t).Nodes {
		if node.Address != before.Nodes[i].Address {
			t.Errorf("%s has moved from %s to %s", node.Name, before.Nodes[i].Address, node.Address)
		}
	}
}

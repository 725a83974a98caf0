package lifecycle_test

import (
	"io"
	"path/filepath"
	"syscall"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestUpMakesTheDefaultCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for role, want := range map[string]int{"meta": 3, "store": 4, "gateway": 1, "repacker": 1} {
		if got := len(cluster.Role(role)); got != want {
			t.Errorf("%d of %s, want %d", got, role, want)
		}
	}
	pids := map[int]bool{}
	for _, node := range cluster.Nodes {
		if pids[node.PID()] || !node.Running() || node.Dir != filepath.Join(cluster.Dir, node.Name) {
			t.Errorf("%s: pid %d, dir %s", node.Name, node.PID(), node.Dir)
		}
		pids[node.PID()] = true
	}
	cluster.File(t, "ready").Put([]byte("at the first try"))
}

func TestUpStopsEveryNodeAndBringsTheSameClusterBack(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	gateway := cluster.Gateway(0)
	files := writeSample(t, cluster, "files")
	once := cluster.File(t, "once").Append([]byte("once"), "Idempotency-Key: once", "Quarry-TTL: 3600")
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/made", nil).Want(t, 200)
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/default", []byte(`{"rules": [{"prefix": "", "retain_seconds": 3600}]}`)).Want(t, 200) // It must spare the probe.
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		for _, name := range []string{"store-1", "meta-2", "gateway-2"} {
			cluster.Node(name).Restart(t)
		}
		cluster.WaitHealthy(t)
		cluster.Stop(t, signal)
		cluster.Up(t)

		if cluster.Gateway(0) != gateway {
			t.Fatalf("the gateway is %+v, and was %+v", cluster.Gateway(0), gateway)
		}
		files.want(t, cluster)
		cluster.File(t, "once").Append([]byte("once"), "Idempotency-Key: once", "Quarry-TTL: 3600").WantSameVersion(t, once)
		gateway.Do(t, "PUT", "/v1/files/made/key", nil).Want(t, 200)
	}
}

func TestStoppingGatewayTellsItsFollowers(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	log := cluster.File(t, "log")
	log.Put(nil)
	response, err := cluster.Gateway(1).Open(t.Context(), "GET", log.Path()+"?follow&from=0", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	cluster.Node("gateway-2").Stop(t)
	if _, err := io.ReadAll(response.Body); err != nil || response.Trailer.Get("Quarry-Follow-End") != "shutdown" {
		t.Fatalf("ended with %v and the trailer %v", err, response.Trailer)
	}
}

package lifecycle_test

import (
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

var logKeys = []string{"log-a", "log-b", "log-c", "log-d", "log-e", "log-f"}

func TestKillingAnyOneNodeUnderLoadLosesNothing(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	earlier := writeSample(t, cluster, "earlier")
	appends := startLoad(t, cluster, 400, logKeys...)
	for _, node := range cluster.Nodes {
		t.Log("kill", node.Name)
		appends.awaitMore(200)
		node.Kill(t)
		appends.awaitMore(200) // the others carry on without it
		node.Restart(t)
		cluster.WaitHealthy(t)
	}
	appends.finish(earlier)
	wantSound(t, cluster)
}

func TestKillingAllNodesUnderLoadLosesNothing(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	earlier := writeSample(t, cluster, "earlier")
	appends := startLoad(t, cluster, 1000, logKeys...)
	for range 3 {
		appends.awaitMore(1500)
		cluster.KillAll(t)
		cluster.Up(t)
	}
	appends.awaitMore(500)
	appends.finish(earlier)
	cluster.WaitHealthy(t)
	wantSound(t, cluster)
}

func TestPausingAnyOneNodeUnderLoadLosesNothing(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	appends := startLoad(t, cluster, 400, logKeys...)
	for _, node := range cluster.Nodes {
		t.Log("pause", node.Name)
		node.Pause(t)
		appends.awaitMore(400)
		node.Resume(t)
		cluster.WaitHealthy(t)
	}
	appends.finish(nil)
}

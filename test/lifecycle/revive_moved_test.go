package lifecycle_test

import (
	"fmt"
	"os"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// No meta node holds every group, and the root group, which is on the first three, cannot record a new address without its vote.
func TestMetaNodesRevivedAtOtherAddressesEndTheWait(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{"meta-3"}, {"meta-2", "meta-3"}} {
		t.Run(fmt.Sprint(len(lost), " lost"), func(t *testing.T) {
			cluster := start(t, testcluster.Options{Meta: 4, Gateways: 1, Shards: 4})
			files := writeSample(t, cluster, "before")
			for _, name := range lost {
				cluster.Node(name).Kill(t)
				if err := os.RemoveAll(cluster.Node(name).Dir); err != nil {
					t.Fatal(err)
				}
			}
			cluster.Node("meta-1").RestartWithoutMarks(t)
			for _, name := range lost {
				cluster.ChangeNodes(t, "revive", name, "--accept-loss", "--host", "127.0.0.2")
			}
			// The loss of a majority may take the last commits with it.
			status := cluster.WaitStatus(t, "health, or outdated metadata", func(s testcluster.Status) bool { return s.Healthy || s.OutdatedGroups > 0 })
			if !status.Healthy && len(lost) > 1 {
				if output, err := quarryRecover(t, cluster, "--accept-loss"); err != nil {
					t.Fatalf("quarry recover: %v: %s", err, output)
				}
			}
			if cluster.WaitHealthy(t); len(lost) == 1 {
				files.want(t, cluster)
			}
		})
	}
}

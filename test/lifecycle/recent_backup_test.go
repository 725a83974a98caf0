package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// The meta nodes are even stopped cleanly. Whether a store is told in time is chance, so there are two clusters.
func TestRealMetaNodesOnAVeryRecentBackupDenyNoWrite(t *testing.T) {
	t.Parallel()
	for round := range 2 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			cluster := start(t, testcluster.Options{Gateways: 1})
			log := cluster.File(t, "log")
			log.Append([]byte("old"))
			time.Sleep(3 * time.Second)
			testcluster.PauseTogether(t, cluster.Role("meta")...)
			backup := copyMetas(t, cluster)
			for _, node := range cluster.Role("meta") {
				node.Resume(t)
			}
			time.Sleep(100 * time.Millisecond)
			log.Append([]byte(" saved"))
			for _, node := range cluster.Role("meta") {
				node.Stop(t)
			}
			restoreMetas(t, cluster, backup)
			for _, node := range cluster.Role("meta") {
				node.Restart(t)
			}
			if cluster.WaitStatus(t, "a verdict", func(s testcluster.Status) bool { return s.Healthy || s.OutdatedGroups > 0 }).Healthy {
				log.WantContent([]byte("old saved"))
			}
		})
	}
}

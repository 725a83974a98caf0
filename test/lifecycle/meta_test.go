package lifecycle_test

import (
	"maps"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// In the end every metadata node has been rebuilt from one that was rebuilt itself.
func TestEmptiedMetaNodesAreRebuiltInTurn(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Shards: 2})
	files := writeSample(t, cluster, "first")
	files["long"] = cluster.File(t, "long").AppendPieces(12_000, 16)
	once := cluster.File(t, "once").Append([]byte("once"), "Idempotency-Key: once")
	for _, meta := range cluster.Role("meta") {
		meta.Kill(t)
		meta.Wipe(t)
		files["long"] = append(files["long"], cluster.File(t, "long").AppendPieces(100, 16)...)
		meta.Restart(t)
		cluster.WaitHealthy(t)
	}
	files.want(t, cluster)
	cluster.File(t, "once").Append([]byte("once"), "Idempotency-Key: once").WantSameVersion(t, once)
	if !cluster.Status(t).Repack.Paused {
		t.Error("the pause was forgotten")
	}
}

// The old disk and a node that missed the last writes make a majority. They must not use it.
func TestRolledBackMetaNodeDoesNotOutvoteTheTruth(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	stale, absent, witness := cluster.Node("meta-1"), cluster.Node("meta-2"), cluster.Node("meta-3")
	log := cluster.File(t, "log")
	files := writeSample(t, cluster, "first")
	files[log.Key] = log.AppendPieces(10, 100)
	stale.Kill(t)
	backup := stale.CopyDir(t)
	stale.Restart(t)
	cluster.WaitHealthy(t)

	absent.Kill(t)
	files[log.Key] = append(files[log.Key], log.AppendPieces(100, 100)...)
	stale.Kill(t)
	witness.Kill(t)
	stale.Restore(t, backup)
	stale.Restart(t)
	absent.Restart(t)
	for range 2 {
		if answer, err := log.Gateway.Try(t.Context(), "GET", log.Path(), nil); err == nil && answer.Status < 500 {
			t.Fatalf("without the only node that has the last writes: status %d, %d bytes", answer.Status, len(answer.Body))
		}
	}

	witness.Restart(t)
	cluster.WaitHealthy(t)
	maps.Copy(files, writeSample(t, cluster, "second"))
	files.want(t, cluster)
}

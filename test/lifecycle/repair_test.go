package lifecycle_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// wantServedAloneBy takes every other store's disk, so that nothing can cover for this one. They still serve as witnesses.
func wantServedAloneBy(t *testing.T, cluster *testcluster.Cluster, survivor *testcluster.Node, files sample) {
	t.Helper()
	for _, store := range cluster.Role("store") {
		if store != survivor {
			store.Kill(t)
		}
	}
	for _, store := range cluster.Role("store") {
		if store != survivor {
			store.Wipe(t)
			store.Restart(t)
		}
	}
	files.want(t, cluster)
}

func TestLostStoreIsRepairedAround(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 4})
	files := writeSample(t, cluster, "files")
	lost := cluster.Node(cluster.File(t, "files/0").Layout().Extents[0].Stores[0])
	lost.Kill(t)
	cluster.WaitFsck(t, "missing copies", func(report testcluster.Fsck) bool { return report.UnderReplicatedChunks > 0 })
	files.want(t, cluster)

	wantSound(t, cluster)
	for key := range files {
		for _, extent := range cluster.File(t, key).Layout().Extents {
			if len(extent.Stores) != copies || slices.Contains(extent.Stores, lost.Name) {
				t.Fatalf("%s still has %+v", key, extent)
			}
		}
	}

	// Its copies have been replaced, so when it does return they are garbage.
	stale := diskUse(lost.Files())
	lost.Restart(t)
	awaitReclaimed(t, cluster, stale)
	cluster.WaitHealthy(t)
	files.want(t, cluster)
}

func TestEmptiedStoreIsRefilled(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Stores: 3})
	files := writeSample(t, cluster, "files")
	store := cluster.Node("store-1")
	store.Kill(t)
	store.Wipe(t)
	store.Restart(t)
	files.want(t, cluster)
	cluster.WaitHealthy(t) // which must mean that the copies are back
	wantServedAloneBy(t, cluster, store, files)
}

func TestRolledBackStoreIsBroughtUpToDate(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Stores: 3})
	files := writeSample(t, cluster, "before")
	store := cluster.Node("store-1")
	store.Pause(t)
	backup := store.CopyDir(t)
	store.Resume(t)
	maps.Copy(files, writeSample(t, cluster, "after"))

	store.Kill(t)
	store.Restore(t, backup)
	store.Restart(t)
	files.want(t, cluster)
	cluster.WaitHealthy(t)
	wantServedAloneBy(t, cluster, store, files)
}

func TestRotIsNeverServedAndIsRepaired(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Stores: 3})
	files := writeSample(t, cluster, "files")
	store, others := cluster.Node("store-1"), cluster.Role("store")[1:]
	rot := testcluster.Content("rot", 64)
	for path, size := range store.Files() {
		if size > 128*kib {
			overwrite(t, path, size/2, rot)
		}
	}
	if len(filesHolding(cluster, rot)) == 0 {
		t.Fatal("found nothing to damage")
	}

	// With no other copy at hand, the reads are sure to meet the rot.
	for _, other := range others {
		other.Kill(t)
	}
	witness, itsDisk := others[0], others[0].CopyDir(t)
	witness.Wipe(t)
	witness.Restart(t)
	keys := slices.Collect(maps.Keys(files))
	testcluster.Concurrently(t, len(keys), len(keys), func(index int) error {
		answer, err := cluster.Gateway(0).Try(t.Context(), "GET", testcluster.FilePath(keys[index]), nil)
		whole := bytes.Equal(answer.Body, files[keys[index]])
		if answer.Status == 200 && (err == nil && !whole || !bytes.HasPrefix(files[keys[index]], answer.Body)) {
			return fmt.Errorf("%s: served wrong bytes", keys[index])
		}
		return nil
	})
	witness.Kill(t)
	witness.Restore(t, itsDisk)
	for _, other := range others {
		other.Restart(t)
	}
	files.want(t, cluster)

	awaitGone(t, cluster, rot)
	cluster.WaitHealthy(t)
	wantServedAloneBy(t, cluster, store, files)
}

func overwrite(t *testing.T, path string, offset int64, content []byte) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.WriteAt(content, offset)
	if err = errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
}

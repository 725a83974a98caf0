package lifecycle_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// diskUse is the space that each file on the stores takes, by path. These tests
// believe the disk, and not what the cluster says about it.
type diskUse map[string]int64

func measureDisk(cluster *testcluster.Cluster) diskUse {
	use := diskUse{}
	for _, store := range cluster.Role("store") {
		maps.Copy(use, store.Files())
	}
	return use
}

// since returns what each file has gained.
func (use diskUse) since(earlier diskUse) diskUse {
	gained := diskUse{}
	for path, size := range use {
		if size > earlier[path] {
			gained[path] = size - earlier[path]
		}
	}
	return gained
}

func (use diskUse) total() (total int64) {
	for _, size := range use {
		total += size
	}
	return total
}

// wantDiskFor waits until the stores take no more space than that much content needs.
func wantDiskFor(t *testing.T, cluster *testcluster.Cluster, contentBytes int) {
	t.Helper()
	limit := int64(copies*(contentBytes+contentBytes/20) + mib)
	testcluster.Eventually(t, testcluster.ReclaimDeadline, func() error {
		if used := cluster.StoreDiskBytes(); used > limit {
			return fmt.Errorf("the stores take %d KiB, and need at most %d KiB", used/kib, limit/kib)
		}
		return nil
	})
}

// awaitReclaimed waits until what those files had gained is all but gone.
func awaitReclaimed(t *testing.T, cluster *testcluster.Cluster, gained diskUse) {
	t.Helper()
	if gained.total() == 0 {
		t.Fatal("nothing was written that could be reclaimed")
	}
	testcluster.Eventually(t, testcluster.ReclaimDeadline, func() error {
		var left int64
		for path, size := range measureDisk(cluster) {
			if filepath.Ext(path) == ".spare" { // A deleted copy's file waits under this name for another.
				left += size
			} else {
				left += min(size, gained[path])
			}
		}
		if left > gained.total()/10 {
			return fmt.Errorf("%d of %d KiB are still on the stores", left/kib, gained.total()/kib)
		}
		return nil
	})
}

// filesHolding returns the files on the stores in which those bytes occur.
func filesHolding(cluster *testcluster.Cluster, marker []byte) (paths []string) {
	for path := range measureDisk(cluster) {
		if content, _ := os.ReadFile(path); bytes.Contains(content, marker) { // a file may go at any moment
			paths = append(paths, path)
		}
	}
	return paths
}

func awaitGone(t *testing.T, cluster *testcluster.Cluster, marker []byte) {
	t.Helper()
	testcluster.Eventually(t, testcluster.ReclaimDeadline, func() error {
		if paths := filesHolding(cluster, marker); len(paths) > 0 {
			return fmt.Errorf("the bytes are still in %v", paths)
		}
		return nil
	})
}

// awaitSweep makes garbage and waits for it to go. Whatever the cluster took
// for garbage before then has had its chance to go too.
func awaitSweep(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	before := measureDisk(cluster)
	garbage := cluster.File(t, "garbage-"+rand.Text())
	garbage.Put(testcluster.Content("garbage", 8*mib))
	gained := measureDisk(cluster).since(before)
	garbage.Delete()
	awaitReclaimed(t, cluster, gained)
}

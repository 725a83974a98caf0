package lifecycle_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// giveSmallDisks restarts the stores of an empty cluster, each on a file system of its own.
func giveSmallDisks(t *testing.T, cluster *testcluster.Cluster, bytes int) {
	t.Helper()
	for _, store := range cluster.Role("store") {
		store.Kill(t)
		if err := syscall.Mount("tmpfs", store.Dir, "tmpfs", 0, fmt.Sprint("size=", bytes)); err != nil {
			t.Skip("this test needs the right to mount:", err)
		}
		t.Cleanup(func() { _ = syscall.Unmount(store.Dir, syscall.MNT_DETACH) })
		store.Restart(t)
	}
	cluster.WaitHealthy(t)
}

// takeRoom puts something on each store's disk that is not Quarry's, and so never goes.
func takeRoom(t *testing.T, cluster *testcluster.Cluster, name string, bytes int) {
	t.Helper()
	for _, store := range cluster.Role("store") {
		if err := os.WriteFile(filepath.Join(store.Dir, name), make([]byte, bytes), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

// Every slab keeps two thirds of its files, so no room returns unless they are moved.
func TestAFullClusterRefusesWritesUntilSomeFilesAreDeleted(t *testing.T) {
	const files, fileBytes = 96, 128 * kib
	cluster := start(t, testcluster.Options{Stores: 3})
	giveSmallDisks(t, cluster, 96*mib)
	kept := sample{}
	for index := range files {
		file := cluster.File(t, fmt.Sprint(index))
		kept[file.Key] = testcluster.Content(file.Key, fileBytes)
		file.Put(kept[file.Key])
		file.Post("?repack")
	}
	wantDiskFor(t, cluster, files*fileBytes)

	probe := cluster.File(t, "probe")
	for step := 0; probe.Do("PUT", "", []byte{1}).Status == http.StatusOK; step++ {
		takeRoom(t, cluster, fmt.Sprint("ballast-", step), mib)
	}
	refused, large := cluster.File(t, "refused"), testcluster.Content("large", 2*mib)
	refused.Do("PUT", "", large).WantError(t, http.StatusInsufficientStorage, "no_space")
	refused.WantMissing()
	cluster.File(t, "1").Do("POST", "?append", []byte{1}).WantError(t, http.StatusInsufficientStorage, "no_space")
	kept.want(t, cluster)

	for index := 0; index < files; index += 3 {
		cluster.File(t, fmt.Sprint(index)).Delete()
		delete(kept, fmt.Sprint(index))
	}
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if answer := refused.Do("PUT", "", large); answer.Status != http.StatusOK {
			return fmt.Errorf("%v", answer)
		}
		return nil
	})
	kept[refused.Key] = large
	kept.want(t, cluster)
	wantSound(t, cluster)
}

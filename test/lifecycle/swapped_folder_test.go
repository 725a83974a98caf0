package lifecycle_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// The store's folder is exchanged for another while it runs, as by a mount or an unmount, and later comes back.
func TestAStoreUsesNoFolderThatTookThePlaceOfItsOwn(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Stores: 4, Gateways: 1})
	store, other := cluster.Node("store-1"), t.TempDir()
	slabs, file := filepath.Join(store.Dir, "slabs"), cluster.File(t, "log")
	file.Append([]byte("one\n"))
	if err := errors.Join(os.Rename(slabs, slabs+".own"), os.Symlink(other, slabs)); err != nil {
		t.Fatal(err)
	}
	file.Append([]byte("two\n"))
	cluster.WaitStatus(t, "the store's disk to be named", func(status testcluster.Status) bool {
		return strings.Contains(fmt.Sprint(status.Problems), "store-1's disk cannot be used")
	})
	if found, err := os.ReadDir(other); err != nil || len(found) > 0 {
		t.Errorf("the other folder has %v: %v", found, err)
	}
	if err := errors.Join(os.Remove(slabs), os.Rename(slabs+".own", slabs)); err != nil {
		t.Fatal(err)
	}
	cluster.WaitHealthy(t)
	file.WantContent([]byte("one\ntwo\n"))
}

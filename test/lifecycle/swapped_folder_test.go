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

// Each of a meta node's folders is exchanged in turn. The node must end, and be able to go on from its own folder.
func TestAMetaNodeEndsWhenAnotherFolderTakesThePlaceOfItsOwn(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Gateways: 1})
	file, content := cluster.File(t, "log"), ""
	for i, part := range []string{"log", "state"} {
		meta, other := cluster.Role("meta")[i], t.TempDir()
		folder := filepath.Join(meta.Dir, part)
		file.Append([]byte(part))
		content += part
		meta.Pause(t) // A mount leaves no moment without a folder.
		if err := errors.Join(os.Rename(folder, folder+".own"), os.Symlink(other, folder)); err != nil {
			t.Fatal(err)
		}
		meta.Resume(t)
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if meta.Running() || !strings.Contains(cluster.Log(meta.Name), folder+": another folder has taken the place") {
				return fmt.Errorf("%s has not ended and said why", meta.Name)
			}
			return nil
		})
		if found, err := os.ReadDir(other); err != nil || len(found) > 0 {
			t.Errorf("the other folder has %v: %v", found, err)
		}
		if err := errors.Join(os.Remove(folder), os.Rename(folder+".own", folder)); err != nil {
			t.Fatal(err)
		}
		meta.Restart(t)
		cluster.WaitHealthy(t)
	}
	file.WantContent([]byte(content))
}

// An unmount, or an empty disk over the node's directory, leaves no folder at all.
func TestAMetaNodeEndsWhenItsFolderIsGone(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Gateways: 1})
	file, content := cluster.File(t, "log"), ""
	for i, part := range []string{"log", "state"} {
		meta := cluster.Role("meta")[i]
		folder := filepath.Join(meta.Dir, part)
		file.Append([]byte(part))
		content += part
		if err := os.Rename(folder, folder+".own"); err != nil {
			t.Fatal(err)
		}
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if meta.Running() || !strings.Contains(cluster.Log(meta.Name), folder+": another folder has taken the place") {
				return fmt.Errorf("%s has not ended and said why", meta.Name)
			}
			return nil
		})
		if err := os.Rename(folder+".own", folder); err != nil {
			t.Fatal(err)
		}
		meta.Restart(t)
		cluster.WaitHealthy(t)
	}
	file.WantContent([]byte(content))
}

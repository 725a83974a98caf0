package testcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Wipe empties the folder of a node that is not running.
func (n *Node) Wipe(t testing.TB) {
	t.Helper()
	if n.Running() {
		t.Fatalf("%s still runs on its folder", n.Name)
	}
	n.check(t, errors.Join(os.RemoveAll(n.Dir), os.Mkdir(n.Dir, 0o700)))
}

// Vouch tells a store that has started on an empty or old folder that this is the right one, as the runbook says.
func (n *Node) Vouch(t testing.TB) {
	t.Helper()
	n.check(t, os.Remove(filepath.Join(n.Dir, "slabs", "WITNESS.emptied")))
}

// CopyDir copies the folder of a node that is dead or paused, for Restore.
func (n *Node) CopyDir(t testing.TB) (backup string) {
	t.Helper()
	backup = t.TempDir()
	n.check(t, os.CopyFS(backup, os.DirFS(n.Dir)))
	return backup
}

// Restore rolls the folder of a node that is not running back to a copy.
func (n *Node) Restore(t testing.TB, backup string) {
	t.Helper()
	n.Wipe(t)
	n.check(t, os.CopyFS(n.Dir, os.DirFS(backup)))
}

// Files returns the disk space that each file in the node's folder takes, by
// path. Holes take none.
func (n *Node) Files() map[string]int64 {
	const blockBytes = 512
	files := map[string]int64{}
	// A running node removes files during the walk; those are left out.
	_ = filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil && stat.Mode&syscall.S_IFMT == syscall.S_IFREG {
			files[path] = stat.Blocks * blockBytes
		}
		return nil
	})
	return files
}

// StoreDiskBytes is the disk space that all stores take together.
func (c *Cluster) StoreDiskBytes() (total int64) {
	for _, node := range c.Role("store") {
		for _, bytes := range node.Files() {
			total += bytes
		}
	}
	return total
}

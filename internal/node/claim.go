package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/disk"
)

// parts are the folders that a node's directory may have.
var parts = []struct {
	name string
	role config.Role
}{{"log", config.Meta}, {"state", config.Meta}, {"slabs", config.Store}, {"scratch", config.Gateway}}

// claim marks a node's directory as its own, and migrates it. It first checks the folders in it, so that a
// directory which is refused stays as it was. One without a mark is not new if any folder in it is another
// node's, and a second mark would lock that node out.
func claim(c config.Node, dir disk.Dir, path string, format int) error {
	err := disk.Check(dir, string(c.Role), c.Cluster.ID, c.Name)
	unmarked := errors.Is(err, fs.ErrNotExist)
	if err != nil && !unmarked {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, part := range parts {
		check := disk.Check
		if part.role == c.Role {
			check = disk.CheckWhole
		} else if !unmarked {
			continue
		}
		if err := checkPart(c, filepath.Join(path, part.name), check); err != nil {
			return err
		}
	}
	if err := disk.Claim(dir, format, string(c.Role), c.Cluster.ID, c.Name, migrations...); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// checkPart refuses a folder that exists and fails the check. It makes neither folder nor mark.
func checkPart(c config.Node, path string, check func(dir disk.Dir, kind, clusterID, nodeName string) error) error {
	if info, _ := os.Stat(path); info == nil || !info.IsDir() {
		return nil
	}
	dir, err := disk.Open(path)
	if err == nil {
		err = check(dir, filepath.Base(path), c.Cluster.ID, c.Name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// pinPart is openPart for a folder with data. Only a start tells whether it can be trusted, and what it holds.
func pinPart(w World, path, part string) (disk.PinnedDir, error) {
	if _, err := openPart(w, path, part); err != nil {
		return nil, err
	}
	return disk.OpenPinned(filepath.Join(path, part))
}

// openPart opens a folder of a node's directory. It has a mark of its own, because it
// may be a disk of its own, and so end up in the wrong node.
func openPart(w World, path, part string) (disk.Dir, error) {
	path = filepath.Join(path, part)
	dir, err := disk.Open(path)
	if err == nil {
		err = disk.ClaimWhole(dir, w.format, part, w.Config.Cluster.ID, w.Config.Name, migrations...)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return dir, nil
}

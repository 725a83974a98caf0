package mount

import (
	"context"
	"syscall"
	"time"
)

// A folder is its marker, as a file is its id. Once that has left the prefix, whatever has the
// prefix is another folder, and a program that is still in the first must not reach its files.

// markerWait is how long a file that the folder is known to have had waits for the marker, whose shard may be down.
const markerWait = time.Second

// succeeds takes the id of a folder's marker, or nil, as of before the state was asked for.
func (s folderState) succeeds(markerID *string) bool {
	return markerID != nil && *markerID != s.markerID
}

// nearestMarked returns the folder, or the first above it, that is known by its marker. The mount point never is.
func (d *folder) nearestMarked() *folder {
	d.m.tree.mu.Lock()
	defer d.m.tree.mu.Unlock()
	for ; d.parent != nil; d = d.parent {
		if d.markerID.Load() != nil {
			return d
		}
	}
	return nil
}

// checkSame fails if the folder's prefix is known to be another's by now.
func (d *folder) checkSame(ctx context.Context) error {
	marked := d.nearestMarked()
	if marked == nil {
		return nil
	}
	prefix, placed := marked.prefix()
	if !placed {
		return syscall.ESTALE
	}
	marker, err := d.m.file(prefix).Stat(ctx)
	if isElsewhere(err) || err == nil && marker.FileID != *marked.markerID.Load() {
		return syscall.ESTALE
	}
	return err
}

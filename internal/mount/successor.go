package mount

import (
	"context"
	"syscall"
	"time"
)

// A folder is its marker, as a file is its id. Once another marker has the
// prefix, that is another folder, and a program that is still in the first must not reach its files.

// markerWait is how long a file that the folder is known to have had waits for the marker, whose shard may be down.
const markerWait = time.Second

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
	return marked.checkMarker(ctx, prefix)
}

// checkMarker gives ESTALE if the folder has left its prefix. One that outlasts its marker, or may, is no longer known by that.
func (d *folder) checkMarker(ctx context.Context, prefix string) error {
	id := d.markerID.Load()
	if id == nil {
		return nil
	}
	switch marker, err := d.m.file(prefix).Stat(ctx); {
	case isElsewhere(err):
		if err := d.m.checkOutlasts(ctx, prefix); err != nil {
			return err
		}
		d.marked.Store(false)
	case err != nil:
		return err
	case marker.FileID != *id:
		return syscall.ESTALE
	case marker.Expires.IsZero():
		return nil
	}
	d.markerID.CompareAndSwap(id, nil)
	return nil
}

// checkOutlasts is for a folder whose marker is missing. It gives ESTALE if that is being renamed, or has no key left.
func (m *Mount) checkOutlasts(ctx context.Context, prefix string) error {
	if _, err := m.file(prefix + claimName).Stat(ctx); err == nil {
		return syscall.ESTALE
	} else if !isElsewhere(err) && len(prefix+claimName) <= maxKeyBytes {
		return err
	}
	first, err := m.firstKeys(ctx, prefix, 1)
	if err == nil && len(first) == 0 {
		return syscall.ESTALE
	}
	return err
}

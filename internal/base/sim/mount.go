package sim

import (
	"cmp"
	"context"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"fernhill.example/quarry/internal/base/disk"
)

// naming is one atomic change of a directory: a creation has no from, and a
// removal no to.
type naming struct {
	from, to string
	inode    *inode
}

func (n naming) applyTo(names map[string]*inode) {
	if names[n.from] == n.inode {
		delete(names, n.from)
	}
	if n.to != "" {
		names[n.to] = n.inode
	}
}

// mount is one process's disk.Dir.
type mount struct {
	disk    *Disk
	process *Process
}

func (m *mount) find(operation, name string) (*inode, error) {
	m.process.mustLive()
	if err := m.disk.readable(); err != nil {
		return nil, &fs.PathError{Op: operation, Path: name, Err: err}
	}
	if found := m.disk.cached[name]; found != nil {
		return found, nil
	}
	return nil, &fs.PathError{Op: operation, Path: name, Err: fs.ErrNotExist}
}

func (m *mount) change(n naming) {
	n.applyTo(m.disk.cached)
	m.disk.unsynced.changes = append(m.disk.unsynced.changes, n)
}

func (m *mount) Create(name string) (disk.File, error) {
	if _, err := m.find("create", name); err == nil {
		return nil, &fs.PathError{Op: "create", Path: name, Err: fs.ErrExist}
	}
	if err := m.disk.writable(); err != nil {
		return nil, &fs.PathError{Op: "create", Path: name, Err: err}
	}
	if m.disk.freeBytes() == 0 {
		return nil, &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	created := &inode{modifiedUnix: m.process.Now().Unix()}
	m.change(naming{to: name, inode: created})
	return &file{mount: m, inode: created}, nil
}

func (m *mount) Open(name string) (disk.File, error) {
	found, err := m.find("open", name)
	if err != nil {
		return nil, err
	}
	return &file{mount: m, inode: found}, nil
}

func (m *mount) Remove(name string) error {
	m.disk.Arm.removed()
	return m.Rename(name, "")
}

func (m *mount) Rename(from, to string) error {
	found, err := m.find("rename", from)
	if err = cmp.Or(err, m.disk.writable()); err == nil {
		m.change(naming{from: from, to: to, inode: found})
	}
	return err
}

func (m *mount) List() ([]string, error) { return m.disk.Names(), m.disk.readable() }

func (m *mount) Stat(name string) (disk.Info, error) {
	found, err := m.find("stat", name)
	if err != nil {
		return disk.Info{}, err
	}
	return disk.Info{
		SizeBytes:      found.cached.size,
		AllocatedBytes: found.cached.allocated * sectorBytes,
		ModifiedUnix:   found.modifiedUnix,
	}, nil
}

func (m *mount) Space() (disk.Space, error) {
	return disk.Space{TotalBytes: m.disk.CapacityBytes, FreeBytes: m.disk.freeBytes()}, nil
}

func (m *mount) Sync() error {
	d := m.disk
	mark := d.unsynced.mark()
	if err := m.awaitSync(); err != nil {
		return err
	}
	for _, n := range d.unsynced.retire(mark) {
		n.applyTo(d.durable)
	}
	return nil
}

func (m *mount) awaitSync() error {
	d := m.disk
	d.Arm.sync(m)
	m.process.Wait(context.Background(), nil, d.world.Between(min(d.ShortestSync, d.LongestSync), d.LongestSync))
	for d.Hung {
		m.process.Wait(context.Background(), nil, time.Second)
	}
	if d.world.Chance(d.SyncFailures) {
		return syscall.EIO
	}
	return nil
}

// Names lists the disk's files in order.
func (d *Disk) Names() []string { return slices.Sorted(maps.Keys(d.cached)) }

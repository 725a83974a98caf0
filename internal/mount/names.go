package mount

import (
	"context"
	"errors"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
)

const (
	renameNoReplace = 1 // Linux's RENAME_NOREPLACE.
	renamesAtOnce   = 32
)

func (d *folder) Create(ctx context.Context, name string, flags, _ uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	d.m.retries.take(threadOf(ctx))
	key, errno := d.keyFor(name)
	if errno != 0 {
		return nil, nil, 0, errno
	}
	info, err := d.m.createOrJoin(key, flags)
	if err != nil {
		return nil, nil, 0, d.m.errno(err)
	}
	opened := d.m.newHandle(opening{key: key, info: info}, flags)
	return d.newFile(name, info, out), opened, opened.kernelFlags(), 0
}

// createOrJoin takes the other host's file if two create a name at once.
func (m *Mount) createOrJoin(key string, flags uint32) (client.Info, error) {
	for {
		info, err := m.create(key)
		if !isTaken(err) || flags&syscall.O_EXCL != 0 {
			return info, err
		}
		if flags&syscall.O_TRUNC != 0 {
			info, err = m.file(key).Truncate(m.ctx, 0)
		} else {
			info, err = m.file(key).Stat(m.ctx)
		}
		if !errors.Is(err, client.ErrNotFound) {
			return info, err
		}
	}
}

// isTaken is for a caller that only needs the name to exist. It also sees a refusal after an attempt in doubt, which errors.Is does not.
func isTaken(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.Code == client.ErrPreconditionFailed
}

func (d *folder) Mkdir(_ context.Context, name string, _ uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	marker, errno := d.keyFor(name + "/")
	if errno != 0 {
		return nil, errno
	}
	if err := d.m.createMarker(marker); err != nil {
		return nil, d.m.errno(err)
	}
	d.RmChild(name) // The kernel refuses an inode that it knows, as it may if another host has removed the folder.
	return &d.innerFolder(name, out).Inode, 0
}

func (d *folder) Link(ctx context.Context, target fs.InodeEmbedder, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	f, isFile := target.(*file)
	if !isFile {
		return nil, syscall.EPERM
	}
	key, errno := d.keyFor(name)
	if errno != 0 {
		return nil, errno
	}
	defer d.m.changed.note(key, f.id)
	err := f.request(func(old client.File) error {
		_, err := old.Link(d.m.ctx, d.m.file(key), client.IfFileID(f.id))
		return err
	})
	if err != nil {
		return nil, d.m.errno(err)
	}
	return d.Lookup(ctx, name, out) // A link's answer lacks some attributes.
}

func (d *folder) Unlink(_ context.Context, name string) syscall.Errno {
	key := d.prefix() + name
	defer d.m.changed.note(key, d.settleChild(name))
	return d.m.errno(d.remove(key))
}

func (d *folder) remove(key string) error {
	if err := d.mark(); err != nil {
		return err
	}
	return d.m.file(key).Delete(d.m.ctx)
}

func (d *folder) Rmdir(_ context.Context, name string) syscall.Errno {
	key := d.prefix() + name
	if errno := d.m.checkEmpty(key + "/"); errno != 0 {
		return errno
	}
	defer d.m.changed.note(key)
	if err := d.remove(key + "/"); !errors.Is(err, client.ErrNotFound) {
		return d.m.errno(err)
	}
	return 0
}

// checkEmpty counts a marker that has content as a file, so that no byte goes with a folder.
func (m *Mount) checkEmpty(prefix string) syscall.Errno {
	first, err := m.firstKeys(prefix, 2)
	for _, entry := range first {
		if entry.Key != prefix || entry.Size > 0 {
			return syscall.ENOTEMPTY
		}
	}
	return m.errno(err)
}

func (d *folder) Rename(_ context.Context, name string, parent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	target, isFolder := parent.(*folder)
	if !isFolder || flags&^renameNoReplace != 0 {
		return syscall.EINVAL
	}
	from := d.prefix() + name
	to, errno := target.keyFor(newName)
	if errno == 0 && target != d {
		errno = d.m.errno(d.mark())
	}
	if errno != 0 {
		return errno
	}
	defer d.m.changed.note(from, to, d.settleChild(name), target.settleChild(newName))
	if child := d.GetChild(name); child != nil && child.IsDir() {
		return d.m.renameFolder(from+"/", to+"/")
	} else if flags == renameNoReplace {
		return d.m.errno(d.m.rename(from, to, client.IfAbsent()))
	}
	return d.m.errno(d.m.rename(from, to))
}

func (m *Mount) rename(from, to string, options ...client.WriteOption) error {
	m.renames.RLock()
	defer m.renames.RUnlock()
	info, err := m.file(from).Rename(m.ctx, m.file(to), options...)
	if open := m.open.find(info.FileID); open != nil {
		open.key.Store(&to)
	}
	return err
}

// renameFolder moves each file by itself, and over none. Refusing would make mv copy and delete, and so lose the appends that come meanwhile.
func (m *Mount) renameFolder(from, to string) syscall.Errno {
	if errno := m.checkEmpty(to); errno != 0 {
		return errno
	}
	var names []string
	for entry, err := range m.client.List(m.ctx, m.options.Bucket, from) {
		if err != nil {
			return m.errno(err)
		} else if len(entry.Key)-len(from)+len(to) > maxKeyBytes {
			return syscall.ENAMETOOLONG
		}
		names = append(names, strings.TrimPrefix(entry.Key, from))
	}
	var moves errgroup.Group
	moves.SetLimit(renamesAtOnce)
	for _, name := range names {
		moves.Go(func() error {
			var options []client.WriteOption
			if name != "" { // The marker replaces the empty target's.
				options = append(options, client.IfAbsent())
			}
			if err := m.rename(from+name, to+name, options...); !errors.Is(err, client.ErrNotFound) {
				return err
			}
			return nil
		})
	}
	return m.errno(moves.Wait())
}

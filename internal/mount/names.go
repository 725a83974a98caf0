package mount

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"fernhill.example/quarry/client"
)

const (
	renameNoReplace = 1   // Linux's RENAME_NOREPLACE.
	mostNames       = 256 // Of one file.
)

func (d *folder) keyToAdd(ctx context.Context, name string) (string, syscall.Errno) {
	key, errno := d.keyToChange(ctx, name)
	if errno != 0 {
		return "", errno
	}
	return key, d.checkPresent()
}

func (d *folder) Create(ctx context.Context, name string, flags, _ uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	defer d.m.tree.use(d)()
	d.m.retries.take(threadOf(ctx))
	key, errno := d.keyToAdd(ctx, name)
	if errno != 0 {
		return nil, nil, 0, errno
	}
	info, err := d.m.createOrJoin(key, flags)
	if err != nil {
		return nil, nil, 0, d.m.errno(err)
	}
	d.noteChange()
	opened := d.m.newHandle(opening{at: location{d.m.options.Bucket, key}, info: info}, flags, info.Size)
	node := d.newFile(name, info, out)
	opened.file.growth.inode.CompareAndSwap(nil, node.Operations().(*file))
	return node, opened, opened.kernelFlags(), 0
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

// create makes an empty file under a key that is free.
func (m *Mount) create(key string, options ...client.WriteOption) (client.Info, error) {
	return m.file(key).Put(m.ctx, new(bytes.Buffer), append(options, client.IfAbsent())...)
}

// isTaken is for a caller that only needs the name to exist.
func isTaken(err error) bool { return isRefusal(err, client.ErrPreconditionFailed) }

func (d *folder) Mkdir(ctx context.Context, name string, _ uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer d.m.tree.use(d)()
	marker, errno := d.keyToAdd(ctx, name+"/")
	if errno != 0 {
		return nil, errno
	}
	state, err := d.m.createMarker(marker, client.WithContentType(freshMarkerType))
	if err != nil {
		return nil, d.m.errno(err)
	}
	d.noteChange()
	known, _ := d.knownFolder(name)
	d.forget(name, known) // The kernel refuses an inode that it knows, as it may if another host has removed the folder.
	inner := d.innerFolder(name, state)
	inner.describe(&out.Attr)
	return &inner.Inode, 0
}

func (d *folder) Link(ctx context.Context, target fs.InodeEmbedder, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer d.m.tree.use(d)()
	f, isFile := target.(*file)
	if !isFile {
		return nil, syscall.EPERM
	}
	key, errno := d.keyToAdd(ctx, name)
	if errno != 0 {
		return nil, errno
	}
	err := f.request(func(old client.File) error {
		_, err := old.Link(d.m.ctx, d.m.file(key), client.IfFileID(f.id))
		if errors.Is(err, client.ErrBadRequest) {
			if info, _ := old.Stat(d.m.ctx); 1+info.OtherNames >= mostNames { // Otherwise the refusal stands as it is.
				return syscall.EMLINK
			}
		}
		return err
	})
	if err != nil {
		return nil, d.m.errno(err)
	}
	d.noteChange()
	return d.lookup(ctx, name, out) // A link's answer lacks some attributes.
}

func (d *folder) Unlink(ctx context.Context, name string) syscall.Errno {
	defer d.m.tree.use(d)()
	key, errno := d.keyToChange(ctx, name)
	if errno != 0 {
		return errno
	}
	d.settleChild(name)
	return d.m.errno(d.remove(key))
}

func (d *folder) remove(key string) error {
	if err := d.mark(); err != nil {
		return err
	}
	if err := d.m.file(key).Delete(d.m.ctx); err != nil {
		return err
	}
	d.noteChange()
	return nil
}

func (d *folder) Rmdir(ctx context.Context, name string) syscall.Errno {
	defer d.m.tree.use(d)()
	marker, errno := d.keyToChange(ctx, name+"/")
	if errno == 0 {
		errno = d.m.checkEmpty(marker)
	}
	if errno != 0 {
		return errno
	}
	known, _ := d.knownFolder(name)
	if err := d.remove(marker); err != nil {
		return d.m.errno(err)
	}
	d.forget(name, known)
	return 0
}

// checkEmpty counts a marker that has content as a file, so that no byte goes with a folder.
func (m *Mount) checkEmpty(prefix string, ownKeys ...string) syscall.Errno {
	first, err := m.firstKeys(m.ctx, prefix, 2+len(ownKeys))
	for _, entry := range first {
		if entry.Key != prefix && !slices.Contains(ownKeys, entry.Key) || entry.Size > 0 {
			return syscall.ENOTEMPTY
		}
	}
	return m.errno(err)
}

func (d *folder) Rename(ctx context.Context, name string, parent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	target, isFolder := parent.(*folder)
	if !isFolder || flags&^renameNoReplace != 0 {
		return syscall.EINVAL
	}
	defer d.m.tree.use(d, target)()
	from, fromErrno := d.keyToChange(ctx, name)
	to, errno := target.keyToAdd(ctx, newName)
	if errno = cmp.Or(fromErrno, errno); errno == 0 {
		errno = d.m.errno(d.mark())
	}
	if errno != 0 {
		return errno
	}
	d.settleChild(name)
	target.settleChild(newName)
	var conditions []client.WriteOption
	if flags == renameNoReplace {
		conditions = append(conditions, client.IfAbsent())
	}
	if moved, _ := d.knownFolder(name); moved != nil {
		defer d.m.tree.holdStill(moved)()
		if errno = d.m.renameFolder(moved, from+"/", to+"/", conditions...); errno == 0 {
			defer moved.moveTo(target, newName) // As late as can be, since the kernel goes by the old name until it has the answer.
		}
	} else {
		errno = d.m.errno(d.m.rename(from, to, conditions...))
	}
	if errno != 0 {
		return errno
	}
	if d.noteChange(); target != d {
		target.noteChange()
	}
	return 0
}

func (m *Mount) rename(from, to string, options ...client.WriteOption) error {
	m.renames.RLock()
	defer m.renames.RUnlock()
	info, err := m.file(from).Rename(m.ctx, m.file(to), options...)
	if open := m.open.find(info.FileID); open != nil {
		open.location.Store(&location{m.options.Bucket, to})
	}
	return err
}

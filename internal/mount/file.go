package mount

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"fernhill.example/quarry/client"
)

// file is the inode of a file, under all of its names.
type file struct {
	fs.Inode
	m  *Mount
	id string
	// seen is what the kernel was last told of it.
	seen atomic.Pointer[client.Info]
	// leastTold is the least size in all answers, so the kernel's is no less. formerSize is the most that it may have from before a rewrite.
	leastTold, formerSize atomic.Int64
	// cuts counts this mount's truncations. It changes only under sizing, so that no older size reaches the kernel behind one.
	cuts   atomic.Int64
	sizing sync.Mutex
}

var _ interface {
	fs.NodeOpener
	fs.NodeGetattrer
	fs.NodeSetattrer
	fs.NodeFsyncer
	fs.NodeWriter
} = (*file)(nil)

// newFile answers a lookup. The library takes the inode that it has for the same id instead, if there is one.
func (d *folder) newFile(name string, info client.Info, out *fuse.EntryOut) *fs.Inode {
	describe(info, &out.Attr)
	f := &file{m: d.m, id: info.FileID}
	f.seen.Store(&info)
	f.leastTold.Store(info.Size)
	if known := d.childFile(name); known != nil && known.id == f.id {
		known.tell(&info)
	}
	return d.NewInode(d.m.ctx, f, identityOf(info.FileID))
}

func identityOf(id string) fs.StableAttr {
	sum := sha256.Sum256([]byte(id))
	// Folders get their numbers from 1<<63 on.
	return fs.StableAttr{Mode: syscall.S_IFREG, Ino: binary.BigEndian.Uint64(sum[:]) >> 1, Gen: uint64(binary.BigEndian.Uint32(sum[8:]))}
}

func describe(info client.Info, out *fuse.Attr) {
	const blockBytes = 512
	changed := info.Modified.Truncate(time.Second) // Only a listing has fractions.
	modified := cmp.Or(info.Mtime, changed)
	out.SetTimes(&modified, &modified, &changed)
	out.Mode, out.Nlink = 0o644, uint32(1+info.OtherNames)
	// Programs size their buffers by Blksize.
	out.Size, out.Blocks, out.Blksize = uint64(info.Size), uint64(info.Size+blockBytes-1)/blockBytes, longPieceBytes/2
}

// request is that of openFile. If the file is not open and its name has gone, errGone makes the kernel look the name up again.
func (f *file) request(do func(client.File) error) error {
	if open := f.m.open.find(f.id); open != nil {
		open.writes.settle()
		return open.request(do)
	}
	at, err := f.lastName()
	if err != nil {
		return err
	}
	if err := do(f.m.file(at.key)); !isElsewhere(err) {
		return err
	}
	return errGone
}

// lastName is the one by which the file was last looked up.
func (f *file) lastName() (location, error) {
	if name, parent := f.Parent(); parent != nil {
		if key, errno := parent.Operations().(*folder).keyFor(name); errno == 0 {
			return location{f.m.options.Bucket, key}, nil
		}
	}
	return location{}, errGone
}

// Open follows a lookup, unless it comes through /proc/self/fd. It asks the cluster again, as the file may have been replaced in between.
func (f *file) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if errno := mayChange(ctx); errno != 0 && flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		return nil, 0, errno
	}
	thread, size := threadOf(ctx), f.seen.Load().Size
	try, _ := f.m.retries.take(thread)
	cuts := f.cuts.Load()
	var found opening
	at, err := f.lastName()
	if err == nil {
		found, err = f.m.look(at, size, flags)
	}
	switch {
	case err != nil && !isElsewhere(err) && !errors.Is(err, errGone):
		return nil, 0, f.m.errno(err)
	case found.info.FileID == f.id:
	case try.found.info.FileID == f.id:
		found = try.found
	case try.id == f.id || thread == 0: // No lookup has come between the tries, or none could be told.
		if found, err = f.reopen(); err != nil {
			return nil, 0, f.m.errno(err)
		}
	default:
		f.m.retries.expect(thread, secondTry{id: f.id, flags: flags})
		return nil, 0, syscall.ESTALE
	}
	opened := f.m.newHandle(found, flags, size)
	if errno := f.prepareCache(opened, found, size, cuts); errno != 0 {
		opened.letGo()
		return nil, 0, errno
	}
	return opened, opened.kernelFlags(), 0
}

// reopen finds a file that is open here by its id.
func (f *file) reopen() (found opening, err error) {
	err = f.request(func(name client.File) (err error) {
		found.at.bucket, found.at.key, _ = strings.Cut(name.String(), "/")
		found.info, err = f.m.statOf(name, f.id)
		return err
	})
	return found, err
}

func (f *file) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	size, cuts := f.presumedSize(), f.cuts.Load()
	found, errno := f.stat(out)
	if found != nil {
		f.dropRewritten(found, size)
		f.assureSize(*found, cuts)
	}
	return errno
}

// stat describes a file that has gone as it was last seen, and then returns no version. The kernel asks between a lookup and its use, and would repeat those only once.
func (f *file) stat(out *fuse.AttrOut) (found *client.Info, _ syscall.Errno) {
	err := f.request(func(name client.File) error {
		told := f.m.open.watchSize(f.id)
		info, err := f.m.statOf(name, f.id)
		if err == nil {
			told(info)
			found = &info
			f.tell(found)
			describe(info, &out.Attr)
		}
		return err
	})
	if errors.Is(err, errGone) {
		describe(*f.seen.Load(), &out.Attr)
		return nil, 0
	}
	return found, f.m.errno(err)
}

// Setattr passes over modes and owners, which are not kept: "cp -p", rsync, tar and logrotate would fail otherwise.
func (f *file) Setattr(ctx context.Context, h fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	opened, isOpen := h.(*handle)
	if errno := mayChange(ctx); errno != 0 && (!isOpen || opened.flags&syscall.O_ACCMODE == syscall.O_RDONLY) {
		return errno
	}
	var err error
	if size, ok := in.GetSize(); ok {
		// The kernel follows a failed asynchronous write with a truncation to the size that it knows, which lacks other hosts' appends.
		if isOpen {
			err = opened.file.writes.failureOf(&opened.writer)
		}
		if err == nil {
			err = f.truncate(int64(size))
		}
	} else if moment, ok := in.GetMTime(); ok {
		err = f.request(func(name client.File) error {
			_, err := name.SetMtime(f.m.ctx, moment, client.IfFileID(f.id))
			return err
		})
	}
	if err != nil {
		return f.m.errno(err)
	}
	_, errno := f.stat(out)
	return errno
}

func (f *file) truncate(size int64) error {
	err := f.request(func(name client.File) error {
		_, err := name.Truncate(f.m.ctx, size, client.IfFileID(f.id))
		return err
	})
	if open := f.m.open.find(f.id); open != nil && !errors.Is(err, errGone) {
		open.rewrites.Add(1)
		open.writes.setSize(size)
	}
	f.sizing.Lock()
	defer f.sizing.Unlock()
	f.cuts.Add(1)
	return err
}

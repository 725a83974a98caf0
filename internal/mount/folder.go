package mount

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"fernhill.example/quarry/client"
)

const maxKeyBytes = 1024

// folder is the inode of a prefix. It exists while any key begins with that. Its marker
// is an empty file that has the prefix as its key, as in S3, and keeps it when it is empty.
type folder struct {
	fs.Inode
	m     *Mount
	place // Guarded by Mount.tree.
	// marked says that the marker was there when last looked for.
	marked atomic.Bool
	// lastSeen is the last state in which it existed, or nil.
	lastSeen atomic.Pointer[folderState]
	sight    atomic.Pointer[sight]
	// listingCost is what the last listing for its time took of the budget, or would have.
	listingCost atomic.Int64
	readers     folderReaders
}

var _ interface {
	fs.NodeLookuper
	fs.NodeAccesser
	fs.NodeGetattrer
	fs.NodeSetattrer
	fs.NodeStatfser
	fs.NodeFsyncer
	fs.NodeOpendirHandler
	fs.NodeCreater
	fs.NodeMkdirer
	fs.NodeLinker
	fs.NodeUnlinker
	fs.NodeRmdirer
	fs.NodeRenamer
} = (*folder)(nil)

// folderIdentity leaves the inode's number to the library.
var folderIdentity = fs.StableAttr{Mode: syscall.S_IFDIR}

func newFolder(m *Mount) *folder { return &folder{m: m, place: place{inner: map[string]*folder{}}} }

func (d *folder) keyFor(name string) (string, syscall.Errno) {
	prefix, placed := d.prefix()
	key := prefix + name
	switch {
	case !placed:
		return "", syscall.ENOENT
	case !utf8.ValidString(name):
		return "", syscall.EILSEQ
	case len(key) > maxKeyBytes:
		return "", syscall.ENAMETOOLONG
	}
	return key, 0
}

func (d *folder) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer d.m.tree.use(d)()
	checking, stop := context.WithCancel(d.m.ctx)
	defer stop()
	same := make(chan error, 1)
	go func() { same <- d.checkSame(checking) }()
	found, errno := d.lookup(ctx, name, out)
	if errno != 0 {
		return nil, errno
	}
	var enough <-chan time.Time
	if f, isFile := found.Operations().(*file); isFile && d.hasHad(name, f.id) {
		enough = time.After(markerWait)
	}
	select {
	case err := <-same:
		return found, d.m.errno(err)
	case <-enough:
		return found, 0
	}
}

func (d *folder) lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	try, retrying := d.m.retries.take(threadOf(ctx))
	if retrying {
		d.m.retries.expect(threadOf(ctx), secondTry{flags: try.flags})
	}
	key, errno := d.keyFor(name)
	if errno != 0 {
		return nil, errno
	}
	known, _ := d.knownFolder(name)
	settled := d.settleChild(name)
	told, assure := d.m.open.watchSize(settled), d.m.open.watchEnd(settled)
	info, err := d.m.file(key).Stat(d.m.ctx)
	if err == nil && info.FileID != settled && d.m.open.settle(info.FileID) {
		assure = d.m.open.watchEnd(info.FileID)
		info, err = d.m.file(key).Stat(d.m.ctx)
	}
	if err == nil && retrying {
		if try.found, err = d.m.look(location{d.m.options.Bucket, key}, info.Size, try.flags); err == nil {
			info = try.found.info
			d.m.retries.expect(threadOf(ctx), try)
		}
	}
	if err == nil {
		told(info)
		assure(info)
		d.forget(name, known)
		return d.newFile(name, info, out), 0
	}
	if !errors.Is(err, client.ErrNotFound) || len(key) == maxKeyBytes {
		return nil, d.m.errno(err)
	}
	return d.lookupFolder(name, key+"/", known, out)
}

// lookupFolder takes the one that the name last had, or nil.
func (d *folder) lookupFolder(name, prefix string, known *folder, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	var last *folderState
	if known != nil {
		last = known.lastSeen.Load()
	}
	state, err := d.m.stateOf(d.m.ctx, prefix, last)
	if err == nil && known != nil && !d.isMoving(name, known) {
		err = known.recognize(d.m.ctx, prefix, last, state)
	}
	switch {
	case d.isMoving(name, known): // It keeps its old name until its rename returns. Any other answer would make the kernel take it for deleted.
		known.describe(&out.Attr)
		return &known.Inode, 0
	case err != nil && !errors.Is(err, syscall.ESTALE):
		return nil, d.m.errno(err)
	case !state.exists:
		return nil, syscall.ENOENT
	case err != nil:
		d.forget(name, known)
	}
	inner := d.innerFolder(name, state)
	inner.describe(&out.Attr)
	return &inner.Inode, 0
}

// isMoving reports whether this mount is renaming the folder that had a name, or has done so since. That may be nil.
func (d *folder) isMoving(name string, known *folder) bool {
	if now, moving := d.knownFolder(name); known == nil || now == known && !moving {
		return false
	}
	_, placed := known.prefix()
	return placed
}

// childFile returns the file that a name is known to have, or nil.
func (d *folder) childFile(name string) (f *file) {
	if child := d.GetChild(name); child != nil {
		f, _ = child.Operations().(*file)
	}
	return f
}

// settleChild waits for the writes to that file, and returns its id.
func (d *folder) settleChild(name string) (id string) {
	f := d.childFile(name)
	if f == nil {
		return ""
	}
	d.m.open.settle(f.id)
	return f.id
}

// describe answers a lookup or a change. No stat shows its time, as the kernel asks again.
func (d *folder) describe(out *fuse.Attr) { describeFolder(time.Now(), out) }

func describeFolder(modified time.Time, out *fuse.Attr) {
	out.SetTimes(&modified, &modified, &modified)
	out.Mode, out.Nlink = 0o755, 1 // One link tells find that the number of inner folders is unknown.
}

func (d *folder) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	defer d.m.tree.use(d)()
	modified := d.modified()
	if describeFolder(modified, &out.Attr); d.listingCost.Load() > 0 {
		out.SetTimes(nil, nil, new(d.readers.hold(modified)))
	}
	return 0
}

func (d *folder) Setattr(ctx context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	defer d.m.tree.use(d)()
	d.describe(&out.Attr)
	errno := mayChange(ctx)
	if moment, ok := in.GetMTime(); ok && errno == 0 {
		errno = d.m.errno(d.keepTime(moment))
	}
	return errno
}

// Fsync has nothing to do, as a change of names is durable when it returns.
func (d *folder) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

// Statfs shows a pebibyte free, because only an admin may know the cluster's room.
func (d *folder) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	const blockBytes, blocks = 4096, 1 << 38
	*out = fuse.StatfsOut{Bsize: blockBytes, Frsize: blockBytes, Blocks: blocks, Bfree: blocks, Bavail: blocks, NameLen: 255}
	return 0
}

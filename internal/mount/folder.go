package mount

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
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
	m *Mount
	// adding keeps two lookups from making two inodes for one inner folder.
	adding sync.Mutex
	// marked says that the marker was there when last looked for.
	marked atomic.Bool
}

var _ interface {
	fs.NodeLookuper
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

func (d *folder) prefix() string {
	if d.IsRoot() {
		return d.m.options.Prefix
	}
	return d.m.keyOf(&d.Inode) + "/"
}

// replaced reports whether another folder or a file has taken its place. A program may still be in it, but its prefix is then one that the library makes up.
func (d *folder) replaced() bool {
	node := &d.Inode
	for node != nil && !node.IsRoot() {
		_, node = node.Parent()
	}
	return node == nil
}

func (d *folder) keyFor(name string) (string, syscall.Errno) {
	key := d.prefix() + name
	switch {
	case d.replaced():
		return "", syscall.ENOENT
	case !utf8.ValidString(name):
		return "", syscall.EILSEQ
	case len(key) > maxKeyBytes:
		return "", syscall.ENAMETOOLONG
	}
	return key, 0
}

func (d *folder) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	try, retrying := d.m.retries.take(threadOf(ctx))
	if retrying {
		d.m.retries.expect(threadOf(ctx), secondTry{flags: try.flags})
	}
	key, errno := d.keyFor(name)
	if errno != 0 {
		return nil, errno
	}
	settled := d.settleChild(name)
	info, err := d.m.file(key).Stat(d.m.ctx)
	if err == nil && info.FileID != settled && d.m.open.settle(info.FileID) {
		info, err = d.m.file(key).Stat(d.m.ctx)
	}
	if err == nil && retrying {
		if try.found, err = d.m.look(key, info.Size, try.flags); err == nil {
			info = try.found.info
			d.m.retries.expect(threadOf(ctx), try)
		}
	}
	if err == nil {
		return d.newFile(name, info, out), 0
	}
	if !errors.Is(err, client.ErrNotFound) || len(key) == maxKeyBytes {
		return nil, d.m.errno(err)
	}
	first, err := d.m.firstKeys(key+"/", 1)
	if err != nil {
		return nil, d.m.errno(err)
	} else if len(first) == 0 {
		return nil, syscall.ENOENT
	}
	inner := d.innerFolder(name, out)
	inner.describe(first, &out.Attr)
	out.SetAttrTimeout(cacheTime)
	return &inner.Inode, 0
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

func (m *Mount) firstKeys(prefix string, count int) ([]client.Entry, error) {
	var found []client.Entry
	for after := ""; ; {
		page, err := m.client.ListPage(m.ctx, m.options.Bucket, prefix, after, count-len(found))
		if found, after = append(found, page.Files...), page.Next; err != nil || after == "" || len(found) == count {
			return found, err
		}
	}
}

// innerFolder answers a lookup, and leaves it to the kernel to ask for the attributes.
func (d *folder) innerFolder(name string, out *fuse.EntryOut) *folder {
	out.SetEntryTimeout(cacheTime)
	out.Mode, out.Nlink = 0o755, 1
	d.adding.Lock()
	defer d.adding.Unlock()
	if child := d.GetChild(name); child != nil {
		if inner, isFolder := child.Operations().(*folder); isFolder {
			return inner
		}
	}
	inner := &folder{m: d.m}
	d.AddChild(name, d.NewInode(d.m.ctx, inner, fs.StableAttr{Mode: syscall.S_IFDIR}), true)
	return inner
}

// describe takes the folder's first key, which is its marker if it has one.
func (d *folder) describe(first []client.Entry, out *fuse.Attr) {
	moment, marked := d.m.began, len(first) > 0 && first[0].Key == d.prefix()
	if marked {
		moment = first[0].Time()
	}
	d.marked.Store(marked)
	out.SetTimes(&moment, &moment, &moment)
	out.Mode, out.Nlink = 0o755, 1 // One link tells find that the number of inner folders is unknown.
}

func (d *folder) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	var first []client.Entry
	var err error
	if !d.IsRoot() { // The mount point must answer without the cluster.
		first, err = d.m.firstKeys(d.prefix(), 1)
	}
	d.describe(first, &out.Attr)
	out.SetTimeout(cacheTime)
	return d.m.errno(err)
}

func (d *folder) Setattr(ctx context.Context, h fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if moment, ok := in.GetMTime(); ok && !d.IsRoot() {
		if err := d.setTime(moment); err != nil {
			return d.m.errno(err)
		}
	}
	return d.Getattr(ctx, h, out)
}

func (d *folder) setTime(moment time.Time) error {
	if err := d.mark(); err != nil {
		return err
	}
	_, err := d.m.file(d.prefix()).SetMtime(d.m.ctx, moment)
	return err
}

// mark makes sure that the folder outlasts its files.
func (d *folder) mark() error {
	if d.IsRoot() || d.marked.Load() {
		return nil
	}
	marker := d.prefix()
	if d.replaced() {
		return syscall.ENOENT
	}
	if err := d.m.createMarker(marker); err != nil && !isTaken(err) {
		return err
	}
	d.marked.Store(true)
	return nil
}

// create makes an empty file under a key that is free.
func (m *Mount) create(key string, options ...client.WriteOption) (client.Info, error) {
	defer m.changed.note(strings.TrimSuffix(key, "/"))
	return m.file(key).Put(m.ctx, new(bytes.Buffer), append(options, client.IfAbsent())...)
}

// createMarker makes one that no rule expires, or programs could write no more logs once the last had gone.
func (m *Mount) createMarker(prefix string) error {
	_, err := m.create(prefix, client.WithExpiry(client.Never()))
	return err
}

// Fsync has nothing to do, as a change of names is durable when it returns.
func (d *folder) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

// Statfs shows a pebibyte free, because only an admin may know the cluster's room.
func (d *folder) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	const blockBytes, blocks = 4096, 1 << 38
	*out = fuse.StatfsOut{Bsize: blockBytes, Frsize: blockBytes, Blocks: blocks, Bfree: blocks, Bavail: blocks, NameLen: 255}
	return 0
}

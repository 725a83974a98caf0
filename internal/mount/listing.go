package mount

import (
	"context"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// listing is an open folder. Its first read fetches all names, so that no later rename can cut it short.
type listing struct {
	folder   *folder
	entries  []fuse.DirEntry
	position uint64
}

var _ interface {
	fs.FileReaddirenter
	fs.FileSeekdirer
	fs.FileReleasedirer
} = (*listing)(nil)

func (d *folder) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	d.readers.open()
	return &listing{folder: d}, 0, 0
}

func (l *listing) Releasedir(context.Context, uint32) { l.folder.readers.close() }

func (l *listing) Readdirent(context.Context) (_ *fuse.DirEntry, errno syscall.Errno) {
	if l.entries == nil {
		l.entries, errno = l.folder.list()
	}
	if l.position >= uint64(len(l.entries)) {
		return nil, errno
	}
	entry := l.entries[l.position]
	l.position++
	entry.Off = l.position
	return &entry, 0
}

func (l *listing) Seekdir(_ context.Context, position uint64) syscall.Errno {
	if l.position = position; position == 0 {
		l.entries = nil
	}
	return 0
}

// list leaves out what no path can name. A file sorts before the folder of the same name, and hides it.
func (d *folder) list() ([]fuse.DirEntry, syscall.Errno) {
	m := d.m
	defer m.tree.use(d)()
	prefix, placed := d.prefix()
	if !placed {
		return nil, syscall.ESTALE
	}
	entries := []fuse.DirEntry{{Name: ".", Mode: syscall.S_IFDIR}, {Name: "..", Mode: syscall.S_IFDIR}}
	dots := len(entries)
	taken := map[string]bool{"": true, ".": true, "..": true}
	for entry, err := range m.client.ListFolder(m.ctx, m.options.Bucket, prefix) {
		name := strings.TrimSuffix(strings.TrimPrefix(entry.Key, prefix), "/")
		switch {
		case err != nil:
			return nil, m.errno(err)
		case taken[name] || strings.Contains(name, "\x00"):
		case entry.Folder:
			entries = append(entries, fuse.DirEntry{Name: name, Mode: syscall.S_IFDIR})
		default:
			entries = append(entries, fuse.DirEntry{Name: name, Mode: syscall.S_IFREG, Ino: identityOf(entry.FileID).Ino})
		}
		taken[name] = true
	}
	d.noteRead(len(entries) - dots)
	switch state, err := d.presentState(m.ctx, m.listedStateOf); {
	case err != nil:
		return nil, m.errno(err)
	case state.exists:
	case len(entries) > dots: // It has gone during the listing, which may therefore lack names.
		return nil, syscall.ESTALE
	default:
		if errno := d.checkEmptied(prefix, true); errno != 0 {
			return nil, errno
		}
	}
	return entries, 0
}

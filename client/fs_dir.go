package client

import (
	"io"
	"io/fs"
	"path"
	"strings"
)

// openDir is a directory of a bucketFS. It is listed once, on the first ReadDir.
type openDir struct {
	fsys   bucketFS
	name   string
	listed bool
	unread []fs.DirEntry
}

func (d *openDir) Stat() (fs.FileInfo, error) {
	return fileInfo{name: path.Base(d.name), kind: fs.ModeDir}, nil
}

func (d *openDir) Read([]byte) (int, error) {
	return 0, &fs.PathError{Op: "read", Path: d.name, Err: fs.ErrInvalid}
}

func (d *openDir) Close() error { return nil }

func (d *openDir) ReadDir(count int) ([]fs.DirEntry, error) {
	if !d.listed {
		entries, err := d.list()
		if err != nil {
			return nil, &fs.PathError{Op: "readdir", Path: d.name, Err: err}
		}
		d.listed, d.unread = true, entries
	}
	if count <= 0 {
		count = len(d.unread)
	} else if len(d.unread) == 0 {
		return nil, io.EOF
	}
	count = min(count, len(d.unread))
	entries := d.unread[:count:count]
	d.unread = d.unread[count:]
	return entries, nil
}

func (d *openDir) list() ([]fs.DirEntry, error) {
	prefix := d.name + "/"
	if d.name == "." {
		prefix = ""
	}
	var entries []fs.DirEntry
	taken := map[string]bool{}
	for entry, err := range d.fsys.client.ListFolder(d.fsys.ctx, d.fsys.bucket, prefix) {
		if err != nil {
			return nil, err
		}
		name := strings.TrimSuffix(strings.TrimPrefix(entry.Key, prefix), "/")
		if name == "." || !fs.ValidPath(name) || taken[name] {
			continue
		}
		taken[name] = true
		entries = append(entries, dirEntry{d.fsys, prefix + name, entry.Folder})
	}
	return entries, nil
}

// dirEntry asks for a file's times only on demand, as a listing lacks them.
type dirEntry struct {
	fsys   bucketFS
	path   string
	folder bool
}

func (e dirEntry) Name() string               { return path.Base(e.path) }
func (e dirEntry) IsDir() bool                { return e.folder }
func (e dirEntry) Info() (fs.FileInfo, error) { return e.fsys.Stat(e.path) }

func (e dirEntry) Type() fs.FileMode {
	if e.folder {
		return fs.ModeDir
	}
	return 0
}

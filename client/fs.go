package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"time"
)

// FS shows a bucket as a read-only tree, for as long as ctx lasts. A directory
// exists while some key lies under it. Keys that are not valid paths are left
// out, and a file hides a directory of the same name. Open files are [Reader]s.
func (c *Client) FS(ctx context.Context, bucket string) fs.StatFS { return bucketFS{ctx, c, bucket} }

type bucketFS struct {
	ctx    context.Context
	client *Client
	bucket string
}

func (b bucketFS) Open(name string) (fs.File, error) {
	var reader *Reader
	found, err := b.find("open", name, func(file File) (err error) {
		reader, err = file.Open(b.ctx)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case found == fs.ModeDir:
		return &openDir{fsys: b, name: name}, nil
	default:
		return openFile{reader}, nil
	}
}

func (b bucketFS) Stat(name string) (fs.FileInfo, error) {
	var info Info
	found, err := b.find("stat", name, func(file File) (err error) {
		info, err = file.Stat(b.ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	return fileInfo{path.Base(name), found, info}, nil
}

// find tries name as a file and then as a directory, and returns its type.
func (b bucketFS) find(operation, name string, try func(File) error) (fs.FileMode, error) {
	fail := func(err error) (fs.FileMode, error) { return 0, &fs.PathError{Op: operation, Path: name, Err: err} }
	if !fs.ValidPath(name) {
		return fail(fs.ErrInvalid)
	}
	if name == "." {
		return fs.ModeDir, nil
	}
	err := try(b.client.File(b.bucket, name))
	if err == nil {
		return 0, nil
	} else if !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrForbidden) { // An access key may reach just the directory.
		return fail(err)
	}
	// A page can come back empty, yet not be the last, if its files have just expired.
	for after := ""; ; {
		page, err := b.client.ListPage(b.ctx, b.bucket, name+"/", after, 1)
		switch {
		case err != nil:
			return fail(err)
		case len(page.Files) > 0:
			return fs.ModeDir, nil
		case page.Next == "":
			return fail(fs.ErrNotExist)
		}
		after = page.Next
	}
}

type openFile struct{ *Reader }

func (f openFile) Stat() (fs.FileInfo, error) {
	return fileInfo{name: path.Base(f.file.key), info: f.info}, nil
}

type fileInfo struct {
	name string
	kind fs.FileMode
	info Info
}

func (i fileInfo) Name() string       { return i.name }
func (i fileInfo) Size() int64        { return i.info.Size }
func (i fileInfo) ModTime() time.Time { return cmp.Or(i.info.Mtime, i.info.Modified) }
func (i fileInfo) IsDir() bool        { return i.kind.IsDir() }
func (i fileInfo) Sys() any           { return i.info }

func (i fileInfo) Mode() fs.FileMode {
	if i.IsDir() {
		return fs.ModeDir | 0o555
	}
	return 0o444
}

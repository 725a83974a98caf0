package mount

import (
	"errors"
	"iter"
	"path"

	"fernhill.example/quarry/client"
)

// searchedKeys bounds each listing in the search for an open file that another host has renamed.
const searchedKeys = 1_000_000

// location is a name of a file, which may lie outside the mounted folder.
type location struct{ bucket, key string }

// relocate replaces a location that has lost the file.
func (f *openFile) relocate(old *location) error {
	f.m.renames.Lock()
	renamedHere := f.location.Load() != old
	f.m.renames.Unlock()
	if renamedHere {
		return nil
	}
	found, err := f.search(*old)
	if found == nil && err == nil {
		found, err = f.search(*old) // A listing can miss a file that is renamed meanwhile.
	}
	if err == nil {
		f.location.CompareAndSwap(old, found)
	}
	return err
}

// search looks in the file's last folder, then in the mounted one, and then in all that the access key reaches.
func (f *openFile) search(old location) (*location, error) {
	m := f.m
	parent, _ := path.Split(old.key)
	if found, err := f.findIn(old.bucket, m.client.ListFolder(m.ctx, old.bucket, parent)); found != nil || err != nil {
		return found, err
	}
	if found, err := f.findIn(m.options.Bucket, m.client.List(m.ctx, m.options.Bucket, m.options.Prefix)); found != nil || err != nil {
		return found, err
	}
	access, err := m.client.Access(m.ctx)
	for _, bucket := range access.Buckets {
		if bucket == m.options.Bucket && access.Prefix == m.options.Prefix {
			continue
		}
		if found, err := f.findIn(bucket, m.client.List(m.ctx, bucket, access.Prefix)); found != nil || err != nil {
			return found, err
		}
	}
	return nil, err
}

func (f *openFile) findIn(bucket string, listing iter.Seq2[client.Entry, error]) (*location, error) {
	seen := 0
	for entry, err := range listing {
		switch seen++; {
		case errors.Is(err, client.ErrNoSuchBucket), errors.Is(err, client.ErrForbidden), seen > searchedKeys:
			return nil, nil
		case err != nil:
			return nil, err
		case entry.FileID == f.id:
			return &location{bucket, entry.Key}, nil
		}
	}
	return nil, nil
}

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
	isIt := func(_ string, entry client.Entry) (bool, error) { return entry.FileID == f.id, nil }
	found, err := (&search{m: f.m, matches: isIt}).from(*old)
	if err == nil {
		f.location.CompareAndSwap(old, found)
	}
	return err
}

// search is for any one of some files that have lost their names.
type search struct {
	m       *Mount
	matches func(bucket string, entry client.Entry) (bool, error)
	// partial says that a listing was too long, so a file may exist though it was not found.
	partial bool
}

func (s *search) from(old location) (*location, error) {
	if found, err := s.once(old); found != nil || err != nil {
		return found, err
	}
	return s.once(old) // A listing can miss a file that is renamed meanwhile.
}

// once looks in the file's last folder, then in the mounted one, and then in all that the access key reaches.
func (s *search) once(old location) (*location, error) {
	m := s.m
	parent, _ := path.Split(old.key)
	if found, err := s.findIn(old.bucket, m.client.ListFolder(m.ctx, old.bucket, parent)); found != nil || err != nil {
		return found, err
	}
	if found, err := s.findIn(m.options.Bucket, m.client.List(m.ctx, m.options.Bucket, m.options.Prefix)); found != nil || err != nil {
		return found, err
	}
	access, err := m.client.Access(m.ctx)
	for _, bucket := range access.Buckets {
		if bucket == m.options.Bucket && access.Prefix == m.options.Prefix {
			continue
		}
		if found, err := s.findIn(bucket, m.client.List(m.ctx, bucket, access.Prefix)); found != nil || err != nil {
			return found, err
		}
	}
	return nil, err
}

func (s *search) findIn(bucket string, listing iter.Seq2[client.Entry, error]) (*location, error) {
	seen := 0
	for entry, err := range listing {
		switch seen++; {
		case errors.Is(err, client.ErrNoSuchBucket), errors.Is(err, client.ErrForbidden):
			return nil, nil
		case seen > searchedKeys:
			s.partial = true
			return nil, nil
		case err != nil:
			return nil, err
		}
		if found, err := s.matches(bucket, entry); err != nil {
			return nil, err
		} else if found {
			return &location{bucket, entry.Key}, nil
		}
	}
	return nil, nil
}

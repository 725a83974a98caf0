package backup

import (
	"cmp"
	"context"
	"errors"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/scratch"
)

// changes finds what a backup lacks.
type changes interface {
	// files finds the files that differ from those of the state, and those that are gone.
	files(ctx context.Context, s *state, found differences) error
	// names visits at least those names that may have gone to another file since files began, with their files or anyFile.
	names(ctx context.Context, visit func(name string, file uint64)) error
}

// anyFile stands for a file that is not known.
const anyFile = 0

// differences has files by their [fileKey].
type differences struct {
	changed *scratch.Table[want]
	gone    *scratch.Set
}

func (d differences) clear() {
	d.changed.Clear()
	d.gone.Clear()
}

// compare takes what the state has of a file, which may be nil, and what the cluster has.
func (d differences) compare(f *file, c client.Counted) {
	if f.hasContentOf(c) && f.Stamp == c.Stamp {
		return
	}
	has := client.Content{FileID: c.FileID, RewriteVersion: c.RewriteVersion}
	if content := f.contentOf(c.RewriteVersion); content != nil {
		has.Size = content.size
	}
	d.changed.Put(fileKey(c.FileID), want{client.Wanted{Content: has, Earlier: f.earlier()}, max(c.Size-has.Size, 0)})
}

// hasContentOf may be called on nil.
func (f *file) hasContentOf(c client.Counted) bool {
	return f.names() != nil && f.rewrite == c.RewriteVersion && f.Size == c.Size && f.Modified.Equal(c.Modified)
}

// scan takes a census, and lists all buckets. An unchanged file costs a line in each, and no request.
//
// It needs both. The census misses no file, but it misses a name that goes to a file in a shard
// that it has passed. A listing misses no name, but it misses a file that gets a name which it has passed.
type scan struct {
	client *client.Client
	// taken is set once it has begun a census.
	taken *bool
}

func (sc scan) files(ctx context.Context, s *state, found differences) error {
	*sc.taken = true
	counted := s.newSet()
	defer counted.Clear()
	for page, more := (client.CensusPage{}), true; more; more = page.Next != "" {
		var err error
		if page, err = sc.client.Census(ctx, page.Next); cmp.Or(err, s.space.Err()) != nil {
			return cmp.Or(err, s.space.Err())
		}
		for _, c := range page.Files {
			f := s.file(c.FileID)
			if found.compare(f, c); f != nil {
				counted.Add(fileKey(c.FileID))
			}
		}
	}
	for key := range s.files.All() {
		if !counted.Has(key) {
			found.gone.Add(key)
		}
	}
	return nil
}

func (sc scan) names(ctx context.Context, visit func(name string, file uint64)) error {
	buckets, err := sc.client.Buckets(ctx)
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		for after, more := "", true; more; more = after != "" {
			var names []client.Named
			if names, after, err = sc.client.ListIDs(ctx, bucket, after); err != nil && !errors.Is(err, client.ErrNoSuchBucket) {
				return err
			}
			for _, named := range names {
				visit(bucket+"/"+named.Key, named.FileID)
			}
		}
	}
	return nil
}

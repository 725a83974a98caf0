package backup

import (
	"context"
	"errors"

	"fernhill.example/quarry/client"
)

// changes finds what a backup lacks.
type changes interface {
	// files returns the files that differ from those of the state, and those that are gone.
	files(ctx context.Context, s *state) (changed []client.Counted, gone []uint64, err error)
	// names visits at least those names that may have gone to another file since files began, with their files or anyFile.
	names(ctx context.Context, visit func(name string, file uint64)) error
}

// anyFile stands for a file that is not known.
const anyFile = 0

func (s *state) differsFrom(c client.Counted) bool {
	f := s.files[c.FileID]
	return f.names() == nil || f.rewrite != c.RewriteVersion || f.Size != c.Size || f.Stamp != c.Stamp || !f.Modified.Equal(c.Modified)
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

func (sc scan) files(ctx context.Context, s *state) (changed []client.Counted, gone []uint64, _ error) {
	*sc.taken = true
	counted := make(map[uint64]struct{}, len(s.files))
	for page := (client.CensusPage{}); ; {
		var err error
		if page, err = sc.client.Census(ctx, page.Next); err != nil {
			return nil, nil, err
		}
		for _, c := range page.Files {
			counted[c.FileID] = struct{}{}
			if s.differsFrom(c) {
				changed = append(changed, c)
			}
		}
		if page.Next == "" {
			break
		}
	}
	for id := range s.files {
		if _, there := counted[id]; !there {
			gone = append(gone, id)
		}
	}
	return changed, gone, nil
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

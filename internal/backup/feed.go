package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"fernhill.example/quarry/client"
)

// feed asks the cluster what has changed between the last point's cursor and this round's. It scans if the cluster no longer knows.
type feed struct {
	scan
	from, to string
}

func (f feed) files(ctx context.Context, s *state) (changed []client.Counted, gone []uint64, _ error) {
	differing, left := map[uint64]client.Counted{}, map[uint64]bool{}
	for page := (client.ChangesPage{Next: f.from}); page.Next != ""; {
		var err error
		if page, err = f.client.Changes(ctx, page.Next, f.to); err != nil {
			return nil, nil, err
		} else if page.Stale {
			return f.scan.files(ctx, s)
		}
		for _, c := range page.Files {
			if s.differsFrom(c) {
				differing[c.FileID] = c
			}
		}
		for _, file := range page.Gone {
			if delete(differing, file.FileID); s.files[file.FileID] != nil {
				left[file.FileID] = true
			}
		}
	}
	byID := func(a, b client.Counted) int { return cmp.Compare(a.FileID, b.FileID) }
	return slices.SortedFunc(maps.Values(differing), byID), slices.Sorted(maps.Keys(left)), nil
}

// names begins at the earlier cursor, as the shards did not give their cursors at one moment: one may have given a name up before its
// cursor, and another taken it after its own.
func (f feed) names(ctx context.Context, visit func(name string, file uint64)) error {
	for page := (client.ChangesPage{Next: f.from}); page.Next != ""; {
		var err error
		if page, err = f.client.Takeovers(ctx, page.Next); err != nil {
			return err
		} else if page.Stale {
			return f.scan.names(ctx, visit)
		}
		for _, name := range page.Names {
			visit(name, anyFile)
		}
	}
	return nil
}

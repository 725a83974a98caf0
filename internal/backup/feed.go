package backup

import (
	"context"

	"fernhill.example/quarry/client"
)

// feed asks the cluster what has changed between the last point's cursor and this round's. It scans if the cluster no longer knows.
type feed struct {
	scan
	from, to string
}

func (f feed) files(ctx context.Context, s *state, found differences) error {
	for page := (client.ChangesPage{Next: f.from}); page.Next != "" && s.space.Err() == nil; {
		var err error
		if page, err = f.client.Changes(ctx, page.Next, f.to); err != nil {
			return err
		} else if page.Stale {
			found.clear()
			return f.scan.files(ctx, s, found)
		}
		for _, c := range page.Files {
			found.compare(s.file(c.FileID), c)
		}
		for _, file := range page.Gone {
			if found.changed.Delete(fileKey(file.FileID)); s.file(file.FileID) != nil {
				found.gone.Add(fileKey(file.FileID))
			}
		}
	}
	return s.space.Err()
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

package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

// AsFolder ends a prefix at a slash, so that "logs" does not take in "logs-old".
func AsFolder(prefix string) string {
	if prefix == "" || strings.HasSuffix(prefix, "/") {
		return prefix
	}
	return prefix + "/"
}

// ListNamed yields the file that has a name, if any, and then the files of the folder that has it.
func ListNamed(ctx context.Context, c *client.Client, bucket, name string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		explain := func(entry client.Entry, err error) bool {
			if err != nil {
				err = fmt.Errorf("list %s: %w", c.File(bucket, name), err)
			}
			return yield(entry, err) && err == nil
		}
		if name != AsFolder(name) {
			switch page, err := c.ListPage(ctx, bucket, name, "", 1); {
			case errors.Is(err, client.ErrForbidden): // A key may reach just the folder. If not, the listing below says so.
			case err != nil:
				explain(client.Entry{}, err)
				return
			case len(page.Files) > 0 && page.Files[0].Key == name && !yield(page.Files[0], nil):
				return
			}
		}
		c.List(ctx, bucket, AsFolder(name))(explain)
	}
}

// PlanRemoval deletes what [ListNamed] finds. Its paths are whole keys.
func PlanRemoval(ctx context.Context, c *client.Client, bucket, name string) (*Plan, error) {
	p := &Plan{job: Job{Client: c, Bucket: bucket}, ledger: new(ledger)}
	for entry, err := range ListNamed(ctx, c, bucket, name) {
		if err != nil {
			return nil, err
		}
		p.deletions = append(p.deletions, step{action: deleteFile, path: entry.Key, fileID: entry.FileID})
	}
	return p, nil
}

// remove frees a name, whichever file has it by now. Each deletion names its file all the same,
// so that one which got no answer, and is still under way, cannot hit a later file.
func (r *run) remove(ctx context.Context, s *step) (Outcome, error) {
	file := r.job.file(s.path)
	if s.fileID == "" { // The key may not read this link from another bucket, so a doubt remains.
		err := file.Delete(ctx)
		if errors.Is(copying.RefusedInDoubt(err), client.ErrNotFound) {
			return Outcome{Result: Failed, Err: err}, nil
		}
		return Outcome{Result: Deleted}, err
	}
	err := file.Delete(ctx, client.IfFileID(s.fileID))
	if err = cmp.Or(copying.RefusedInDoubt(err), err); copying.LostRace(err) {
		now, statErr := file.Stat(ctx)
		if statErr != nil && !errors.Is(statErr, client.ErrForbidden) {
			return Outcome{}, statErr
		}
		s.fileID = now.FileID
	}
	return Outcome{Result: Deleted}, err
}

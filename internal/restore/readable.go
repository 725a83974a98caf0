package restore

import (
	"context"
	"io"

	"fernhill.example/quarry/client"
)

// doubtUnreadable reads the files that seem Present, and makes those undecided that it cannot read. A file that has lost
// bytes keeps its size and its time. If the failure was a passing one, the file is only replaced by its equal.
func (c *cluster) doubtUnreadable(ctx context.Context, files []File, first []placement) error {
	return eachFile(ctx, len(files), func(ctx context.Context, i int) error {
		if first[i].Result == Present && c.readThrough(ctx, files[i].AllNames()[0]) != nil {
			first[i] = placement{}
		}
		return nil
	})
}

// readThrough uses an export, which leaves the holes out.
func (c *cluster) readThrough(ctx context.Context, name string) error {
	return c.client.Export(ctx, []client.Wanted{{Name: name}}, func(found *client.Exported, bytes io.Reader) error {
		if found.Refusal != nil {
			return found.Refusal
		}
		_, err := io.Copy(io.Discard, bytes)
		return err
	})
}

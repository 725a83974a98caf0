package mirror

import (
	"context"
	"errors"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

// confirmUpload reads back what a write with the file's time has added to a beginning, and then notes the version that it has made.
func (r *run) confirmUpload(ctx context.Context, name string, f *localFile, before beginning, written client.Info, all sum) error {
	reader, err := r.job.file(name).OpenRange(ctx, before.size, f.Size-before.size)
	switch {
	case errors.Is(err, client.ErrForbidden): // A key that may only write has just the cluster's word.
		return nil
	case errors.Is(err, client.ErrNotFound):
		return copying.ErrNotReadBack
	case err != nil:
		return err
	}
	defer reader.Close()
	if written.Size != f.Size {
		return copying.ErrMiswritten
	} else if !reader.Info().Extends(written) {
		return copying.ErrNotReadBack
	}
	switch err := before.sum.ReadBack(copying.Bytes{Reader: reader}, f.Size-before.size, all); {
	case copying.LostRace(err), errors.Is(err, client.ErrNotFound): // Another attempt would replace a later write.
		return copying.ErrNotReadBack
	case err != nil:
		return err
	}
	written.Mtime = f.mtime()
	r.ledger.note(name, f.matching(versionOf(entryOf(written)), all))
	return nil
}

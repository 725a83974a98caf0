package restore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strconv"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

// placedFile has the placement of a file's bytes, and the outcomes of all its names.
type placedFile struct {
	file     *File
	bytes    placement
	outcomes []Outcome
}

// readBack takes back the outcomes of the files that it does not find as they were written.
func (c *cluster) readBack(ctx context.Context, all []placedFile) error {
	var written []*placedFile
	for i := range all {
		if all[i].bytes.Result == Restored {
			written = append(written, &all[i])
		}
	}
	flaws := c.check(ctx, written...)
	return eachFile(ctx, len(written), func(ctx context.Context, i int) error {
		flaw := flaws[i]
		if copying.IsAny(flaw, client.ErrUnavailable, client.ErrOverloaded) {
			flaw = c.checkPatiently(ctx, written[i])
		}
		return written[i].conclude(ctx, flaw)
	})
}

// check reads some files in one export.
func (c *cluster) check(ctx context.Context, written ...*placedFile) (flaws []error) {
	if len(written) == 0 {
		return nil
	}
	wanted := make([]client.Wanted, len(written))
	for i, w := range written {
		wanted[i].FileID, _ = strconv.ParseUint(w.bytes.fileID, 10, 64) // An export refuses zero.
	}
	err := c.client.Export(ctx, wanted, func(found *client.Exported, bytes io.Reader) error {
		flaws = append(flaws, written[len(flaws)].file.checkWritten(ctx, found, copying.Bytes{Reader: bytes, Holes: found.Holes}))
		return nil
	})
	for len(flaws) < len(written) {
		flaws = append(flaws, cmp.Or(err, error(client.ErrUnavailable)))
	}
	return flaws
}

// checkPatiently waits for a shard or a store, which an export does not do.
func (c *cluster) checkPatiently(ctx context.Context, written *placedFile) error {
	const patience, pause = time.Minute, 250 * time.Millisecond
	for began := time.Now(); ; {
		flaw := c.check(ctx, written)[0]
		if !copying.IsAny(flaw, client.ErrUnavailable, client.ErrOverloaded) || time.Since(began) > patience {
			return flaw
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// checkWritten allows for appends, as a log's writer may go on at once.
func (f *File) checkWritten(ctx context.Context, found *client.Exported, stored copying.Bytes) (err error) {
	switch {
	case found.Refusal != nil:
		return found.Refusal
	case found.Size < f.Size:
		err = copying.ErrMiswritten
	case f.Holes != nil: // A sum would have to go through all its zeros.
		var equal bool
		if equal, err = f.equals(ctx, stored); !equal {
			err = cmp.Or(err, copying.ErrMiswritten)
		}
	default:
		err = new(copying.Sum).ReadBack(stored, f.Size, *cmp.Or(f.sum.Load(), new(copying.Sum)))
	}
	switch isChanged := found.Modified.After(f.Modified); {
	case isChanged && errors.Is(err, copying.ErrMiswritten):
		return copying.ErrNotReadBack
	case isChanged, err != nil:
		return err
	case found.Size != f.Size:
		return copying.ErrMiswritten
	}
	described := found.Description
	described.TrashAs = cmp.Or(described.TrashAs, f.TrashAs) // A cluster shows none while that bucket has no trash, which is the bucket's own choice.
	return f.CheckCopy(&described)
}

// conclude gives a flaw, if there is one, to all names that the file has got.
func (p *placedFile) conclude(ctx context.Context, flaw error) error {
	switch isGone := errors.Is(flaw, client.ErrNotFound); {
	case flaw == nil:
		return nil
	case isGone && p.file.mayHaveExpired():
		flaw = client.ErrExpiryInPast
	case isGone:
		flaw = copying.ErrNotReadBack
	}
	verdict, err := failure(ctx, flaw)
	for i := range p.outcomes {
		if o := &p.outcomes[i]; err == nil && o.Result == Restored {
			o.Result, o.Err = verdict.Result, verdict.Err
		}
	}
	return err
}

// mayHaveExpired allows for a cluster whose clock is a little ahead.
func (f *File) mayHaveExpired() bool {
	life, end := f.Lifetime, f.Lifetime.At
	if life.Slides {
		end = f.Modified.Add(life.TTL)
	} else if life.TTL != 0 {
		end = f.Created.Add(life.TTL)
	}
	return !end.IsZero() && time.Until(f.Modified.Add(life.Retention)) < time.Minute && time.Until(end) < time.Minute && time.Until(f.Created.Add(life.LeastLife)) < time.Minute
}

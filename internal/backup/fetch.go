package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/scratch"
)

const (
	exportsAtOnce = 6
	// An export asks for about this much.
	exportFiles, exportBytes = 512, packBytes
	// ownPacksBytes is the length from which a file's bytes share no pack with others, so that a prune can free them.
	ownPacksBytes = packBytes / 2
	// longestPackLines bounds a pack of files that are empty, or have only changed their attributes.
	longestPackLines = 1 << 14
	retryPause       = 250 * time.Millisecond
)

// want is a file to bring up to date.
type want struct {
	client.Wanted
	// lacking is about how many bytes that takes.
	lacking int64
}

// fetch stores the current versions of some files, by so many exports at once. No file may be wanted from two of those. It empties the table.
func (r *round) fetch(ctx context.Context, wants *scratch.Table[want], exports int) error {
	defer wants.Clear()
	group, uploading := errgroup.WithContext(ctx)
	group.SetLimit(packsAtOnce)
	u := &uploads{chain: r.chain, group: group, ctx: uploading}
	fetchers, fetching := errgroup.WithContext(uploading)
	batches := make(chan []client.Wanted)
	for range exports {
		fetchers.Go(func() error {
			f := fetcher{round: r, packer: packer{uploads: u}, taken: map[uint64]bool{}}
			defer f.flush() // What has come is worth keeping, whatever went wrong.
			for batch := range batches {
				if err := f.fetchAll(fetching, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for batch := range inExports(wants) {
		select {
		case batches <- batch:
		case <-fetching.Done():
		}
		if fetching.Err() != nil {
			break
		}
	}
	close(batches)
	fetchErr := fetchers.Wait()
	if err := group.Wait(); err != nil {
		return err
	}
	if fetchErr != nil {
		return fetchErr
	}
	return context.Cause(ctx)
}

func inExports(wants *scratch.Table[want]) iter.Seq[[]client.Wanted] {
	return func(yield func([]client.Wanted) bool) {
		var batch []client.Wanted
		var bytes int64
		for _, w := range wants.All() {
			if len(batch) == exportFiles || bytes > 0 && bytes+w.lacking > exportBytes {
				if !yield(batch) {
					return
				}
				batch, bytes = nil, 0
			}
			batch, bytes = append(batch, w.Wanted), bytes+w.lacking
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// fetcher takes files from exports, one after another.
type fetcher struct {
	round *round
	packer
	// taken has the files that it has found by name. One that comes again under another may be of an older version.
	taken map[uint64]bool
	// progress counts the bytes and the files that it is done with.
	progress int64
}

// fetchAll asks again for what it lacks, for as long as it gets on now and then.
func (f *fetcher) fetchAll(ctx context.Context, batch []client.Wanted) error {
	for failingSince := (time.Time{}); ; {
		var again []client.Wanted
		var refusal error
		next, before := 0, f.progress
		checkHistory := sync.OnceValue(func() error { return f.round.checkHistory(ctx) })
		err := f.round.Client.Export(ctx, batch, func(file *client.Exported, bytes io.Reader) error {
			wanted := &batch[next]
			if file.From > 0 || len(file.Unchanged) > 0 || f.chain.has(file.FileID, file.RewriteVersion) > 0 {
				if err := checkHistory(); err != nil {
					return err
				}
			}
			err := f.take(wanted, file, bytes)
			if file.Refusal != nil && (errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded)) {
				again, refusal = append(again, *wanted), err
			} else if err != nil {
				return err
			}
			next++
			return nil
		})
		if err != nil && (ctx.Err() != nil || !errors.Is(err, client.ErrUnavailable)) {
			return err
		}
		if batch = append(again, batch[next:]...); len(batch) == 0 {
			return nil
		}
		if f.progress > before || failingSince.IsZero() {
			failingSince = time.Now()
		} else if time.Since(failingSince) > f.round.RetryFor {
			return errors.Join(err, refusal)
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// take stores a version. If that breaks off, it leaves in wanted what is still to do.
func (f *fetcher) take(wanted *client.Wanted, file *client.Exported, bytes io.Reader) error {
	if file.Refusal != nil {
		return f.refused(wanted, file.Refusal)
	}
	id, rewrite := file.FileID, file.RewriteVersion
	if wanted.Name != "" && f.taken[id] {
		return nil
	} else if wanted.Name != "" {
		f.taken[id] = true
	}
	has := max(file.From, min(f.chain.has(id, rewrite), file.Size)) // It may have had another name.
	lacking := file.Size - has
	for _, gap := range file.Omitted() {
		lacking -= gap.Length
	}
	f.setUnshared(lacking >= ownPacksBytes)
	if len(file.Times) > 0 {
		l := f.lineOf(id, rewrite)
		l.Times = append(l.Times, times{file.From, file.Times})
	}
	reached, err := f.copyAround(file, wanted.Earlier, has, bytes)
	if f.progress += reached - has; err != nil {
		*wanted = client.Wanted{Content: client.Content{FileID: id, RewriteVersion: rewrite, Size: reached}, Earlier: wanted.Earlier}
		return err
	}
	v := &version{Size: file.Size, Modified: file.Modified}
	if file.Size >= sharedBlockBytes {
		v.AsOf = file.AsOf
	}
	if !f.chain.describes(id, file.Stamp) {
		v.Stamp, v.Description = file.Stamp, new(file.Description)
	}
	if f.lineOf(id, rewrite).Version = v; f.unshared || len(f.lines) >= longestPackLines {
		f.flush()
	}
	f.progress++
	f.round.changed.Add(1)
	return nil
}

// copyAround takes a version's bytes and gaps from an offset on, and returns the offset that it has reached.
func (f *fetcher) copyAround(file *client.Exported, earlier *client.Earlier, offset int64, bytes io.Reader) (_ int64, err error) {
	omitTo := func(end int64, asIn *uint64) {
		if end > offset {
			f.skip(file.FileID, file.RewriteVersion, piece{Offset: offset, Length: end - offset, Earlier: asIn})
			offset = end
		}
	}
	unchanged := file.Unchanged
	skipTo := func(end int64) {
		for ; len(unchanged) > 0 && unchanged[0].Offset < end; unchanged = unchanged[1:] {
			omitTo(unchanged[0].Offset, nil)
			omitTo(unchanged[0].Offset+unchanged[0].Length, &earlier.RewriteVersion)
		}
		omitTo(end, nil)
	}
	for part := range client.Between(file.Omitted(), file.From, file.Size) {
		skipTo(part.Offset)
		if _, err := io.CopyN(io.Discard, bytes, min(offset-part.Offset, part.Length)); err != nil {
			return offset, err
		}
		if offset, err = f.copy(file.FileID, file.RewriteVersion, offset, part.Offset+part.Length, counting{bytes, f.round.noteRead}); err != nil {
			return offset, err
		}
	}
	skipTo(file.Size)
	return offset, nil
}

func (f *fetcher) refused(wanted *client.Wanted, refusal *client.Error) error {
	switch {
	case errors.Is(refusal, client.ErrDataLost):
		f.round.noteUnread(*wanted)
	case !errors.Is(refusal, client.ErrNotFound) && !errors.Is(refusal, client.ErrNoSuchBucket):
		return fmt.Errorf("read file %s: %w", nameOrID(*wanted), refusal)
	case wanted.Name != "":
		f.round.free.Add(wanted.Name)
	default:
		f.lines = append(f.lines, line{File: wanted.FileID, Gone: true})
	}
	f.progress++
	return nil
}

func nameOrID(wanted client.Wanted) string {
	if wanted.Name != "" {
		return wanted.Name
	}
	return fmt.Sprint(wanted.FileID)
}

// counting reports how many bytes each read has returned.
type counting struct {
	source io.Reader
	report func(bytes int64)
}

func (c counting) Read(into []byte) (int, error) {
	count, err := c.source.Read(into)
	c.report(int64(count))
	return count, err
}

package restore

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"fernhill.example/quarry/client"
)

// Existing says what becomes of a file that is in the way.
type Existing int

// The choices.
const (
	Keep Existing = iota
	Overwrite
	// KeepEvenIfBare is for a bucket whose rules and settings someone may have removed, and whose files may all have expired.
	KeepEvenIfBare
)

type cluster struct {
	client   *client.Client
	existing Existing
	// namesAreFree is set while batches meet no files. They are then sent without a look at what is there.
	namesAreFree atomic.Bool
}

// IntoCluster needs the admin token. The buckets must be there: see [Buckets].
func IntoCluster(c *client.Client, existing Existing) Target {
	return &cluster{client: c, existing: existing}
}

// placement is what became of an attempt to put a file under a name.
type placement struct {
	Outcome
	fileID string
}

func (c *cluster) put(ctx context.Context, files []File, report func(Outcome)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make([]placement, len(files))
	if !c.namesAreFree.Load() || files[0].Size > client.MaxBatchedImport {
		if err := c.look(ctx, files, first); err != nil {
			return err
		}
	}
	if err := c.putBatch(ctx, files, first); err != nil {
		return err
	}
	c.namesAreFree.Store(!slices.ContainsFunc(first, func(p placement) bool { return p.Result == Present || p.Result == Taken }))
	var unfinished []int
	for i, file := range files {
		if first[i].Result == Present && file.needsDraft() { // A restore may have been killed just before it did this.
			if err := c.free(ctx, draftName(file.AllNames()[0])); err != nil {
				return err
			}
		}
		if outcome := first[i].Outcome; outcome.Result != "" && len(file.Names)+len(file.GuestNames) == 1 {
			outcome.Name, outcome.Size = file.AllNames()[0], file.bytes()
			report(outcome)
		} else {
			unfinished = append(unfinished, i)
		}
	}
	return eachFile(ctx, len(unfinished), func(ctx context.Context, i int) error {
		file, last := &files[unfinished[i]], first[unfinished[i]]
		return file.placeNames(report, func(index int, _ string) (_ Outcome, err error) {
			if index > 0 || last.Result == "" {
				last, err = c.putAlone(ctx, file, index)
			}
			return last.Outcome, err
		}, func(placed, name string) (Outcome, error) { return c.link(ctx, placed, last.fileID, name) })
	})
}

// look finds the files whose first names need no bytes sent. Only the import itself decides that a name is free.
func (c *cluster) look(ctx context.Context, files []File, first []placement) error {
	wanted := make([]client.Wanted, len(files))
	for i, file := range files {
		wanted[i] = client.Wanted{Name: file.AllNames()[0], SkipBytes: true}
	}
	i := -1
	err := c.client.Export(ctx, wanted, func(found *client.Exported, _ io.Reader) error {
		i++
		sameContent := found.Size == files[i].Size && found.Modified.Equal(files[i].Modified)
		switch {
		case found.Refusal != nil:
		case sameContent && (c.existing == Keep || sameAttributes(&found.Description, &files[i].Description)):
			first[i] = placement{Outcome{Result: Present}, strconv.FormatUint(found.FileID, 10)}
		case c.existing == Keep:
			first[i].Result = Taken
		}
		return nil
	})
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		return err
	}
	if c.existing == Overwrite {
		return c.doubtUnreadable(ctx, files, first)
	}
	return nil
}

// sameAttributes compares what can change without the content.
func sameAttributes(a, b *client.Description) bool {
	return a.Cold == b.Cold && maps.Equal(a.Headers, b.Headers) && maps.Equal(a.Tags, b.Tags) && a.Lifetime.At.Equal(b.Lifetime.At) &&
		a.Lifetime.TTL == b.Lifetime.TTL && a.Lifetime.Slides == b.Lifetime.Slides && a.Lifetime.Ruled == b.Lifetime.Ruled
}

// importOf puts a file under one of its names.
func (c *cluster) importOf(file *File, index int) client.Import {
	name := file.AllNames()[index]
	put := client.Import{Name: name, Size: file.Size, Replace: c.existing == Overwrite, Times: file.Times, Description: file.Description}
	if put.Names, put.GuestNames = nil, nil; index >= len(file.Names) {
		put.GuestNames = []string{name}
	}
	return put
}

// putBatch puts those of the files that are small and undecided. It leaves one undecided that cannot replace another at once.
func (c *cluster) putBatch(ctx context.Context, files []File, first []placement) error {
	var puts []client.Import
	var contents [][]byte
	var indexes []int
	for i := range files {
		if file := &files[i]; first[i].Result == "" && file.Holes == nil && file.Size > 0 && max(file.Size, int64(len(file.Times))) <= client.MaxBatchedImport {
			bytes := make([]byte, file.Size)
			if _, err := io.ReadFull(file.content(ctx), bytes); err != nil {
				first[i].Outcome = Outcome{Result: Failed, Err: err}
				continue
			}
			puts, contents, indexes = append(puts, c.importOf(file, 0)), append(contents, bytes), append(indexes, i)
		}
	}
	results, err := c.client.ImportBatch(ctx, puts, contents)
	for j, result := range results {
		if err != nil {
			break
		} else if result.Refusal == nil {
			first[indexes[j]], err = placementOf(result, nil)
		} else if result.Refusal.Code != client.ErrExists {
			first[indexes[j]], err = placementOf(result, result.Refusal)
		}
	}
	return err
}

func (c *cluster) putAlone(ctx context.Context, file *File, index int) (placement, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if file.needsDraft() {
		return c.putSparse(ctx, file, index)
	}
	put, open := c.importOf(file, index), func() io.Reader { return file.content(ctx) }
	result, err := c.client.Import(ctx, put, open)
	if errors.Is(err, client.ErrExists) { // The file that is to be replaced stays under its other names.
		if err = c.free(ctx, put.Name); err == nil {
			result, err = c.client.Import(ctx, put, open)
		}
	}
	return placementOf(result, err)
}

func (c *cluster) file(name string) client.File {
	bucket, key, _ := strings.Cut(name, "/")
	return c.client.File(bucket, key)
}

func (c *cluster) free(ctx context.Context, name string) error {
	if err := c.file(name).Delete(ctx); !errors.Is(err, client.ErrNotFound) {
		return err
	}
	return nil
}

func (c *cluster) link(ctx context.Context, placed, fileID, name string) (Outcome, error) {
	link := func() error { return c.client.ImportLink(ctx, placed, name, client.IfFileID(fileID)) }
	err := link()
	if errors.Is(err, client.ErrExists) {
		switch found, statErr := c.file(name).Stat(ctx); {
		case statErr != nil && !errors.Is(statErr, client.ErrNotFound):
			return Outcome{}, statErr
		case found.FileID == fileID:
			return Outcome{Result: Present}, nil
		case c.existing == Overwrite:
			if err = c.free(ctx, name); err == nil {
				err = link()
			}
		}
	}
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrPreconditionFailed) {
		return Outcome{Result: Failed, Err: errors.New(placed + " has expired or been replaced before it could be linked")}, nil
	}
	p, err := placementOf(client.Imported{}, err)
	return p.Outcome, err
}

// placementOf returns the errors that are not about one file.
func placementOf(result client.Imported, err error) (placement, error) {
	is := func(codes ...client.Code) bool {
		return slices.ContainsFunc(codes, func(code client.Code) bool { return errors.Is(err, code) })
	}
	p := placement{Outcome{Result: Restored}, result.FileID}
	switch cause, isUnreadable := errors.AsType[unreadable](err); {
	case err == nil && result.Present:
		p.Result = Present
	case err == nil:
	case isUnreadable:
		p.Outcome = Outcome{Result: Failed, Err: cause}
	case is(client.ErrPreconditionFailed, client.ErrExists):
		p.Result = Taken
	case is(client.ErrExpiryInPast):
		p.Result = Expired
	case is(client.ErrBadRequest, client.ErrTooLarge, client.ErrNoSuchBucket):
		p.Outcome = Outcome{Result: Failed, Err: err}
	default:
		return placement{}, err
	}
	return p, nil
}

package restore

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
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

// Policy treats all files alike.
func (e Existing) Policy() Policy {
	return Policy{Spare: e.Spare, ReplaceGrowing: e == Overwrite}
}

// Spare is the [Policy.Spare] that treats all files alike.
func (e Existing) Spare(*File, *client.Exported) Result {
	if e == Overwrite {
		return ""
	}
	return Taken
}

// Policy says what a run may do in a cluster. Many goroutines call its functions.
type Policy struct {
	// Spare returns the result for a name whose file must stay if it differs, or nothing if that may be replaced.
	Spare func(file *File, found *client.Exported) Result
	// Refuse, if set, returns why a name must not be written, or nil.
	Refuse func(name string) error
	// Exposes is like Refuse, but a name that has the file already still counts as present.
	Exposes func(name string) error
	// TrustNotes compares no bytes of a file that has the same [File.CopyOf].
	TrustNotes bool
	// CallerReadsBack says that the caller reads back the files that are Restored.
	CallerReadsBack bool
	// ReplaceGrowing says that no append can make Spare keep a file.
	ReplaceGrowing bool
}

type cluster struct {
	client *client.Client
	Policy
	// namesAreFree is set while batches meet no files. They are then sent without a look at what is there.
	namesAreFree atomic.Bool
}

// IntoCluster needs the admin token. The buckets must be there: see [MakeBuckets].
func IntoCluster(c *client.Client, existing Existing) Target {
	return IntoClusterBy(c, existing.Policy())
}

// IntoClusterBy is [IntoCluster] with a choice for each file.
func IntoClusterBy(c *client.Client, policy Policy) Target {
	if policy.Exposes == nil {
		policy.Exposes = func(string) error { return nil }
	}
	return &cluster{client: c, Policy: policy}
}

// placement is what became of an attempt to put a file under a name.
type placement struct {
	Outcome
	fileID string
}

func (c *cluster) put(ctx context.Context, files []File, report func(Outcome)) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if files = c.withoutRefused(files, report); len(files) == 0 {
		return nil
	}
	if err := eachFile(ctx, len(files), func(ctx context.Context, i int) error { return c.leadWithPresentName(ctx, &files[i]) }); err != nil {
		return err
	}
	first, found := make([]placement, len(files)), make([]*client.Exported, len(files))
	if !c.namesAreFree.Load() {
		names := make([]string, len(files))
		for i := range files {
			names[i] = files[i].AllNames()[0]
		}
		if found, err = c.describe(ctx, names...); err != nil {
			return err
		}
		c.namesAreFree.Store(!slices.ContainsFunc(found, isFile))
	}
	if err := c.createInBatch(ctx, files, found, first); err != nil {
		return err
	}
	all := make([]placedFile, len(files))
	err = eachFile(ctx, len(files), func(ctx context.Context, i int) error {
		file, last := &files[i], first[i]
		return file.placeNames(func(o Outcome) { all[i] = placedFile{file, last, append(all[i].outcomes, o)} }, func(index int, _ string) (_ Outcome, err error) {
			if index > 0 {
				last, err = c.putAlone(ctx, file, index, nil)
			} else if last.Result == "" {
				last, err = c.putAlone(ctx, file, index, found[i])
			}
			return last.Outcome, err
		}, func(placed, name string) (Outcome, error) { return c.link(ctx, file, placed, last.fileID, name) })
	})
	if err == nil && !c.CallerReadsBack {
		err = c.readBack(ctx, all)
	}
	for _, file := range all {
		for _, outcome := range file.outcomes {
			report(outcome)
		}
	}
	return err
}

// withoutRefused reports the names that must not be written, and leaves out the files that have no other.
func (c *cluster) withoutRefused(files []File, report func(Outcome)) []File {
	if c.Refuse == nil {
		return files
	}
	refused := func(name string) bool {
		err := c.Refuse(name)
		if err != nil {
			report(Outcome{Name: name, Result: Failed, Err: err})
		}
		return err != nil
	}
	for i := range files {
		file := &files[i]
		file.Names, file.GuestNames = slices.DeleteFunc(slices.Clone(file.Names), refused), slices.DeleteFunc(slices.Clone(file.GuestNames), refused)
	}
	return slices.DeleteFunc(files, func(file File) bool { return len(file.AllNames()) == 0 })
}

// importOf puts a file under one of its names, if that is free.
func (f *File) importOf(index int) client.Import {
	name := f.AllNames()[index]
	put := client.Import{Name: name, Size: f.Size, Times: f.Times, CopyOf: f.CopyOf, Description: f.Description}
	if put.Names, put.GuestNames = nil, nil; index >= len(f.Names) {
		put.GuestNames = []string{name}
	}
	return put
}

// createInBatch puts the small files whose first names seem free. It leaves those undecided that meet a file.
func (c *cluster) createInBatch(ctx context.Context, files []File, found []*client.Exported, first []placement) error {
	var puts []client.Import
	var contents [][]byte
	var indexes []int
	for i := range files {
		if file := &files[i]; !isFile(found[i]) && c.Exposes(file.AllNames()[0]) == nil &&
			file.Holes == nil && file.Size > 0 && max(file.Size, int64(len(file.Times))) <= client.MaxBatchedImport {
			bytes := make([]byte, file.Size)
			if _, err := io.ReadFull(file.content(ctx), bytes); err != nil {
				first[i].Outcome = Outcome{Result: Failed, Err: err}
				continue
			}
			puts, contents, indexes = append(puts, file.importOf(0)), append(contents, bytes), append(indexes, i)
		}
	}
	results, err := c.client.ImportBatch(ctx, puts, contents)
	for j := 0; j < len(results) && err == nil; j++ {
		switch result := results[j]; {
		case result.Present, result.Refusal != nil && copying.LostRace(result.Refusal):
			c.namesAreFree.Store(false)
		case result.Refusal != nil:
			first[indexes[j]].Outcome, err = failure(ctx, result.Refusal)
		default:
			first[indexes[j]] = placement{Outcome{Result: Restored}, result.FileID}
		}
	}
	return err
}

// failure returns the errors that are not about one file.
func failure(ctx context.Context, err error) (Outcome, error) {
	switch cause, isUnreadable := errors.AsType[unreadable](err); {
	case isUnreadable:
		return Outcome{Result: Failed, Err: cause}, nil
	case errors.Is(err, client.ErrExpiryInPast):
		return Outcome{Result: Expired}, nil
	case ctx.Err() != nil, copying.EndsRun(err), errors.Is(err, client.ErrForbidden): // Every import needs the same right.
		return Outcome{}, err
	case copying.LostRace(err):
		return Outcome{Result: Failed, Err: copying.ErrSpared}, nil
	}
	return Outcome{Result: Failed, Err: err}, nil
}

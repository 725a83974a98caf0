// Package restore puts files that have been elsewhere into a cluster or a folder, with their names, times and
// other attributes. It does not care where they come from. A second run skips what the first has done.
package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

const (
	// Small files go in batches of about this much, and any other by itself.
	batchFiles, batchBytes = 512, 3 << 20
	batchesAtOnce          = 16
	// largeAtOnce is less, as each such file is a stream that reads ahead.
	largeAtOnce, largeBytes = 4, 32 << 20
)

// File is one version of a file. It gets all names of its description, of which it has at least one.
type File struct {
	client.Description
	Size int64
	// Holes, if there are any, are ranges of zeros in order, which Open leaves out. They make the file sparse, and slower to write.
	Holes []client.ByteRange
	// Times is as in a [client.Import].
	Times []byte
	// CopyOf is too. It must name these very bytes.
	CopyOf string
	// RuleIsGuessed says that it is not known by which name the file has got its expiry.
	RuleIsGuessed bool
	// RuleSlides says that its rule may count from the last write in the target, and from the creation where it comes from. See [SlideRules].
	RuleSlides bool
	// Open returns the bytes. It may be called again, and its context ends when they are no longer needed.
	// An error in reading them costs only this file.
	Open func(context.Context) io.Reader
	// HasTwinAt, if set, reports whether the source has another file of this size and time of modification under one of some names.
	HasTwinAt func(ctx context.Context, names []string) (bool, error)
	// AsKnownTo, if set, returns the description without those presumptions that a file in the target can settle.
	AsKnownTo func(found *client.Exported) client.Description

	// sum is that of the bytes, once they have been read to their end.
	sum *atomic.Pointer[copying.Sum]
}

// NoteOn makes a [File.CopyOf] from a cluster's id, a file's id there, and what tells a version of it from all others.
func NoteOn(cluster string, file uint64, version ...any) string {
	return fmt.Sprintf("%s/%016x@%x", cluster, xxhash.Sum64(fmt.Appendln(nil, version...)), file)
}

// FileNotedIn returns the id that [NoteOn] was given, or zero for any other text.
func FileNotedIn(note string) uint64 {
	_, text, _ := strings.Cut(note, "@")
	id, _ := strconv.ParseUint(text, 16, 64)
	return id
}

// Result is what became of a name.
type Result string

// The results.
const (
	Restored Result = "restored"
	// Present means that the name had these bytes already.
	Present Result = "present"
	// Taken means that the name has another file, which was left as it is.
	Taken   Result = "taken"
	Expired Result = "expired"
	Failed  Result = "failed"
)

// Outcome is reported once for each name.
type Outcome struct {
	Name   string
	Result Result
	// Size is the file's, less its holes, for its first name, and zero for the others.
	Size int64
	// Err says why it has Failed.
	Err error
}

// Target is where files go: see [IntoCluster] and [IntoFolder].
type Target interface {
	// put reports on each name, or returns an error that would hit any file.
	put(ctx context.Context, files []File, report func(Outcome)) error
}

// Run restores files, many at once. It calls report for one name at a time.
func Run(ctx context.Context, target Target, files iter.Seq2[File, error], report func(Outcome)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchesAtOnce)
	var reporting sync.Mutex
	put := func(batch ...File) error {
		return target.put(ctx, batch, func(outcome Outcome) {
			if reporting.Lock(); outcome.Result != Failed || ctx.Err() == nil { // The end of the run is not the file's failure.
				report(outcome)
			}
			reporting.Unlock()
		})
	}
	var batch []File
	var bytes int64
	flush := func() {
		if full := batch; len(full) > 0 {
			group.Go(func() error { return put(full...) })
		}
		batch, bytes = nil, 0
	}
	large := make(chan struct{}, largeAtOnce)
	for file, err := range files {
		if err != nil {
			return errors.Join(err, group.Wait())
		} else if ctx.Err() != nil {
			break
		}
		switch file.sum = new(atomic.Pointer[copying.Sum]); {
		case file.Size >= largeBytes:
			large <- struct{}{}
			group.Go(func() error {
				defer func() { <-large }()
				return put(file)
			})
		case file.Size > client.MaxBatchedImport:
			group.Go(func() error { return put(file) })
		default:
			if batch, bytes = append(batch, file), bytes+file.Size; len(batch) == batchFiles || bytes >= batchBytes {
				flush()
			}
		}
	}
	flush()
	ended := context.Cause(ctx)
	if err := group.Wait(); err != nil {
		return err
	}
	return ended
}

// unreadable is a failure to read a file's bytes.
type unreadable struct{ error }

func (u unreadable) Unwrap() error { return u.error }

// content yields exactly a file's bytes, or fails as unreadable.
type content struct {
	source io.Reader
	left   int64
	sum    copying.Sum
	file   *File
}

func (f *File) content(ctx context.Context) io.Reader {
	return &content{source: f.Open(ctx), left: f.bytes(), file: f}
}

// bytes is the size less the holes.
func (f *File) bytes() int64 {
	bytes := f.Size
	for _, hole := range f.Holes {
		bytes -= hole.Length
	}
	return bytes
}

func (c *content) Read(into []byte) (int, error) {
	if c.left == 0 {
		return 0, io.EOF
	}
	n, err := c.source.Read(into[:min(int64(len(into)), c.left)])
	switch c.left -= int64(n); {
	case err == io.EOF && c.left > 0:
		return n, unreadable{io.ErrUnexpectedEOF}
	case err != nil && err != io.EOF:
		return 0, unreadable{err} // Without the last bytes, no target can take the file for whole.
	}
	if _, _ = c.sum.Write(into[:n]); c.left == 0 {
		c.file.sum.Store(new(c.sum))
	}
	return n, nil
}

// placeNames gives a file the first of its names that it can, and links the others to that. The steps return errors that end the run.
func (f *File) placeNames(report func(Outcome), put func(index int, name string) (Outcome, error), link func(placed, name string) (Outcome, error)) error {
	names, placed := f.AllNames(), -1
	outcomes := make([]Outcome, len(names))
	var err error
	for i := 0; i < len(names) && placed < 0; i++ {
		if i > 0 && errors.As(outcomes[i-1].Err, new(unreadable)) { // That holds for all its names.
			outcomes[i] = outcomes[i-1]
		} else if outcomes[i], err = put(i, names[i]); err != nil {
			return err
		} else if outcomes[i].Result == Restored || outcomes[i].Result == Present {
			placed = i
		}
	}
	for i, outcome := range outcomes {
		if placed >= 0 && (i > placed || outcome.Result == Expired) { // The rule of one name keeps it under all.
			if outcome, err = link(names[placed], names[i]); err != nil {
				return err
			}
		}
		if outcome.Name = names[i]; i == 0 {
			outcome.Size = f.bytes()
		}
		report(outcome)
	}
	return nil
}

// eachFile works on a few of a batch's files at once.
func eachFile(ctx context.Context, count int, work func(ctx context.Context, i int) error) error {
	const atOnce = 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range count {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return work(ctx, i)
		})
	}
	return group.Wait()
}

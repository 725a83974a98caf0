package mirror

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/localtree"
)

// Steps share a budget, which bounds the requests and the memory in use: 2,048 tiny
// files that wait for a batch or a sync of the disk, or 64 requests of their own, or 8 large files.
const (
	budget        = 2048
	requestWeight = budget / 64
	largeWeight   = budget / 8
	smallBytes    = 256 << 10
	largeBytes    = 4 << 20
	// mostOpenFiles also bounds deletions, and the reads of small files. The more of those come together, the more share a round to the shards.
	mostOpenFiles = 256
)

type run struct {
	*Plan
	observer Observer
	// root is nil if there is no folder. A preview has no tree, and writes nothing.
	root      *os.Root
	tree      *localtree.Tree
	preview   bool
	batcher   *client.Batcher
	openFiles *semaphore.Weighted
	flushes   flushes

	mu     sync.Mutex
	failed bool
}

// Preview tells what Run would do. It reads as much as that, and changes nothing.
func (p *Plan) Preview(ctx context.Context, observer Observer) error {
	return (&run{Plan: p, observer: observer, preview: true}).all(ctx)
}

// Run carries the plan out. A file that fails costs only itself, and the deletions. Each file is whole
// at any moment, so a run may be interrupted, and a new plan goes on from there.
func (p *Plan) Run(ctx context.Context, observer Observer) (err error) {
	r := &run{Plan: p, observer: observer}
	if p.way == down {
		if r.tree, err = localtree.Open(p.job.Folder); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, r.tree.Close()) }()
		for _, name := range p.partials {
			localtree.DiscardDraft(filepath.Join(p.job.Folder, name))
		}
	}
	p.ledger.open()
	defer p.ledger.close()
	return r.all(ctx)
}

func (r *run) all(ctx context.Context) (err error) {
	r.batcher, r.openFiles = r.job.Client.Batcher(), semaphore.NewWeighted(mostOpenFiles)
	if r.job.Folder != "" {
		if r.root, err = os.OpenRoot(r.job.Folder); err == nil {
			defer r.root.Close()
		} else if !r.preview || r.way == up {
			return err
		}
	}
	for _, problem := range r.problems {
		r.report(problem)
	}
	if err := r.delete(ctx, r.clearing); err != nil {
		return err
	}
	if err := r.each(ctx, r.copies); err != nil {
		return err
	}
	if r.withheld || r.failed && len(r.deletions) > 0 {
		return ErrNotDeleted
	}
	return r.delete(ctx, r.deletions)
}

// delete takes the folders last, and the inner ones first.
func (r *run) delete(ctx context.Context, steps []step) error {
	if err := r.each(ctx, slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return s.action == deleteFolder })); err != nil {
		return err
	}
	for _, s := range slices.Backward(steps) {
		if s.action == deleteFolder {
			if err := r.do(ctx, s); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *run) each(parent context.Context, steps []step) error {
	group, ctx := errgroup.WithContext(parent)
	room := semaphore.NewWeighted(budget)
	for _, s := range steps {
		weight := r.weight(s)
		if room.Acquire(ctx, weight) != nil {
			break
		}
		group.Go(func() error {
			defer room.Release(weight)
			return r.do(ctx, s)
		})
	}
	if err := group.Wait(); parent.Err() == nil {
		return err
	}
	return context.Cause(parent)
}

func (r *run) weight(s step) int64 {
	switch {
	case s.action != copyFile:
		return budget / mostOpenFiles
	case r.way == up && s.there == nil && fitsBatch(s.here.Size):
		return 1 + s.here.Size>>15
	case r.way == down && s.here == nil && s.there.Size <= smallBytes:
		return 1 + s.there.Size>>15
	case r.way == up && s.here.Size > largeBytes, r.way == down && s.there.Size > largeBytes:
		return largeWeight
	}
	return requestWeight
}

// do returns an error only if the other steps would meet it too.
func (r *run) do(ctx context.Context, s step) error {
	var outcome Outcome
	var err error
	for attempt := range copying.Attempts {
		outcome, err = r.attempt(ctx, &s, attempt)
		if inDoubt := s.action == copyFile && copying.RefusedInDoubt(err) != nil; !inDoubt && !errors.Is(err, errRewritten) && !copying.LostRace(err) {
			break
		}
	}
	switch {
	case err == nil:
	case ctx.Err() != nil,
		copying.EndsRun(err), copying.IsAny(err, client.ErrNoSuchBucket, client.ErrExpiryInPast), // A job has one bucket and one expiry.
		errors.Is(err, client.ErrForbidden) && (s.there == nil || s.there.FileID != ""): // Otherwise it is a link from another bucket.
		return err
	case errors.Is(err, client.ErrNotFound), r.way == up && errors.Is(err, fs.ErrNotExist):
		outcome = Outcome{Result: Gone}
	case errors.Is(err, fs.ErrExist):
		outcome = Outcome{Result: Failed, Err: r.whyTaken(s.path)}
	default:
		outcome = Outcome{Result: Failed, Err: causeOf(err)}
	}
	if outcome.Path = s.path; s.action == deleteFolder {
		outcome.Path += "/"
	}
	r.report(outcome)
	return nil
}

// whyTaken explains a local file that is not the one that the scan saw.
func (r *run) whyTaken(name string) error {
	if err := localtree.NewSpellings(r.root).Check(name); errors.Is(err, localtree.ErrOtherSpelling) {
		return err
	}
	return copying.ErrSpared
}

func (r *run) attempt(ctx context.Context, s *step, attempt int) (Outcome, error) {
	switch {
	case s.action == copyFile && r.way == up:
		return r.upload(ctx, *s, attempt)
	case s.action == copyFile:
		return r.download(ctx, s, attempt)
	case s.action == makeFolder && r.preview:
		return Outcome{Result: Created}, nil
	case s.action == makeFolder:
		return Outcome{Result: Created}, r.tree.MakeFolder(s.path[:len(s.path)-1])
	case r.preview:
		return Outcome{Result: Deleted}, nil
	case r.way == up:
		return r.deleteThere(ctx, s)
	}
	return r.deleteHere(s)
}

func (r *run) deleteHere(s *step) (_ Outcome, err error) {
	if s.action == deleteFolder {
		err = r.tree.RemoveFolder(s.path)
	} else {
		err = r.tree.Remove(s.path, s.existing())
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Outcome{Result: Gone}, nil
	case errors.Is(err, syscall.ENOTEMPTY): // It has a symbolic link or the like, or a new file.
		return Outcome{Result: Unchanged}, nil
	default:
		return Outcome{Result: Deleted}, err
	}
}

// deleteThere spares a file that has come back to the folder since the scan, as one does that is being rotated.
func (r *run) deleteThere(ctx context.Context, s *step) (Outcome, error) {
	if r.root == nil { // A removal judges no version.
		return r.remove(ctx, s)
	}
	if info, err := r.root.Lstat(s.path); err == nil && info.Mode().IsRegular() && localtree.Check(s.path) == nil {
		if err := localtree.NewSpellings(r.root).Check(s.path); !errors.Is(err, localtree.ErrOtherSpelling) {
			return Outcome{Result: Unchanged}, nil
		}
	}
	return Outcome{Result: Deleted}, copying.Delete(ctx, r.job.file(s.path), copying.ContentOf(s.there))
}

func (r *run) report(outcome Outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed = r.failed || outcome.Result == Failed
	r.observer.Outcome(outcome)
}

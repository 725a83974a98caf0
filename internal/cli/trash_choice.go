package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/mirror"
)

// trashRequests is how many restores or purges are under way at once.
const trashRequests = 64

// trashChoice says which files in a trash a command means, beside a name.
type trashChoice struct {
	treeFlags
	id    string
	since time.Time
	// newestOnly leaves out all but the last deletion of each key.
	newestOnly bool
}

func (t *trashChoice) register(cmd *cobra.Command) {
	t.registerRecursive(cmd, "also take all that begins with NAME and a slash")
	cmd.Flags().StringVar(&t.id, "id", "", "only the deletion with this `id` in \"quarry trash list\"")
	cmd.Flags().Var((*pastTime)(&t.since), "since", "only what was deleted or replaced since this time, or so long ago")
	cmd.MarkFlagsMutuallyExclusive("id", "recursive")
}

// each visits the chosen files under a key.
func (t *trashChoice) each(ctx context.Context, c *client.Client, bucket, key string, visit func(client.Trashed)) error {
	var last *client.Trashed
	for file, err := range c.Trash(ctx, bucket, key) {
		if err != nil {
			return err
		}
		named := file.Key == key || t.recursive && strings.HasPrefix(file.Key, mirror.AsFolder(key))
		if !named || file.Deleted.Before(t.since) || t.id != "" && file.ID != strings.TrimSpace(input.Name(t.id)) {
			continue
		}
		if last != nil && (!t.newestOnly || last.Key != file.Key) {
			visit(*last)
		}
		last = &file
	}
	if last != nil {
		visit(*last)
	}
	return nil
}

// trashReport counts what became of the chosen files.
type trashReport struct {
	Done int64 `json:"done"`
	// Taken names have other files, and Gone files have left the trash since they were listed.
	Taken int64 `json:"taken"`
	Gone  int64 `json:"gone"`
}

// count returns an error that is not one file's own.
func (r *trashReport) count(err error) error {
	switch {
	case err == nil:
		r.Done++
	case errors.Is(err, client.ErrExists):
		r.Taken++
	case errors.Is(err, client.ErrNotFound):
		r.Gone++
	default:
		return err
	}
	return nil
}

func (r *trashReport) leftOut() error {
	switch {
	case r.Taken > 0:
		return &client.Error{Code: client.ErrExists, Message: "other files have some of the names; restore each of those with --to"}
	case r.Gone > 0:
		return fmt.Errorf("%w: %s left the trash meanwhile", errLeftOut, formatCount(r.Gone, "file"))
	}
	return nil
}

func (r *trashReport) describe(w io.Writer, done string) {
	fmt.Fprintf(w, "%d %s", r.Done, done)
	if r.Taken > 0 {
		fmt.Fprintf(w, ", %d left in the trash because the name is taken", r.Taken)
	}
	if r.Gone > 0 {
		fmt.Fprintf(w, ", %d gone meanwhile", r.Gone)
	}
	fmt.Fprintln(w)
}

// workOnTrash does the same to each chosen file, or with --dry-run lists them.
func (a *app) workOnTrash(cmd *cobra.Command, c *client.Client, choice trashChoice, name, done string, work func(context.Context, string, client.Trashed) error) error {
	bucket, key, err := treeNamed(cmd.Context(), c, name)
	if err != nil {
		return err
	} else if key == "" && !choice.recursive {
		return usagef("%s is a whole bucket: add -r, or write %s/KEY", name, bucket)
	}
	var mu sync.Mutex
	var report trashReport
	requests, ctx := errgroup.WithContext(cmd.Context())
	if requests.SetLimit(trashRequests); choice.dryRun {
		requests.SetLimit(1)
		work = func(_ context.Context, bucket string, file client.Trashed) error {
			return a.showTrashed(cmd, bucket, file)
		}
	}
	listErr := choice.each(ctx, c, bucket, key, func(file client.Trashed) {
		requests.Go(func() error {
			err := work(ctx, bucket, file)
			if err != nil && choice.newestOnly && !choice.recursive { // It was the only one.
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			return report.count(err)
		})
	})
	if err = cmp.Or(requests.Wait(), listErr); err == nil && report == (trashReport{}) && key != "" {
		err = &client.Error{Code: client.ErrNotFound, Message: "the trash has no such file"}
	}
	if err != nil {
		return fmt.Errorf("%s/%s: %w", bucket, key, err)
	} else if choice.dryRun {
		return nil
	}
	err = a.print(cmd, report, func(w io.Writer) { report.describe(w, done) })
	if choice.newestOnly { // To a purge, a file that is gone is as good as done.
		err = cmp.Or(err, report.leftOut())
	}
	return err
}

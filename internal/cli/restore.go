package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/localtree"
	"fernhill.example/quarry/internal/restore"
)

// restoreRetryFor is longer than other commands', as a restore keeps a cluster as busy as it can be.
const restoreRetryFor = time.Minute

type restoreRun struct {
	*app
	at            time.Time
	typed, folder string
	overwrite     bool

	// prefix begins with its bucket, and is empty for all buckets. With oneFile it is a whole name.
	prefix  string
	oneFile bool

	buckets restore.Buckets
	counts  map[restore.Result]int64
	damaged bool
	// trail is a bucket in which the backup has files of an audit trail.
	trail string
	// rebuilds is set if all of the backup goes into another cluster than its own.
	rebuilds bool
}

func (a *app) restoreCommand() *cobra.Command {
	r := &restoreRun{app: a, counts: map[restore.Result]int64{}}
	cmd := archiveCommand(&cobra.Command{
		Use:   "restore SOURCE",
		Short: "Bring files back from a backup, into the cluster or a folder",
		Long: `Bring files back with their names, links, times, expiry, tier and metadata, and their buckets'
rules and settings. It deletes nothing, and replaces nothing without --overwrite. To go on after
an interruption, run it again. It names each file that it leaves out: one whose name is taken
(exit code 4), one that damage has cost (8), and one that has expired since (9,
unless all of the backup goes into a new cluster).

` + backupPlaceHelp,
	}, r.run)
	flags := cmd.Flags()
	flags.Var((*pastTime)(&r.at), "at", "take the last point that was finished by this `time`: RFC 3339, a date, or how long ago, such as 2h")
	flags.Var((*onlyOnce)(&r.typed), "prefix", "only the file, folder or bucket of this `NAME`, or with 'BUCKET/PREFIX*' all names that begin so")
	flags.StringVar(&r.folder, "to", "", "write each file as `FOLDER`/BUCKET/KEY, also if it has expired, and need no cluster")
	// --overwrite takes files back to the point in place. It is off because what they gained since is lost. Use it after a
	// mistake has spoilt them (journal/backup.md).
	flags.BoolVar(&r.overwrite, "overwrite", false, "replace the files that are in the way or cannot be read, and the rules and settings of buckets that are restored whole")
	return cmd
}

func (r *restoreRun) run(cmd *cobra.Command, archive *backup.Archive) error {
	ctx, cancel := untilSignal(cmd.Context())
	defer cancel()
	if err := r.readPrefix(); err != nil {
		return err
	}
	spinner := waitProgress(cmd, "reading the index")
	point, err := archive.Point(ctx, r.at)
	if spinner.finish(); err != nil {
		return err
	}
	defer point.Close()
	for _, damage := range point.Damage {
		warnf(cmd, "%v. Files that changed in it may be older, missing, or back from deletion", damage)
		r.damaged = true
	}
	if err := r.settlePrefix(ctx, cmd, point); err != nil {
		return err
	}
	selection := point.SelectNames(r.wants)
	if err := point.Err(); err != nil {
		return err
	}
	for _, name := range point.Unread {
		if r.wants(name) {
			warnf(cmd, "%q: the cluster had lost some of its bytes, so the backup has an older version or none", name)
			r.damaged = true
		}
	}
	if len(selection.Buckets) == 0 && !r.damaged {
		return fmt.Errorf("the point %s has %w of %q. Give --prefix with its bucket, and end it with * for all names that begin so; for a deleted file, give --at a time before the deletion",
			formatPoint(point.Finished), backup.ErrNoPoint, r.typed)
	}
	if err := r.restore(ctx, cmd, selection); err != nil {
		return fmt.Errorf("stopped after %s; the same command goes on from there: %w", formatCount(r.counts[restore.Restored], "name"), err)
	}
	return r.conclude(cmd, point)
}

func (r *restoreRun) readPrefix() error {
	if r.typed == "" {
		return nil
	}
	bucket, keys, err := cutReach(r.typed)
	r.prefix, r.oneFile = bucket+"/"+keys.key, keys.oneFile
	return err
}

// settlePrefix lets a name stand for more than one file only if no file has it.
func (r *restoreRun) settlePrefix(ctx context.Context, cmd *cobra.Command, point *backup.Point) error {
	isFile := func(name string) (bool, error) { return r.isFile(ctx, point, name) }
	if r.oneFile {
		found, err := isFile(r.prefix)
		if !found {
			r.prefix, r.oneFile = r.prefix+"/", false
		}
		return err
	}
	found, err := isStarredFile(cmd, r.typed, isFile)
	if found {
		r.prefix, r.oneFile = r.typed, true
	}
	return err
}

// isFile asks the cluster too before anything there is replaced, as a file that is to be mended may be younger than the point.
func (r *restoreRun) isFile(ctx context.Context, point *backup.Point, name string) (found bool, _ error) {
	found = slices.Contains(point.Unread, name) || len(point.SelectNames(func(other string) bool { return other == name }).Buckets) > 0
	if found || !r.overwrite || r.folder != "" {
		return found, nil
	}
	err := r.withClient(func(c *client.Client) (err error) {
		found, err = clusterHasFile(ctx, c, name)
		return err
	})
	return found, err
}

func (r *restoreRun) wants(name string) bool {
	return name == r.prefix || !r.oneFile && strings.HasPrefix(name, r.prefix)
}

func (r *restoreRun) restore(ctx context.Context, cmd *cobra.Command, selection *backup.Selection) error {
	existing := restore.Keep
	if r.overwrite {
		existing = restore.Overwrite
	}
	if r.folder != "" {
		tree, err := localtree.Open(r.folder)
		if err != nil {
			return err
		}
		return errors.Join(r.restoreFiles(ctx, cmd, selection, restore.IntoFolder(tree, existing)), tree.Close())
	}
	options := r.clientOptions()
	if !cmd.Flags().Changed("retry-for") {
		options.RetryFor = restoreRetryFor
	}
	return r.withClientOf(options, func(c *client.Client) error {
		buckets, err := r.restoreBuckets(ctx, cmd, c, selection)
		if err != nil {
			return err
		}
		policy := existing.Policy()
		r.buckets, policy.Refuse, policy.Exposes = buckets, buckets.Refuse, buckets.Exposes
		if err := r.restoreFiles(ctx, cmd, selection, restore.IntoClusterBy(c, policy)); err != nil {
			return err
		}
		if err := buckets.Finish(ctx, c, func(bucket restore.Outcome) { r.failBucket(cmd, bucket) }); err != nil || r.trail == "" {
			return err
		}
		warnIfTrailIsOff(cmd, c, "the backup has files of one in "+r.trail+", but does not carry the setting")
		return nil
	})
}

func (r *restoreRun) failBucket(cmd *cobra.Command, bucket restore.Outcome) {
	warnf(cmd, "bucket %s: %v", bucket.Name, bucket.Err)
	r.counts[restore.Failed]++
}

// restoreBuckets brings back no rule or public prefix that someone may have removed, unless it is told to, and says what it sets.
func (r *restoreRun) restoreBuckets(ctx context.Context, cmd *cobra.Command, c *client.Client, selection *backup.Selection) (restore.Buckets, error) {
	cluster, err := copying.Identify(ctx, c)
	if err != nil {
		return nil, err
	}
	if err := selection.PrepareFor(cluster); err != nil {
		return nil, err
	}
	r.rebuilds = r.prefix == "" && cluster.ID != selection.Cluster
	buckets, err := restore.MakeBuckets(ctx, c, selection.Buckets, func(bucket string) restore.Existing {
		switch whole := r.prefix == "" || r.prefix == bucket+"/"; {
		case whole && r.overwrite:
			return restore.Overwrite
		case cluster.ID != selection.Cluster && (whole || bucket == client.DefaultBucket):
			return restore.Keep
		}
		return restore.KeepEvenIfBare
	})
	warnOfSlidingRules(cmd, "as the backup is of an earlier version", buckets.InForce(selection.SlidRules))
	for _, bucket := range buckets.Sorted() {
		switch document := selection.Buckets[bucket.Name]; {
		case bucket.Result == restore.Failed:
			r.failBucket(cmd, bucket)
		case bucket.Result == restore.Taken:
			warnf(cmd, "bucket %s keeps its rules and settings, which differ from the backup's", bucket.Name)
		case bucket.Result == restore.Restored && (r.overwrite || !restore.IsBare(document)):
			warnf(cmd, "bucket %s has the backup's rules and settings: %.1000s; any other, such as a trash or a quota, ends", bucket.Name, []byte(document))
		}
	}
	return buckets, err
}

// leftOut is how --json names a file that was not restored.
type leftOut struct {
	Name   string         `json:"name"`
	Result restore.Result `json:"result"`
	Reason string         `json:"reason"`
}

func (r *restoreRun) restoreFiles(ctx context.Context, cmd *cobra.Command, selection *backup.Selection, target restore.Target) (printErr error) {
	bar := transferProgress(cmd, "restoring", selection.Bytes)
	defer bar.finish()
	err := selection.Restore(ctx, target, bar.add, func(o restore.Outcome) {
		r.counts[o.Result]++
		if r.buckets.Note(o); entry.IsAuditFile(o.Name) {
			r.trail = entry.BucketOf(o.Name)
		}
		left := leftOut{Name: o.Name, Result: o.Result}
		switch o.Result {
		case restore.Restored, restore.Present:
			return
		case restore.Taken:
			left.Reason = "another file has this name"
		case restore.Expired:
			left.Reason = "its life has ended since; --to FOLDER brings it"
		case restore.Failed:
			left.Reason, r.damaged = o.Err.Error(), r.damaged || errors.Is(o.Err, backup.ErrDamaged)
		}
		printErr = cmp.Or(printErr, r.print(cmd, left, func(w io.Writer) { fmt.Fprintf(w, "%s %q: %s\n", left.Result, left.Name, left.Reason) }))
	})
	return cmp.Or(err, printErr)
}

func (r *restoreRun) conclude(cmd *cobra.Command, point *backup.Point) error {
	summary := map[string]any{"point": point.Finished, "began": point.Began}
	var parts []string
	for _, result := range []restore.Result{restore.Restored, restore.Present, restore.Taken, restore.Expired, restore.Failed} {
		if summary[string(result)] = r.counts[result]; result == restore.Restored || r.counts[result] > 0 {
			parts = append(parts, fmt.Sprint(r.counts[result], " ", result))
		}
	}
	switch err := r.print(cmd, summary, func(w io.Writer) {
		fmt.Fprintf(w, "point %s: %s\n", formatPoint(point.Finished), strings.Join(parts, ", "))
	}); {
	case err != nil:
		return err
	case r.damaged:
		return fmt.Errorf("the backup is %w; an earlier point may have the files that it costs", backup.ErrDamaged)
	case r.counts[restore.Failed] > 0:
		return fmt.Errorf("%s could not be restored", formatCount(r.counts[restore.Failed], "name"))
	case r.counts[restore.Taken] > 0:
		return &client.Error{Code: client.ErrExists, Message: "other files have some of the names; --overwrite replaces them"}
	case r.rebuilds && r.counts[restore.Restored]+r.counts[restore.Present] > 0: // The lost cluster would not have its expired files either.
	case r.counts[restore.Expired] > 0:
		return fmt.Errorf("%w: the life of %s has ended since; --to FOLDER brings them", errLeftOut, formatCount(r.counts[restore.Expired], "name"))
	}
	return nil
}

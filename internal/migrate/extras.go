package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/restore"
)

var (
	errIncomplete = errors.New("is only here, and stays until all files have been copied, as it may be the former name of one")
	errNoCopy     = errors.New("is only here, and stays, as it is no unchanged copy from this source")
)

// extras are the names that the source lacks, by bucket. A bucket that it lacks is there even if it is empty.
type extras map[string][]extra

type extra struct {
	key    string
	judged client.Content
}

func (c *copier) findExtras(ctx context.Context) (extras, error) {
	buckets, err := c.to.Buckets(ctx)
	found := extras{}
	for _, bucket := range buckets {
		if err == nil {
			found[bucket], err = c.findExtraNames(ctx, bucket)
		}
	}
	return found, err
}

// findExtraNames goes through both listings at once, as they have the same order. The target keeps its own audit trail.
func (c *copier) findExtraNames(ctx context.Context, bucket string) (found []extra, _ error) {
	next, stop := iter.Pull2(c.from.client.List(ctx, bucket, ""))
	defer stop()
	if !slices.Contains(c.from.buckets, bucket) {
		stop()
	}
	theirs, err, more := next()
	for ours, ownErr := range c.to.List(ctx, bucket, "") {
		for err == nil && more && theirs.Key < ours.Key {
			theirs, err, more = next()
		}
		if err := cmp.Or(ownErr, fromSource(err)); err != nil {
			return nil, err
		}
		if (!more || theirs.Key != ours.Key) && !entry.IsAuditFile(bucket+"/"+ours.Key) {
			found = append(found, extra{ours.Key, copying.ContentOf(&ours)})
			c.account.vacate(bucket + "/" + ours.Key)
		}
	}
	return found, nil
}

// settleExtras names or deletes them, but for those that the source has got again.
func (c *copier) settleExtras(ctx context.Context, found extras) error {
	for _, bucket := range slices.Sorted(maps.Keys(found)) {
		settle := c.clearBucket
		if slices.Contains(c.from.buckets, bucket) {
			settle = c.clearNames
		}
		isBack := func(name extra) bool { return c.account.hasReported(bucket + "/" + name.key) }
		if err := settle(ctx, bucket, slices.DeleteFunc(found[bucket], isBack)); err != nil {
			return err
		}
	}
	return nil
}

func (c *copier) clearNames(ctx context.Context, bucket string, names []extra) error {
	for _, name := range names {
		outcome, err := c.settleExtra(ctx, bucket, name)
		if err != nil {
			return err
		} else if copying.IsAny(outcome.Err, errNoCopy, copying.ErrSpared) {
			outcome.Result = restore.Failed
		}
		if outcome.Result != Deleted {
			c.buckets.NoteStale(outcome.Name)
		}
		c.report.Outcome(outcome)
	}
	return nil
}

// clearBucket is for a bucket that the source lacks. That may have deleted it, or never have had it. So it goes only if all that it had were copies.
func (c *copier) clearBucket(ctx context.Context, bucket string, names []extra) error {
	results := map[restore.Result]bool{}
	for _, name := range names {
		outcome, err := c.settleExtra(ctx, bucket, name)
		if err != nil {
			return err
		}
		results[outcome.Result] = true
		c.report.Outcome(outcome)
	}
	outcome := restore.Outcome{Name: bucket, Result: Extra, Err: errors.New("this bucket is only here")}
	if results[Deleted] && !results[Extra] {
		err := deleteBucket(ctx, c.Target, bucket)
		if err == nil {
			return nil
		}
		outcome.Err = fmt.Errorf("this bucket is only here, and could not be deleted, as happens while its trash has files: %w", err)
	}
	c.report.Outcome(outcome)
	return nil
}

func (c *copier) settleExtra(ctx context.Context, bucket string, listed extra) (restore.Outcome, error) {
	file := c.to.File(bucket, listed.key)
	outcome := restore.Outcome{Name: file.String(), Result: Extra}
	switch {
	case !c.Delete:
		return outcome, nil
	case c.incomplete:
		outcome.Err = errIncomplete
		return outcome, nil
	case !c.sourceHasFiles, !slices.Contains(c.from.buckets, bucket): // The first is how it looks if the two clusters were mixed up.
		found, err := describeAll(ctx, c.to, []string{outcome.Name}, client.Wanted{})
		if err != nil || !c.isCopy(found[0]) {
			outcome.Err = errNoCopy
			return outcome, err
		}
	}
	switch err := copying.Delete(ctx, file, listed.judged); {
	case err == nil, errors.Is(err, client.ErrNotFound):
		outcome.Result = Deleted
	case errors.Is(err, copying.ErrSpared):
		outcome.Err = err
	default:
		return outcome, err
	}
	return outcome, nil
}

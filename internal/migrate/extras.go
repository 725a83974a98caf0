package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/restore"
)

var (
	errIncomplete = errors.New("is only here, and stays until all files have been copied, as it may be the former name of one")
	errNoCopy     = errors.New("is only here, and stays, as it is no unchanged copy from this source")
)

// findExtras names or deletes what the source lacks.
func (c *copier) findExtras(ctx context.Context) error {
	buckets, err := c.to.Buckets(ctx)
	for _, bucket := range buckets {
		if err != nil {
			break
		} else if slices.Contains(c.from.buckets, bucket) {
			err = c.findExtraNames(ctx, bucket)
		} else {
			err = c.clearBucket(ctx, bucket)
		}
	}
	return err
}

// findExtraNames goes through both listings at once, as they have the same order.
func (c *copier) findExtraNames(ctx context.Context, bucket string) error {
	next, stop := iter.Pull2(c.from.client.List(ctx, bucket, ""))
	defer stop()
	theirs, err, more := next()
	for ours, ownErr := range c.to.List(ctx, bucket, "") {
		for err == nil && more && theirs.Key < ours.Key {
			theirs, err, more = next()
		}
		if err := cmp.Or(ownErr, fromSource(err)); err != nil {
			return err
		}
		if more && theirs.Key == ours.Key {
			continue
		}
		outcome, err := c.settleExtra(ctx, bucket, &ours)
		if err != nil {
			return err
		} else if copying.IsAny(outcome.Err, errNoCopy, copying.ErrSpared) {
			outcome.Result = restore.Failed
		}
		c.report.Outcome(outcome)
	}
	return nil
}

// clearBucket is for a bucket that the source lacks. That may have deleted it, or never have had it. So it goes only if all that it had were copies.
func (c *copier) clearBucket(ctx context.Context, bucket string) error {
	results := map[restore.Result]bool{}
	for ours, err := range c.to.List(ctx, bucket, "") {
		if err != nil {
			return err
		}
		outcome, err := c.settleExtra(ctx, bucket, &ours)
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

func (c *copier) settleExtra(ctx context.Context, bucket string, listed *client.Entry) (restore.Outcome, error) {
	file := c.to.File(bucket, listed.Key)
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
	switch err := copying.Delete(ctx, file, copying.ContentOf(listed)); {
	case err == nil, errors.Is(err, client.ErrNotFound):
		outcome.Result = Deleted
	case errors.Is(err, copying.ErrSpared):
		outcome.Err = err
	default:
		return outcome, err
	}
	return outcome, nil
}

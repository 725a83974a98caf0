package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/restore"
)

const (
	// pageNames gives restore.Run enough small files for all its batches.
	pageNames = 8192
	atOnce    = 32
)

// ErrWriters concerns a source that cannot be asked for a file by its id. Listings miss a file that is renamed behind them.
var ErrWriters = errors.New("the source's release cannot show a file that is renamed during a run: stop its writers, and run this with --writers-stopped")

// Options are what the operator may choose.
type Options struct {
	// Overwrite replaces the rules and the files that differ. A file that was written later than the source's always stays.
	Overwrite bool
	// Delete removes the names that the source lacks. Of a bucket that it lacks, only the copies go.
	Delete bool
	// Quick compares no bytes of the files that are noted as copies of these very versions.
	Quick bool
	// Target describes the cluster that is written to, as only its S3 endpoint deletes a bucket.
	Target client.Cluster
	// WritersStopped is the operator's word that nothing changes the source. One without exports cannot be followed otherwise.
	WritersStopped bool
}

// The results beyond those of package restore, whose Restored and Present here mean that the file was also verified.
const (
	// Newer means that the name has a file that was written later than the source's.
	Newer restore.Result = "newer"
	// Extra and Deleted are names that the source lacks.
	Extra   restore.Result = "extra"
	Deleted restore.Result = "deleted"
)

// Reporter hears of a run, one call at a time.
type Reporter interface {
	// Outcome is called for each name, and for a bucket whose rules or settings were left as they are.
	Outcome(restore.Outcome)
	// Omission names something that the copy lacks. The subject is empty if that holds for the whole cluster.
	Omission(what Omission, subject string)
}

// An Omission is a kind of thing that cannot be carried over, in words for the operator.
type Omission string

// The omissions. The last three come of what the earlier releases do not show.
const (
	Identities  Omission = "file ids, versions, ETags other than S3's, idempotency keys, unfinished uploads, shared URLs, the status of backups and the keys of cluster.json"
	AccessKeys  Omission = `access keys: make them again with "quarry key create"`
	Trash       Omission = "the deleted files in the trash of these buckets: restore those in the source that you want, and run this again"
	AuditTrail  Omission = `the audit trail in this bucket: it gets no new lines, and any key that writes there can change its files, until you run "quarry audit --to BUCKET"`
	Details     Omission = "times of creation, fractions of seconds, whether a request or a rule has set an expiry, and S3's checksums and part boundaries, as the source's release does not show them"
	Anchors     Omission = `whether a request has set an expiry, and whether that moves with each write: these expire at the moment that they would now, and each write puts that off, until "quarry expire" says otherwise`
	RuleAnchors Omission = `that the lifetimes of these rules count from a file's creation: they count from its last write, until "quarry bucket rule --anchor created" says otherwise`
	GuestRules  Omission = "whether these links from other buckets were made by a rename: they count as renamed, so their own buckets' rules can keep the files, but not end them"
)

// copier is one run.
type copier struct {
	Options
	from   *Source
	to     *client.Client
	report Reporter
	// partial holds, by their ids, the files of which the listing has yet to bring some names.
	partial map[string]*original
	// postponed are names that have left their files since they were listed.
	postponed []string
	account   *account
	buckets   restore.Buckets
	// checks has an element for each call of checkDisplaced that is reading.
	checks chan struct{}
	// mends says that the copies need [copying.Mended].
	mends bool
	// incomplete says that some file has not been copied.
	sourceHasFiles, incomplete bool
}

// Run copies all buckets and files. An error ends it; what concerns one file is only reported.
func Run(ctx context.Context, from *Source, to *client.Client, options Options, report Reporter) error {
	c := &copier{Options: options, from: from, to: to, report: report, partial: map[string]*original{}, checks: make(chan struct{}, atOnce)}
	own, err := copying.Identify(ctx, to)
	if err != nil {
		return err
	} else if own.ID == from.id {
		return errors.New("the source is this very cluster: name the new one with --cluster")
	} else if options.Delete && from.MayHideFiles(options) {
		return fmt.Errorf("%w. Until then --delete is refused, as it could remove the only copy of such a file", ErrWriters)
	}
	if from.earlier == nil { // Those releases took no bulk requests.
		restore.CarryPipelines(from.documents, own.Version)
	}
	slid := restore.SlideRules(from.documents, from.version, own.Version)
	c.mends = copying.SkipsMending(from.version)
	if c.account, err = from.openAccount(ctx); err != nil {
		return err
	}
	if err := c.nameOmissions(ctx); err != nil {
		return err
	}
	// They all come first, as a file may have names in several.
	if err := c.makeBuckets(ctx); err != nil {
		return err
	}
	for _, prefix := range c.buckets.InForce(slid) {
		report.Omission(RuleAnchors, prefix)
	}
	if err := c.copyListed(ctx); err != nil {
		return err
	}
	// An extra name may be the former one of a file, so it goes only once that has been followed.
	extras, err := c.findExtras(ctx)
	if err != nil {
		return err
	}
	if err := c.followRenames(ctx); err != nil {
		return err
	}
	if err := c.settleExtras(ctx, extras); err != nil {
		return err
	}
	if err := c.buckets.Reconsider(ctx, from.client, from.readings); err != nil {
		return fromSource(err)
	}
	return c.buckets.Finish(ctx, to, report.Outcome)
}

func (c *copier) nameOmissions(ctx context.Context) error {
	c.report.Omission(Identities, "")
	if !c.from.exports() {
		c.report.Omission(Details, "")
	}
	for _, bucket := range c.from.buckets {
		for _, err := range c.from.client.Trash(ctx, bucket, "") {
			if err == nil {
				c.report.Omission(Trash, bucket)
			} else if !errors.Is(err, client.ErrNotFound) { // That is the answer of a release that has no trash.
				return fromSource(err)
			}
			break
		}
	}
	if err := c.nameLostTrail(ctx); err != nil {
		return err
	}
	keys, err := c.from.client.Keys(ctx)
	for _, key := range keys {
		c.report.Omission(AccessKeys, cmp.Or(key.Name, key.ID))
	}
	return fromSource(err)
}

func (c *copier) nameLostTrail(ctx context.Context) error {
	theirs, err := c.from.client.AuditBucket(ctx)
	if errors.Is(err, client.ErrNotFound) { // That is the answer of a release that has no trail.
		return nil
	} else if err != nil || theirs == "" {
		return fromSource(err)
	}
	ours, err := c.to.AuditBucket(ctx)
	if err == nil && ours != theirs {
		c.report.Omission(AuditTrail, theirs)
	}
	return err
}

func (c *copier) copyListed(ctx context.Context) error {
	for names, err := range c.from.pages(ctx) {
		if err != nil {
			return fromSource(err)
		}
		found, err := c.from.describe(ctx, names)
		if err != nil {
			return fromSource(err)
		}
		whole, err := c.gatherLinks(ctx, found)
		if err != nil {
			return err
		}
		if err := c.copyFiles(ctx, whole); err != nil {
			return err
		}
	}
	return nil
}

func each(ctx context.Context, count int, work func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range count {
		group.Go(func() error { return work(ctx, i) })
	}
	return group.Wait()
}

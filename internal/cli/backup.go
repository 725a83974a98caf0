package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup"
	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/internal/copying"
)

const (
	// A backup is overdue after these times, unless a flag says otherwise. The first allows for a daily one.
	overdueOnce, overdueFollowing = 26 * time.Hour, 10 * time.Minute
	// failedRoundPause is how soon --follow tries again.
	failedRoundPause = 5 * time.Second
)

type backupRun struct {
	*app
	place             backupPlace
	follow, full      bool
	interval, overdue time.Duration
}

func (a *app) backupCommand() *cobra.Command {
	b := &backupRun{app: a}
	cmd := &cobra.Command{
		Use:   "backup DEST",
		Short: "Copy what has changed in the cluster to a backup",
		Long: `Copy all files, with their names and attributes, and the buckets' rules and settings. After the
first time it copies only what has changed. Each run adds a point that "quarry restore" can
go back to. One that is killed loses nothing, and the next goes on where it was.

` + backupPlaceHelp,
		Args: cobra.ExactArgs(1),
		RunE: a.connected(b.run),
	}
	b.place.addFlags(cmd)
	flags := cmd.Flags()
	// --follow keeps the backup within about a minute of the cluster. It is off because the command then never ends, and
	// its reads compete with appends. Use it for a live archive (journal/backup.md, journal/change-feed.md).
	flags.BoolVar(&b.follow, "follow", false, "keep running, and outlast any failure of the cluster or of DEST")
	flags.DurationVar(&b.interval, "interval", 20*time.Second, "with --follow, the time from the start of one round to that of the next")
	// --full makes a point that needs no earlier bytes. It is off because it reads and stores everything again. Use it in
	// the two cases of its help (journal/backup.md).
	flags.BoolVar(&b.full, "full", false, "copy everything again: after damage, or to go on with another cluster")
	flags.DurationVar(&b.overdue, "overdue-after", 0, "the lag from which the status and the alerts call this backup overdue (default 26h; with --follow, 10m plus the interval)")
	cmd.AddCommand(a.backupPointsCommand(), a.backupVerifyCommand(), a.backupPruneCommand(), a.backupForgetCommand())
	return cmd
}

func (b *backupRun) run(cmd *cobra.Command, c *client.Client, args []string) error {
	if cmd.Flags().Changed("interval") && (!b.follow || b.interval == 0) {
		return usagef("--interval goes with --follow, and is above zero")
	}
	// A guessed verb, as in "quarry backup list", must not copy the whole cluster into a new folder of that name.
	if _, err := os.Stat(args[0]); err != nil && args[0] != "" && !strings.Contains(args[0], "/") {
		return usagef("%.80q is neither a verb of backup nor a folder. To begin a backup in a new folder, give its path, such as %.80q", args[0], "./"+args[0])
	}
	if b.overdue == 0 && b.follow {
		b.overdue = overdueFollowing + b.interval
	}
	ctx, cancel := untilSignal(cmd.Context())
	defer cancel()
	s, key, err := b.place.resolve(args[0])
	if err != nil {
		return err
	}
	if _, err := copying.Identify(ctx, c); err != nil && !b.outlasts(ctx, err, s, key) { // A wrong token, address or version leaves nothing behind.
		return err
	}
	if err := b.checkPlace(ctx, cmd, c, s, key); err != nil {
		return err
	}
	archive, err := backup.OpenOrCreate(ctx, s, key)
	if err != nil {
		return err
	}
	if err := refuseOwnBucket(ctx, c, s, archive.ID); err != nil {
		return err
	}
	job := &backup.Job{Archive: archive, Client: c, RetryFor: b.retryFor, Full: b.full, Warn: func(err error) { warnf(cmd, "%v", err) }}
	defer job.Close()
	defer func() { job.Client.Close() }()
	for {
		next := time.Now().Add(b.interval)
		err := b.round(ctx, cmd, job)
		switch {
		case errors.Is(err, backup.ErrOtherCluster):
			return fmt.Errorf("%s: %w. Restore from it if that is still to do; then name another place, or go on here with --full", archive, err)
		case !b.follow:
			return err
		case err == nil || errors.Is(err, client.ErrDataLost):
			job.SkipIdle = true
		case ctx.Err() == nil:
			warnf(cmd, "this round failed, and is tried again: %v", err)
			b.reconnect(cmd, job)
			next = time.Now().Add(min(b.interval, failedRoundPause))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Until(next)):
		}
	}
}

func reportedTarget(place fmt.Stringer) string {
	host, _ := os.Hostname() // The place alone will do.
	return place.String() + " from " + host
}

// checkPlace keeps a service from beginning a new backup beneath the mount point of a disk that is missing.
func (b *backupRun) checkPlace(ctx context.Context, cmd *cobra.Command, c *client.Client, s store.Store, key *backup.Key) error {
	if _, err := backup.Open(ctx, s, key); !errors.Is(err, backup.ErrNoPoint) {
		return err
	} else if b.full {
		return nil
	}
	status, err := c.Status(ctx)
	for _, earlier := range status.Backups {
		if earlier.Target != reportedTarget(s) {
			continue
		}
		away := fmt.Sprintf("%s no longer has the backup %s, so check that its disk is mounted", s, earlier.ID)
		if b.follow {
			return fmt.Errorf(`%s. To begin a new one there, first run "quarry backup forget %s"`, away, earlier.ID)
		}
		warnf(cmd, "%s; a new one is begun", away)
	}
	return err
}

// reconnect reads cluster.json again, because a rotation or a change of gateways may have outdated the job's client.
func (b *backupRun) reconnect(cmd *cobra.Command, job *backup.Job) {
	fresh, err := b.newClient(b.clientOptions())
	if err != nil {
		warnf(cmd, "%v", err)
		return
	}
	job.Client.Close()
	job.Client = fresh
}

// outlasts reports whether a failure at the start is only an outage to --follow. It is if the place already has a backup.
func (b *backupRun) outlasts(ctx context.Context, failure error, s store.Store, key *backup.Key) bool {
	if !b.follow || !errors.Is(failure, client.ErrUnavailable) && !errors.Is(failure, client.ErrOverloaded) {
		return false
	}
	_, err := backup.Open(ctx, s, key)
	return err == nil
}

func (b *backupRun) round(ctx context.Context, cmd *cobra.Command, job *backup.Job) error {
	bar, began := transferProgress(cmd, "backing up", 0), time.Now()
	job.Progress = bar.set
	summary, err := job.Round(ctx)
	if bar.finish(); err != nil {
		return err
	}
	for _, name := range summary.Unread {
		warnf(cmd, "%q: the cluster has lost some of its bytes; the backup keeps its last good version, if it has one", name)
	}
	if err := job.Client.ReportBackup(ctx, job.Archive.ID, client.BackupReport{
		Target: reportedTarget(job.Archive), LagSeconds: time.Since(began).Seconds(), OverdueAfterSeconds: cmp.Or(b.overdue, overdueOnce).Seconds(),
	}); err != nil && ctx.Err() == nil {
		warnf(cmd, "the backup is saved, but the cluster's status does not know of it: %v", err)
	}
	if b.follow && job.SkipIdle && summary.ChangedFiles == 0 {
		return nil
	}
	err = b.print(cmd, summary, func(w io.Writer) {
		fmt.Fprintf(w, "point %s: %s, %d changed; read %s and sent %s in %s\n", formatPoint(summary.Point), formatCount(summary.Files, "file"),
			summary.ChangedFiles, formatBytes(summary.ReadBytes), formatBytes(summary.SentBytes), time.Since(began).Round(time.Millisecond))
	})
	if err == nil && len(summary.Unread) > 0 {
		return fmt.Errorf("%s could not be read: %w", formatCount(int64(len(summary.Unread)), "file"), client.ErrDataLost)
	}
	return err
}

// formatPoint is exact, so that --at can take it.
func formatPoint(finished time.Time) string { return finished.UTC().Format("2006-01-02T15:04:05.000Z") }

// refuseOwnBucket catches a backup into the cluster itself, which would be lost with it, and back itself up without end.
func refuseOwnBucket(ctx context.Context, c *client.Client, s store.Store, backupID string) error {
	s3, isS3 := s.(*store.S3)
	if !isS3 {
		return nil
	}
	reader, err := c.File(s3.Bucket, s3.Prefix+backup.LabelName).Open(ctx)
	if err != nil {
		return nil // It has no such file, or the first round meets the same trouble.
	}
	defer reader.Close()
	label, _ := io.ReadAll(io.LimitReader(reader, 1<<10))
	if bytes.Contains(label, []byte(backupID)) {
		return fmt.Errorf("%s lies in the very cluster that is to be backed up", s)
	}
	return nil
}

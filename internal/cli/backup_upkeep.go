package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup"
)

func (a *app) backupPointsCommand() *cobra.Command {
	return archiveCommand(&cobra.Command{
		Use:   "points DEST",
		Short: "List the points of a backup, oldest first",
	}, func(cmd *cobra.Command, archive *backup.Archive) error {
		points, err := archive.Points(cmd.Context())
		for _, point := range points {
			err = errors.Join(err, a.print(cmd, map[string]time.Time{"point": point}, func(w io.Writer) { fmt.Fprintln(w, formatPoint(point)) }))
		}
		return err
	})
}

func (a *app) backupVerifyCommand() *cobra.Command {
	return archiveCommand(&cobra.Command{
		Use:   "verify DEST",
		Short: "Read all of a backup, and name the files that any damage costs",
		Long: `Read, decrypt and decompress all that a backup's points need, and change nothing. It needs no
cluster. Damage gives exit code 8; "quarry backup --full" then makes a sound point.`,
	}, func(cmd *cobra.Command, archive *backup.Archive) error {
		bar := transferProgress(cmd, "verifying", 0)
		verdict, err := archive.Verify(cmd.Context(), bar.set)
		if bar.finish(); err != nil {
			return err
		}
		err = a.print(cmd, verdict, func(w io.Writer) {
			for _, damage := range verdict.Damage {
				fmt.Fprintln(w, damage)
			}
			for _, name := range verdict.Lost {
				fmt.Fprintf(w, "lost: %q\n", name)
			}
			for _, name := range verdict.LostEarlier {
				fmt.Fprintf(w, "lost in older points: %q\n", name)
			}
			fmt.Fprintf(w, "%s in %s; %s damaged\n", formatCount(int64(verdict.Points), "point"), formatBytes(verdict.Bytes), formatCount(int64(len(verdict.Damage)), "object"))
		})
		if err == nil && len(verdict.Damage) > 0 {
			return fmt.Errorf("%s is %w", archive, backup.ErrDamaged)
		}
		return err
	})
}

func (a *app) backupPruneCommand() *cobra.Command {
	var keep backup.Retention
	var dryRun bool
	cmd := archiveCommand(&cobra.Command{
		Use:   "prune DEST",
		Short: "Drop a backup's old points, and delete what only they need",
		Long: `Drop the points that neither flag keeps, and delete the packs that only those need. The newest
point always stays. It needs no cluster, may run beside a backup, and may be killed.`,
	}, func(cmd *cobra.Command, archive *backup.Archive) error {
		plan, err := archive.PlanPrune(cmd.Context(), keep)
		if err == nil && !dryRun {
			plan, err = archive.Prune(cmd.Context(), plan)
		}
		if err != nil {
			return err
		}
		return a.print(cmd, plan, func(w io.Writer) {
			dropped := formatCount(int64(plan.DroppedPoints), "point")
			if dryRun {
				fmt.Fprintf(w, "would drop %s, and keep %d from %s on\n", dropped, plan.KeptPoints, formatPoint(plan.Oldest))
				return
			}
			fmt.Fprintf(w, "dropped %s and %s, and kept %d from %s on\n", dropped, formatCount(int64(plan.DeletedPacks), "pack"), plan.KeptPoints, formatPoint(plan.Oldest))
		})
	})
	cmd.Flags().DurationVar(&keep.Within, "keep", 0, "keep what it takes to restore as of any time in this span, such as 30d")
	cmd.Flags().IntVar(&keep.Last, "keep-last", 0, "keep so many of the newest points")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only say what would be dropped")
	cmd.MarkFlagsOneRequired("keep", "keep-last")
	return cmd
}

func (a *app) backupForgetCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "forget ID",
		Short: "Take a backup that has ended out of the status and the alerts; it stays as it is",
		Args:  cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.ForgetBackup(cmd.Context(), args[0])
		}),
	}
}

func describeBackups(w io.Writer, status client.Status) {
	if len(status.Backups) == 0 && status.SilentShards == 0 {
		fmt.Fprintln(w, "\nno backup has been made (see \"quarry backup\")")
	}
	for _, b := range status.Backups {
		fmt.Fprintf(w, "\nbackup %s to %q\n  lag\t%s", b.ID, b.Target, formatSeconds(b.LagSeconds))
		if b.Overdue {
			fmt.Fprintf(w, `, OVERDUE: run it again, or end it with "quarry backup forget %s"`, b.ID)
		}
		fmt.Fprintln(w)
	}
}

package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) reclaimCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reclaim",
		Short: "Remove all deleted bytes from the disks now",
		Long: `Rewrite every slab that still has bytes which were deleted, overwritten or have
expired, and wait until each store has confirmed that they are gone. The cluster
does the same by itself within 90 days. It goes on if you stop waiting. A trash
and backups keep what they have.`,
		Args: cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			if err := c.Reclaim(cmd.Context()); err != nil {
				return err
			}
			progress, err := awaitReclaiming(cmd, c)
			if err != nil {
				return err
			}
			return a.printReclaiming(cmd, progress)
		}),
	}
	cmd.AddCommand(&cobra.Command{
		Use: "status", Short: "Show how far the last reclaim has come", Args: cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			progress, err := c.Reclaiming(cmd.Context())
			if err != nil {
				return err
			}
			return a.printReclaiming(cmd, progress)
		}),
	})
	return cmd
}

func awaitReclaiming(cmd *cobra.Command, c *client.Client) (client.Reclaiming, error) {
	spinner := waitProgress(cmd, "rewriting the slabs with deleted bytes")
	defer spinner.finish()
	for said := ""; ; {
		began := time.Now()
		progress, err := c.Reclaiming(cmd.Context())
		if err != nil || progress.Done {
			return progress, err
		} else if progress.Paused && progress.MovingBytes > 0 {
			return progress, errors.New(`repacking is paused, so the deleted bytes go only after "quarry repack resume"`)
		}
		if progress.WaitsFor != "" && progress.WaitsFor != said {
			fmt.Fprintf(cmd.ErrOrStderr(), "Waiting for %s.\n", progress.WaitsFor)
		}
		said = progress.WaitsFor
		select {
		case <-time.After(time.Second + 10*time.Since(began)): // Each look reads all holds.
		case <-cmd.Context().Done():
			return progress, cmd.Context().Err()
		}
	}
}

func (a *app) printReclaiming(cmd *cobra.Command, progress client.Reclaiming) error {
	return a.print(cmd, progress, func(w io.Writer) {
		asked := progress.AskedAt.Format(time.RFC3339)
		switch {
		case progress.AskedAt.IsZero():
			fmt.Fprintln(w, `Nobody has run "quarry reclaim".`)
		case progress.Done:
			fmt.Fprintf(w, "All that was deleted by %s is gone from the stores.\n", asked)
		case progress.Slabs == 0:
			fmt.Fprintf(w, "What was deleted by %s may still lie on the stores.\n", asked)
		default:
			fmt.Fprintf(w, "What was deleted by %s may still lie in %s, with %s to move.\n", asked, formatCount(progress.Slabs, "slab"), formatBytes(progress.MovingBytes))
		}
		if progress.WaitsFor != "" {
			fmt.Fprintf(w, "It waits for %s.\n", progress.WaitsFor)
		}
	})
}

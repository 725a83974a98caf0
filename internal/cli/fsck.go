package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) fsckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "fsck",
		Short: "Compare the metadata with what the stores hold; change nothing",
		Long: `Compare the metadata with what the stores hold, and change nothing. Chunks that are
missing, short-lived or under-replicated give exit code 8. Orphans and dead bytes
do not: the cluster reclaims them by itself.`,
		Args: cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			spinner := waitProgress(cmd, "checking")
			report, err := c.Fsck(cmd.Context())
			spinner.finish()
			if err != nil {
				return err
			}
			err = a.print(cmd, report, func(w io.Writer) { describeFsck(w, report) })
			if err == nil && report.MissingChunks+report.ShortLivedChunks+report.UnderReplicatedChunks > 0 {
				return errUnhealthy
			}
			return err
		}),
	}
}

func describeFsck(w io.Writer, report client.FsckReport) {
	fmt.Fprintf(w, "files\t%d\n", report.Files)
	fmt.Fprintf(w, "missing chunks\t%d\n", report.MissingChunks)
	fmt.Fprintf(w, "short-lived chunks\t%d\n", report.ShortLivedChunks)
	fmt.Fprintf(w, "under-replicated chunks\t%d\n", report.UnderReplicatedChunks)
	fmt.Fprintf(w, "orphans\t%d", report.OrphanChunks)
	if report.OrphanChunks > 0 {
		fmt.Fprintf(w, " (%s, the oldest for %s)", formatBytes(report.OrphanBytes), formatSeconds(float64(report.OldestOrphanSeconds)))
	}
	fmt.Fprintf(w, "\ndead\t%s\n", formatBytes(report.DeadBytes))
	fmt.Fprintf(w, "kept for readers\t%s\n", formatBytes(report.PinnedBytes))
}

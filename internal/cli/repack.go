package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) repackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repack NAME...",
		Short: "Merge files' pieces now; pause or resume background repacking",
		Long: `Merge files' pieces now, and wait until that is done. The cluster does the same by
itself in the background; this works also while that is paused.`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.completeName,
		RunE:              a.forEachFile(a.repack),
	}
	control := func(use, short string, send func(*client.Client, context.Context) error) *cobra.Command {
		return &cobra.Command{
			Use: use, Short: short, Args: cobra.NoArgs,
			RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
				return send(c, cmd.Context())
			}),
		}
	}
	cmd.AddCommand(
		control("pause", "Stop background repacking", (*client.Client).PauseRepacking),
		control("resume", "Start background repacking again", (*client.Client).ResumeRepacking),
	)
	return cmd
}

func (a *app) repack(cmd *cobra.Command, file client.File) error {
	before, err := file.Stat(cmd.Context())
	if err != nil {
		return err
	}
	spinner := waitProgress(cmd, fmt.Sprintf("repacking %d pieces of %s", before.Extents, file))
	_, err = file.Repack(cmd.Context())
	spinner.finish()
	if err != nil {
		return err
	}
	after, err := file.Stat(cmd.Context())
	if err != nil {
		return err
	}
	return a.print(cmd, namedInfo{file.String(), after}, func(w io.Writer) {
		fmt.Fprintf(w, "%s: %s, now %d\n", file, formatCount(before.Extents, "piece"), after.Extents)
	})
}

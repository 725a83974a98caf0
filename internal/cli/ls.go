package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) lsCommand() *cobra.Command {
	var recursive bool
	cmd := &cobra.Command{
		Use:               "ls [BUCKET[/PREFIX]]",
		Short:             "List files and folders, with size, time of modification and expiry",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: func(cmd *cobra.Command, args []string) error {
			bucket, keys, err := cutReach(argumentOr(args, 0, client.DefaultBucket))
			if err != nil {
				return err
			}
			return a.withClient(func(c *client.Client) error {
				list := c.ListFolder
				if recursive {
					list = c.List
				}
				for entry, err := range list(cmd.Context(), bucket, keys.key) {
					if err != nil {
						return fmt.Errorf("%s: %w", bucket, err)
					}
					if err := a.print(cmd, entry, func(w io.Writer) { describeEntry(w, bucket, entry) }); err != nil {
						return err
					}
				}
				return nil
			})
		},
	}
	cmd.Flags().BoolVarP(&recursive, "recursive", "r", false, "list every key, instead of one line for each folder")
	return cmd
}

func describeEntry(w io.Writer, bucket string, entry client.Entry) {
	size, modified, expires := "-", "-", "-"
	if !entry.Folder {
		size, modified, expires = formatBytes(entry.Size), formatTime(entry.Time()), formatTime(entry.Expires)
	}
	fmt.Fprintf(w, "%9s  %-20s  %-20s  %s\n", size, modified, expires, printableName(bucket+"/"+entry.Key))
}

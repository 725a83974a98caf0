package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) trashCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trash",
		Short: "List, restore and purge deleted and replaced files",
		Long: `List, restore and purge deleted and replaced files. A bucket keeps them
once it has a trash, as after "quarry bucket settings BUCKET --trash 7d".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(a.trashListCommand(), a.trashRestoreCommand(), a.trashPurgeCommand())
	return cmd
}

func (a *app) trashListCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "list [BUCKET[/PREFIX]]",
		Aliases:           []string{"ls"},
		Short:             "List a trash, with each file's id, size, time of deletion and end",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			bucket, keys, err := cutReach(argumentOr(args, 0, client.DefaultBucket))
			if err != nil {
				return err
			}
			for file, err := range c.Trash(cmd.Context(), bucket, keys.key) {
				if err == nil {
					err = a.showTrashed(cmd, bucket, file)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", bucket, err)
				}
			}
			return nil
		}),
	}
}

func (a *app) showTrashed(cmd *cobra.Command, bucket string, file client.Trashed) error {
	return a.print(cmd, file, func(w io.Writer) {
		fmt.Fprintf(w, "%20s  %9s  %-20s  %-20s  %s\n",
			file.ID, formatBytes(file.Size), formatTime(file.Deleted), formatTime(file.Expires), printableName(bucket+"/"+file.Key))
	})
}

func (a *app) trashRestoreCommand() *cobra.Command {
	choice, to := trashChoice{newestOnly: true}, ""
	cmd := &cobra.Command{
		Use:   "restore NAME",
		Short: "Bring back what was last deleted or replaced under a name",
		Long: `Bring back what was last deleted or replaced under a name. No file is ever
replaced by this: if the name is taken, give another with --to, or move its file away.`,
		Example: `  quarry trash restore logs/app.log
  quarry trash restore logs/app.log --id 7205759403794161665 --to logs/app.log.old
  quarry trash restore -r logs/2027/ --since 10m`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			return a.workOnTrash(cmd, c, choice, args[0], "restored", func(ctx context.Context, bucket string, file client.Trashed) error {
				if to == "" {
					_, err := c.Undelete(ctx, bucket, file.ID)
					if errors.Is(err, client.ErrExists) {
						err = fmt.Errorf("%w; give another with --to", err)
					}
					return err
				}
				target, err := targetNamed(ctx, c, to, file.Key)
				if err == nil {
					_, err = c.UndeleteAs(ctx, bucket, file.ID, target)
				}
				return err
			})
		}),
	}
	choice.register(cmd)
	cmd.Flags().StringVar(&to, "to", "", "give it this `NAME` instead")
	cmd.MarkFlagsMutuallyExclusive("to", "recursive")
	return cmd
}

func (a *app) trashPurgeCommand() *cobra.Command {
	var choice trashChoice
	cmd := &cobra.Command{
		Use:   "purge NAME",
		Short: "Delete for good all that the trash has under a name",
		Example: `  quarry trash purge logs/secret.txt
  quarry trash purge -r logs/`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			return a.workOnTrash(cmd, c, choice, args[0], "purged", func(ctx context.Context, bucket string, file client.Trashed) error {
				return c.Purge(ctx, bucket, file.ID)
			})
		}),
	}
	choice.register(cmd)
	return cmd
}

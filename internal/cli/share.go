package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) shareCommand() *cobra.Command {
	var life time.Duration
	cmd := &cobra.Command{
		Use:   "share NAME",
		Short: "Print a URL that reads a file or a folder without a token",
		Long: `Print a URL that reads without a token: one file, all in BUCKET/FOLDER/, or with
'BUCKET/PREFIX*' all keys that begin so. For the last two, add the rest of a key
to the URL to read that file, so a playlist's relative segments work too.

It also covers what is written later under those names, and allows no listing.
It ends when its time is up, or when the key that signed it is revoked or rotated.
The host may be replaced by that of any gateway or load balancer.`,
		Example: `  quarry share media/report.pdf --for 7d
  ffplay "$(quarry share media/live/cam1/ --for 1h)index.m3u8"`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if args[0] == "" || args[0][0] == '/' {
				return usagef("%.80q is no name: write BUCKET/KEY or BUCKET/FOLDER/", args[0])
			}
			name, err := qualify(cmd.Context(), c, args[0])
			if err != nil {
				return err
			}
			share, err := shareNamed(cmd, c, name, life)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return a.print(cmd, share, func(w io.Writer) { fmt.Fprintln(w, share.URL) })
		}),
	}
	cmd.Flags().DurationVar(&life, "for", time.Hour, "how long the URL lasts, up to a year")
	return cmd
}

func shareNamed(cmd *cobra.Command, c *client.Client, name string, life time.Duration) (client.Share, error) {
	ctx := cmd.Context()
	bucket, keys, err := cutReach(name)
	if err != nil {
		return client.Share{}, err
	}
	switch starred, err := isStarredFile(cmd, name, func(name string) (bool, error) { return clusterHasFile(ctx, c, name) }); {
	case err != nil:
		return client.Share{}, err
	case starred:
		return c.File(bucket, keys.key+anyRest).Share(ctx, life)
	case !keys.oneFile:
		return c.Share(ctx, bucket, keys.key, life)
	}
	file := c.File(bucket, keys.key)
	if _, err := file.Stat(ctx); errors.Is(err, client.ErrNotFound) {
		// The file may be yet to come. But if other names begin so, the user has more likely meant those, and would get a URL that reads nothing.
		if page, err := c.ListPage(ctx, bucket, keys.key, "", 1); err == nil && len(page.Files) > 0 {
			return client.Share{}, usagef("no file has this very name: write %q for that folder, or %q for all names that begin so", name+"/", name+anyRest)
		}
	}
	return file.Share(ctx, life)
}

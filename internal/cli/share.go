package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) shareCommand() *cobra.Command {
	var life time.Duration
	cmd := &cobra.Command{
		Use:   "share BUCKET/PREFIX",
		Short: "Print a URL that reads the files under a prefix without a token",
		Long: `Print a URL that reads the files under a prefix without a token. Add the rest of a
key to it to read that file, so a playlist's relative segments work too.

It covers every key that begins with the prefix, also those written later, and
allows no listing. It ends when its time is up, or when the key that signed it is
revoked or rotated. The host may be replaced by that of any gateway or load balancer.`,
		Example:           `  ffplay "$(quarry share media/live/cam1/ --for 1h)index.m3u8"`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if args[0] == "" || args[0][0] == '/' {
				return usagef("%.80q is no prefix: write BUCKET/PREFIX", args[0])
			}
			name, err := qualify(cmd.Context(), c, args[0])
			if err != nil {
				return err
			}
			bucket, prefix, _ := strings.Cut(name, "/")
			share, err := c.Share(cmd.Context(), bucket, prefix, life)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return a.print(cmd, share, func(w io.Writer) { fmt.Fprintln(w, share.URL) })
		}),
	}
	cmd.Flags().DurationVar(&life, "for", time.Hour, "how long the URL lasts, up to a year")
	return cmd
}

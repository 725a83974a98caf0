package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) expireCommand() *cobra.Command {
	lifetime := expiryFlags{keepsAnchor: true}
	cmd := &cobra.Command{
		Use:   "expire NAME... (--ttl LIFETIME | --expires-at TIME)",
		Short: "Set when files expire, or make them permanent",
		Long: `Set when files expire, or make them permanent. No rule changes that afterwards.
Without --anchor, --ttl counts from the same as the file's lifetime did before.`,
		Example: `  quarry expire app.log --ttl 7d --anchor modified
  quarry expire app.log --expires-at 2030-01-31T12:00:00Z
  quarry expire app.log --ttl none`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.completeName,
		RunE: func(cmd *cobra.Command, args []string) error {
			expiry, err := lifetime.expiry()
			if err != nil {
				return err
			}
			return a.withFiles(cmd, args, func(file client.File) error {
				info, err := file.SetExpiry(cmd.Context(), expiry)
				if err != nil {
					return err
				}
				return a.print(cmd, namedInfo{file.String(), info}, func(w io.Writer) {
					fmt.Fprintf(w, "%s expires %s\n", file, formatTime(info.Expires))
				})
			})
		},
	}
	lifetime.register(cmd)
	cmd.MarkFlagsOneRequired("ttl", "expires-at")
	return cmd
}

package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) putCommand() *cobra.Command {
	var lifetime expiryFlags
	var ifAbsent bool
	var ifMatch string
	cmd := &cobra.Command{
		Use:   "put LOCAL [NAME]",
		Short: "Create a file, or replace its content atomically",
		Example: `  quarry put report.pdf
  quarry put report.pdf default/reports/ --ttl 30d
  tar c src | quarry put - default/backups/src.tar`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: completeEach(nil, a.completeName),
		RunE: func(cmd *cobra.Command, args []string) error {
			local, name := args[0], argumentOr(args, 1, client.DefaultBucket+"/")
			if local == standardStream && strings.HasSuffix(name, "/") {
				return usagef("standard input needs a full NAME")
			}
			expiry, err := lifetime.expiry()
			if err != nil {
				return err
			}
			options := []client.WriteOption{client.WithExpiry(expiry)}
			if ifAbsent {
				options = append(options, client.IfAbsent())
			}
			if ifMatch != "" {
				options = append(options, client.IfMatch(ifMatch))
			}
			source, size, err := openSource(local)
			if err != nil {
				return err
			}
			defer source.Close()
			return a.changeFile(cmd, inFolder(name, local), func(file client.File) (client.Info, error) {
				bar := transferProgress(cmd, file.String(), size)
				defer bar.finish()
				return file.Put(cmd.Context(), source, append(options, client.WithProgress(bar.set))...)
			})
		},
	}
	lifetime.register(cmd)
	cmd.Flags().BoolVar(&ifAbsent, "if-absent", false, "fail if the name is taken")
	cmd.Flags().StringVar(&ifMatch, "if-match", "", "fail unless the content has this `etag`")
	cmd.MarkFlagsMutuallyExclusive("if-absent", "if-match")
	return cmd
}

package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) putCommand() *cobra.Command {
	var lifetime expiryFlags
	var ifAbsent bool
	var ifMatch, mediaType string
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
			return a.withClient(func(c *client.Client) error {
				file, err := targetNamed(cmd.Context(), c, name, local)
				if err != nil {
					return err
				}
				if mediaType = cmp.Or(mediaType, mediaTypeOf(file.String()), mediaTypeOf(local)); mediaType != "" {
					options = append(options, client.WithContentType(mediaType))
				}
				bar := transferProgress(cmd, file.String(), size)
				info, err := file.Put(cmd.Context(), source, append(options, client.WithProgress(bar.set))...)
				if bar.finish(); err != nil {
					return fmt.Errorf("%s: %w", file, err)
				}
				return a.print(cmd, namedInfo{file.String(), info}, nil)
			})
		},
	}
	lifetime.register(cmd)
	cmd.Flags().BoolVar(&ifAbsent, "if-absent", false, "fail if the name is taken")
	cmd.Flags().StringVar(&ifMatch, "if-match", "", "fail unless the content has this `etag`")
	cmd.Flags().StringVar(&mediaType, "type", "", "the file's media `type` (default by the extension of NAME, or else of LOCAL)")
	cmd.MarkFlagsMutuallyExclusive("if-absent", "if-match")
	return cmd
}

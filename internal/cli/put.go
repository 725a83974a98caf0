package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/mirror"
)

func (a *app) putCommand() *cobra.Command {
	var lifetime expiryFlags
	var tree treeFlags
	var ifAbsent bool
	var ifMatch, mediaType string
	cmd := &cobra.Command{
		Use:   "put LOCAL [NAME]",
		Short: "Create a file, or replace its content atomically",
		Example: `  quarry put report.pdf
  quarry put report.pdf default/reports/ --ttl 30d
  quarry put -r ./site default/www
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
			if tree.recursive {
				job := mirror.Job{Options: options, TypeOf: func(path string) string { return cmp.Or(mediaType, mediaTypeOf(path)) }}
				if ifAbsent {
					job.Existing = mirror.Keep
				} else if expiry != client.ByRule() || mediaType != "" { // They must hold for each file.
					job.Existing = mirror.Rewrite
				}
				if len(args) < 2 {
					return usagef("-r needs a NAME, below which the folder's files go")
				}
				return a.copyTree(cmd, tree, job, local, name, mirror.PlanUpload)
			}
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
	tree.registerRecursive(cmd, "put the files of the folder LOCAL below NAME, as sync does")
	cmd.MarkFlagsMutuallyExclusive("recursive", "if-match")
	return cmd
}

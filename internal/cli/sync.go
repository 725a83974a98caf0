package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/migrate"
	"fernhill.example/quarry/internal/mirror"
)

func (a *app) syncCommand() *cobra.Command {
	var from string
	var options migrate.Options
	var lifetime expiryFlags
	var tree treeFlags
	cmd := &cobra.Command{
		Use:   "sync SOURCE TARGET",
		Short: "Make a prefix like a local folder or the other way round, or copy another cluster",
		Long: `Make TARGET like SOURCE. One is a local folder, which begins with / or ., and the other BUCKET/PREFIX.
Only what differs is sent, and of a file that has grown only its tail. It is safe to interrupt and run again.

With --from and no arguments, copy the buckets, rules and files of another running cluster of any release, with their
links, types, metadata, expiry and tier, and read each file back to verify it. That needs the admin tokens of both
clusters, and changes no file of the other one. Run it again to resume, or with --overwrite to bring what has changed.`,
		Example: `  quarry sync /var/log logs/web-1
  quarry sync logs/web-1 ./copy --delete --dry-run
  quarry sync --from OTHER/cluster.json`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if from != "" && len(args) == 0 {
				return a.withClient(func(c *client.Client) error { return a.syncFrom(cmd, c, from, options) })
			}
			if from != "" || len(args) != 2 || isLocalPath(args[0]) == isLocalPath(args[1]) {
				return usagef("give a local folder, which begins with / or ., and a BUCKET/PREFIX, in either order; or only --from")
			} else if options.Overwrite || options.Quick || options.WritersStopped {
				return usagef("--overwrite, --quick and --writers-stopped go with --from")
			}
			expiry, err := lifetime.expiry()
			if err != nil {
				return err
			}
			job := mirror.Job{Delete: options.Delete, Options: []client.WriteOption{client.WithExpiry(expiry)}, TypeOf: mediaTypeOf}
			folder, remote, plan := args[0], args[1], mirror.PlanUpload
			if isLocalPath(remote) {
				if folder, remote, plan = remote, folder, mirror.PlanDownload; expiry != client.ByRule() {
					return usagef("a local file has no expiry")
				}
			}
			return a.withTree(cmd, tree, func(ctx context.Context, c *client.Client) (*mirror.Plan, error) {
				if err := a.placeJob(&job, c, folder, remote); err != nil {
					return nil, err
				}
				return plan(ctx, job)
			})
		},
	}
	flags := cmd.Flags()
	// --delete and --overwrite make the target equal to the source. They are off because they destroy what only the target
	// has. Use them for a mirror that nobody else writes (journal/sync.md, journal/copying-a-cluster.md).
	flags.BoolVar(&options.Delete, "delete", false, "delete the files that the source lacks; with --from, of a bucket that it lacks only the copies")
	flags.StringVar(&from, "from", "", "`path` of another cluster's cluster.json")
	flags.BoolVar(&options.Overwrite, "overwrite", false, "with --from, replace rules and files that differ, unless the file here was written later")
	// With --quick, a second run over 20,000 small files took 16 s, after 31 s for the first. It is off because it misses
	// bytes that differ in a copy. Use it for all runs but the last (journal/copying-a-cluster.md).
	flags.BoolVar(&options.WritersStopped, "writers-stopped", false, "with --from, say that nothing changes the source; from 01c5657 or earlier, a run cannot succeed or delete without that")
	flags.BoolVar(&options.Quick, "quick", false, "with --from, compare no bytes of the files that an earlier run has copied, if neither side has changed")
	lifetime.register(cmd)
	tree.register(cmd)
	for _, other := range []string{"dry-run", "ttl", "anchor", "expires-at"} {
		cmd.MarkFlagsMutuallyExclusive("from", other)
	}
	return cmd
}

func isLocalPath(argument string) bool {
	return strings.HasPrefix(argument, "/") || strings.HasPrefix(argument, ".")
}

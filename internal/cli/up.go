package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/gateway/console"
	"fernhill.example/quarry/internal/launch"
)

func (a *app) upCommand() *cobra.Command {
	var options launch.Options
	shape := pflag.NewFlagSet("shape", pflag.ContinueOnError)
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: `Start each node as a process of its own, wait until a write succeeds, and stay in
the foreground. SIGINT or SIGTERM stops every node, also those restarted by hand
from their argv in cluster.json. A node that dies is not restarted.

On a folder that was used before, the same cluster comes back. A flag that does
not fit that cluster is refused.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Shards == 0 || options.ExpiryGranularity == 0 {
				return usagef("--shards and --expiry-granularity must be above zero")
			}
			if options.HTTPS && options.InsecureHTTP {
				return usagef("give --https or --insecure-http, not both")
			}
			if err := refuseOtherShape(shape, options); err != nil {
				return err
			}
			if options.Program, err = os.Executable(); err != nil {
				return err
			}
			ctx, cancel := untilSignal(cmd.Context())
			defer cancel()
			cluster, err := launch.Up(ctx, options)
			if ctx.Err() != nil && err != nil {
				return nil // Being told to stop is no failure, however early.
			} else if err != nil {
				return err
			}
			if err := a.makeDefault(cluster.Path); err != nil {
				cmd.PrintErrf("other verbs will need --cluster %s: %v\n", cluster.Path, err)
			}
			if err := awaitDecision(ctx, cmd, cluster); ctx.Err() != nil {
				return cluster.Stop(ctx)
			} else if err != nil {
				return errors.Join(err, cluster.Stop(ctx))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "ready: %d nodes at %s, described in %s\nconsole: %s (sign in with its admin_token)\ns3: %s\n",
				len(cluster.Description.Nodes), cluster.Description.Gateways[0], cluster.Path, cluster.Description.Gateways[0]+console.Path, cluster.Description.S3.Endpoint)
			<-ctx.Done()
			return cluster.Stop(ctx)
		},
	}
	shape.StringVar(&options.Listen, "listen", "127.0.0.1:7400", "the first gateway's `address`; all other ports lie just above it")
	shape.IntVar(&options.Meta, "meta", 3, "meta nodes")
	shape.IntVar(&options.Stores, "store", 4, "stores, at least 3")
	// None by default, as all these stores share one disk. Use it to try the classes: placeFlags says what they gain
	// (journal/hard-disks.md).
	shape.IntVar(&options.HardDisks, "hard-disks", 0, "how many of the stores have the class hdd")
	shape.IntVar(&options.Gateways, "gateways", 1, "gateways")
	shape.IntVar(&options.Repackers, "repackers", 1, "repackers")
	shape.IntVar(&options.Shards, "shards", 16, "metadata shards")
	shape.IntVar(&options.Replicas, "replicas", 0, "meta nodes that hold each shard (default 3, or all if there are fewer)")
	shape.IntVar(&options.Racks, "racks", 0, "racks to deal the nodes over (default: each node its own)")
	shape.IntVar(&options.Zones, "zones", 0, "zones to deal the racks over (default: none)")
	shape.DurationVar(&options.ExpiryGranularity, "expiry-granularity", config.DefaultExpiryGranularity,
		"the unit to which chunks' lifetimes are rounded up")
	shape.StringVar(&options.S3Domain, "s3-domain", "localhost", "serve S3 with the bucket in the host name, as BUCKET.`domain`")
	// None by default: config.PublicNames says why, and when to give one (journal/requests-with-two-meanings.md).
	shape.StringSliceVar(&options.Aliases, "alias", nil, "another host `name` under which clients reach the gateways")
	// Off, as it sends tokens and files unencrypted. It spares clients the CA, and is for a network that you
	// trust. No gain was measured, and no journal entry weighs it: see docs/deploy.md and
	// config.Plan.InsecureHTTP.
	shape.BoolVar(&options.InsecureHTTP, "insecure-http", false, insecureHTTPHelp)
	// Off by default: config.Plan.HTTPS says why, and when to turn it on.
	shape.BoolVar(&options.HTTPS, "https", false, "serve HTTPS even on loopback")
	cmd.Flags().StringVar(&options.Dir, "dir", defaultDir, "`folder` for data, identities, logs and cluster.json")
	cmd.Flags().AddFlagSet(shape)
	return cmd
}

// awaitDecision keeps a cluster with outdated metadata running until its operator has gone on from that, or stops it.
func awaitDecision(ctx context.Context, cmd *cobra.Command, cluster *launch.Cluster) (err error) {
	if problem := cluster.Outdated; problem != nil {
		cmd.PrintErrf("not ready: %s\n%s\n%s\n", problem.What, problem.Doing, problem.Advice)
	}
	for err == nil && cluster.Outdated != nil {
		err = cluster.AwaitReady(ctx)
	}
	return err
}

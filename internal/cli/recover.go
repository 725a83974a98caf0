package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/launch"
)

// recoveryTimeout is how long the meta nodes keep the operator's word before they forget it.
const recoveryTimeout = 30 * time.Second

func (a *app) recoverCommand() *cobra.Command {
	var accepted bool
	var removals client.Removals
	cmd := &cobra.Command{
		Use:   "recover --accept-loss",
		Short: "Go on from old metadata, and give up all that was written since",
		Long: `If the meta nodes are started on an old copy of their folders, the stores notice, and
the cluster does not start. Nothing is lost until you run this command: if the newest
folders still exist, stop all meta nodes and start them on those instead.

This command makes the old copy the truth, and cannot be undone:

  - Files and appends from after the copy are deleted from the stores.
  - Files that were repacked, replaced or deleted since may be listed but unreadable.
  - Files expire as the copy says, even if they have been made permanent since.
  - Keys that were made since are gone.
  - If only some shards go back, files that were linked or renamed since may lose a name.
    The last step links those as BUCKET/lost+found/NUMBER/KEY. It can be repeated: on a
    cluster that runs, the command does only that.

Keys that were revoked or rotated since, and nodes that were removed, stay out, and closed
public prefixes stay closed. The meta nodes ask the other nodes about those, so start all
that you can first. If only one store speaks of a removal, the command does nothing, and
names it: run it again with --confirm-removal or --deny-removal.

The gateways may take no admin_token while the metadata is old. So the command uses the
token in authority.json, if that lies beside cluster.json and $QUARRY_TOKEN is not set.

It also starts a cluster that waits because most of the stores in its panel are gone for
good: it names a new panel from those that answer. On current folders that loses no write.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !accepted {
				return usagef("this loses acknowledged writes: say --accept-loss")
			}
			return a.withRecoveryClient(func(c *client.Client) error {
				if err := c.AcceptLossWith(cmd.Context(), removals); err != nil {
					return adviseAuthority(err)
				}
				spinner := waitProgress(cmd, "starting")
				status, err := awaitShards(cmd.Context(), c)
				if spinner.finish(); err != nil {
					return adviseAuthority(err)
				}
				found, err := linkLostNames(cmd, c)
				if err != nil {
					return adviseAuthority(err)
				}
				err = a.print(cmd, recovered{status, found}, func(w io.Writer) {
					describeLostNames(w, found)
					fmt.Fprintf(w, "The cluster goes on with %d files. Check \"quarry key list\" and \"quarry node list\", and run \"quarry fsck\".\n", status.Files)
					fmt.Fprintln(w, `If the keys in cluster.json are refused now, run "quarry key rotate token admin_token s3" beside authority.json.`)
				})
				if err == nil {
					warnIfTrailIsOff(cmd, c, "that is how the old metadata has it, even if it was turned on since")
				}
				if err == nil && found.WithoutBucket > 0 {
					err = fmt.Errorf("%w: some lost names have no bucket", errLeftOut)
				}
				return err
			})
		},
	}
	cmd.Flags().BoolVar(&accepted, "accept-loss", false, "go on although acknowledged writes are lost")
	cmd.Flags().StringSliceVar(&removals.Confirmed, "confirm-removal", nil, "the removal of this `NAME`, which the command has asked about, is true: make it again")
	cmd.Flags().StringSliceVar(&removals.Denied, "deny-removal", nil, "the removal of this `NAME` is false: go on without it")
	return cmd
}

// withRecoveryClient prefers the authority's token, which a gateway knows whatever its roster says.
func (a *app) withRecoveryClient(work func(*client.Client) error) error {
	path, err := a.clusterFile()
	if _, missing := os.Stat(path); err != nil || missing != nil || os.Getenv(tokenVariable) != "" {
		return a.withClient(work)
	}
	c, err := launch.AsAuthority(path, a.clientOptions())
	if err != nil {
		return err
	} else if c == nil {
		return a.withClient(work)
	}
	defer c.Close()
	return work(c)
}

// adviseAuthority adds the way in to an error that may mean that the gateways do not know the token.
func adviseAuthority(err error) error {
	var refusal *client.Error
	if errors.As(err, &refusal) && (refusal.Code == client.ErrUnauthorized || refusal.Code == client.ErrUnavailable) {
		return fmt.Errorf("%w\nOn old metadata, the gateways may take only the authority_token. Put the newest authority.json beside cluster.json, or set $%s to that token", err, tokenVariable)
	}
	return err
}

func awaitShards(ctx context.Context, c *client.Client) (client.Status, error) {
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		if status, err := c.Status(ctx); err != nil || status.SilentShards+status.OutdatedGroups == 0 {
			return status, err
		}
	}
	return client.Status{}, errors.New(`some metadata groups have not started: "quarry status" says why`)
}

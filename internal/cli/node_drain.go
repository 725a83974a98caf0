package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
)

// outcome is how --json tells what became of a node.
type outcome struct {
	Name  string `json:"name"`
	State string `json:"state"`
}

func (a *app) tell(cmd *cobra.Command, name, state string) error {
	return a.print(cmd, outcome{name, state}, func(w io.Writer) { fmt.Fprintf(w, "%s is %s.\n", name, state) })
}

func (a *app) nodeDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move all that a node holds to the others",
		Long: `Give a node nothing new, and move its replicas or copies to the others. The node may
be dead: what it held is then rebuilt at once. A drain is refused if the others could
not keep the cluster's redundancy.`,
		Args: cobra.ExactArgs(1),
	}
	noWait := noWaitFlag(cmd)
	cmd.RunE = a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := c.Drain(cmd.Context(), args[0]); err != nil {
			return err
		} else if *noWait {
			return a.tell(cmd, args[0], client.Draining)
		}
		if err := awaitDrained(cmd, c, args[0], isDrained); err != nil {
			return err
		}
		return a.tell(cmd, args[0], client.Drained)
	})
	return cmd
}

// removal is a way to take a node out: how far its drain must have come, and the request that ends it.
type removal struct {
	ready func(client.Member) bool
	send  func(*client.Client, context.Context, string) error
}

var (
	losingNothing = removal{isDrained, (*client.Client).RemoveNode}
	acceptingLoss = removal{
		func(node client.Member) bool {
			return isDrained(node) || node.Role == string(config.Store) && !node.Up && node.UncountedShards == 0
		},
		(*client.Client).RemoveNodeAcceptingLoss,
	}
)

func isDrained(node client.Member) bool { return node.State != client.Draining }

func awaitDrained(cmd *cobra.Command, c *client.Client, name string, ready func(client.Member) bool) error {
	list, err := watch(cmd, c, func(list client.Membership) (string, bool) {
		node, _ := list.Node(name)
		progress := fmt.Sprintf("draining %s: %s", name, holdings(node))
		switch marked := markedStores(list); {
		case node.CopiesLeft == 0:
		case len(marked) >= config.MinStores:
			progress += ". No copy is left to folders that may all be wrong ones. " + adviceOnMarks(marked)
		case node.CopiesLeft == node.CopiesKept:
			progress += ". Each may be the last true one, so their files are being verified. " +
				"If this number stops falling, some are damaged: start the store once more, or delete the files that cannot be read. A full cluster needs room first"
		case !node.Up:
			progress += `. If this number stops falling, it has last copies, whose files "quarry fsck" names: start it once more, or remove it with --accept-loss`
		}
		return progress, ready(node)
	})
	if node, _ := list.Node(name); err == nil && node.State == client.InService {
		return fmt.Errorf("%s was taken back into service meanwhile", name)
	}
	return err
}

func (a *app) nodeUndrainCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "undrain NODE",
		Short: "Take a draining or drained node back into service",
		Args:  cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if err := c.Undrain(cmd.Context(), args[0]); err != nil {
				return err
			}
			return a.tell(cmd, args[0], client.InService)
		}),
	}
}

func (a *app) nodeRemoveCommand() *cobra.Command {
	var accepted bool
	cmd := &cobra.Command{
		Use:   "remove NODE",
		Short: "Drain a node, dead or alive, and take it out of the cluster for good",
		Long: `Drain a node, and once it holds nothing take it out of the cluster. Its process then
ends by itself, and ends again if it is ever started. Its folders are yours to delete.
A node that was given an identity and has never run can be removed too.

A store is not removed while its disk may have the last copy of something. If that disk
is lost for good, --accept-loss removes the store all the same, and at once if it is down.`,
		Args: cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			way := losingNothing
			if accepted {
				way = acceptingLoss
			}
			if err := a.remove(cmd, c, args[0], way); err != nil {
				return err
			}
			return a.tell(cmd, args[0], "removed")
		}),
	}
	// --accept-loss ends a removal that would wait for ever. It is off because files may lose bytes. Use it once the disk
	// is surely gone (journal/who-vouches-for-a-folder.md).
	cmd.Flags().BoolVar(&accepted, "accept-loss", false, "give up the bytes that only this store's disk may have")
	return cmd
}

func (a *app) remove(cmd *cobra.Command, c *client.Client, name string, way removal) error {
	ctx := cmd.Context()
	list, err := c.Members(ctx)
	if err == nil {
		err = a.revokeIfNeverJoined(ctx, c, &list, name)
	}
	if err != nil {
		return err
	}
	if !slices.Contains(list.Removed, name) {
		if err := drainAndRemove(cmd, c, name, way); err != nil {
			// A request of an interrupted run may have removed it just now.
			if !errors.Is(err, client.ErrNotFound) {
				return err
			} else if list, _ = c.Members(ctx); !slices.Contains(list.Removed, name) {
				return err
			}
		}
	}
	if strings.HasPrefix(name, "gateway-") {
		cmd.PrintErrf(afterGatewayRemoval, name)
	}
	path, err := a.clusterFile()
	if err != nil || !launch.HoldsAuthority(filepath.Dir(path)) {
		return err
	}
	folder, err := launch.ChangeFolder(ctx, filepath.Dir(path), func(f *launch.Folder) error {
		if member := f.Member(name); member != nil {
			member.Removed = true
		}
		return nil
	})
	if err == nil && strings.HasPrefix(name, "gateway-") && folder.HasCA() {
		adviseOnCA(cmd, name, folder.GatewaysWithoutHTTPSCertificate(nil))
	}
	return err
}

// drainAndRemove goes round again after a refusal only if that may have come from a shard whose new leader counts anew.
func drainAndRemove(cmd *cobra.Command, c *client.Client, name string, way removal) error {
	const firmRefusals = 3 // The count may be over before anyone looks.
	for ctx, refusals := cmd.Context(), 0; ; {
		if err := c.Drain(ctx, name); err != nil {
			return err
		}
		if err := awaitDrained(cmd, c, name, way.ready); err != nil {
			return err
		}
		refusal := way.send(c, ctx, name)
		if !errors.Is(refusal, client.ErrRefused) {
			return refusal
		}
		list, err := c.Members(ctx)
		if err != nil {
			return err
		}
		if node, _ := list.Node(name); !way.ready(node) {
			continue
		}
		if refusals++; refusals == firmRefusals {
			return refusal
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(time.Second):
		}
	}
}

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
		if err := awaitDrained(cmd, c, args[0]); err != nil {
			return err
		}
		return a.tell(cmd, args[0], client.Drained)
	})
	return cmd
}

func awaitDrained(cmd *cobra.Command, c *client.Client, name string) error {
	list, err := watch(cmd, c, func(list client.Membership) (string, bool) {
		node, _ := list.Node(name)
		progress := fmt.Sprintf("draining %s: %s", name, holdings(node))
		if node.CopiesLeft > 0 && node.CopiesLeft == node.CopiesKept {
			progress += ". Each may be the last true one, so their files are being verified. " +
				"If this number stops falling, some are damaged: start the store once more, or delete the files that cannot be read. A full cluster needs room first. " +
				"Copies also stay while their successors are on stores that started on empty folders"
		}
		return progress, node.State != client.Draining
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
	return &cobra.Command{
		Use:   "remove NODE",
		Short: "Drain a node, dead or alive, and take it out of the cluster for good",
		Long: `Drain a node, and once it holds nothing take it out of the cluster. Its process then
ends by itself, and ends again if it is ever started. Its folders are yours to delete.
A node that was given an identity and has never run can be removed too.`,
		Args: cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if err := a.remove(cmd, c, args[0]); err != nil {
				return err
			}
			return a.tell(cmd, args[0], "removed")
		}),
	}
}

func (a *app) remove(cmd *cobra.Command, c *client.Client, name string) error {
	ctx := cmd.Context()
	list, err := c.Members(ctx)
	if err == nil {
		err = a.revokeIfNeverJoined(ctx, c, &list, name)
	}
	if err != nil {
		return err
	}
	if !slices.Contains(list.Removed, name) {
		if err := drainAndRemove(cmd, c, name); err != nil {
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
	_, err = launch.ChangeFolder(ctx, filepath.Dir(path), func(f *launch.Folder) error {
		if member := f.Member(name); member != nil {
			member.Removed = true
		}
		return nil
	})
	return err
}

// drainAndRemove goes round again after a refusal only if that may have come from a shard whose new leader counts anew.
func drainAndRemove(cmd *cobra.Command, c *client.Client, name string) error {
	const firmRefusals = 3 // The count may be over before anyone looks.
	for ctx, refusals := cmd.Context(), 0; ; {
		if err := c.Drain(ctx, name); err != nil {
			return err
		}
		if err := awaitDrained(cmd, c, name); err != nil {
			return err
		}
		refusal := c.RemoveNode(ctx, name)
		if !errors.Is(refusal, client.ErrRefused) {
			return refusal
		}
		list, err := c.Members(ctx)
		if err != nil {
			return err
		}
		if node, _ := list.Node(name); node.State == client.Draining {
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

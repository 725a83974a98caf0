package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/config"
)

// watchPause lies between two looks at a change of members.
const watchPause = 500 * time.Millisecond

func (a *app) membersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Add, drain, replace and remove nodes",
		Long: `Change the nodes of a running cluster. The cluster itself does the moving, so a
command that was interrupted loses nothing: run it again to go on watching.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(a.nodeListCommand(), a.nodeAddCommand(), a.nodeDrainCommand(), a.nodeUndrainCommand(),
		a.nodeRemoveCommand(), a.nodeReplaceCommand(), a.nodeReplicasCommand(), a.nodeReviveCommand())
	return cmd
}

func (a *app) nodeListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Show the nodes, what they hold, and what is on the move",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withClient(func(c *client.Client) error {
				list, err := c.Members(cmd.Context())
				if err != nil {
					return err
				}
				return a.print(cmd, list, func(w io.Writer) { describeMembers(w, list) })
			})
		},
	}
}

func describeMembers(w io.Writer, list client.Membership) {
	fmt.Fprintln(w, "NODE\tRACK\tADDRESS\tSTATE\tHOLDS")
	for _, node := range list.Nodes {
		state := node.State
		if !node.Up {
			state += ", DOWN"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", node.Name, node.Rack, node.Address, state, holdings(node))
	}
	fmt.Fprintf(w, "\nEach metadata group should have %d replicas; %d groups are moving.\n", list.Replicas, list.MovingGroups)
	if list.UnevenBytes > 0 {
		fmt.Fprintf(w, "The stores are being evened out, by %s in this round.\n", formatBytes(list.UnevenBytes))
	}
}

func holdings(node client.Member) string {
	switch role := config.Role(node.Role); {
	case role == config.Meta:
		return fmt.Sprintf("%d replicas, leads %d", node.Replicas, node.Leads)
	case role != config.Store:
		return "-"
	case node.State != client.Draining:
		return formatBytes(node.StoredBytes)
	case node.UncountedShards > 0:
		return fmt.Sprintf("%s, %d shards still counting", formatBytes(node.StoredBytes), node.UncountedShards)
	default:
		return fmt.Sprintf("%s, %d copies to move", formatBytes(node.StoredBytes), node.CopiesLeft)
	}
}

func (a *app) nodeReplicasCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replicas 3|5",
		Short: "Set how many meta nodes hold each metadata group",
		Args:  cobra.ExactArgs(1),
	}
	noWait := noWaitFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		count, err := strconv.Atoi(args[0])
		if err != nil || count < 0 {
			return usagef("%q is not a number of replicas", args[0])
		}
		return a.withClient(func(c *client.Client) error {
			if err := c.SetReplicas(cmd.Context(), count); err != nil || *noWait {
				return err
			}
			list, err := watch(cmd, c, groupsSettled)
			if err != nil {
				return err
			}
			return a.print(cmd, list, func(w io.Writer) { fmt.Fprintf(w, "Each metadata group has %d replicas.\n", list.Replicas) })
		})
	}
	return cmd
}

func noWaitFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("no-wait", false, `return once the cluster has begun; "quarry node list" shows how far it is`)
}

func groupsSettled(list client.Membership) (string, bool) {
	held := 0
	for _, node := range list.Nodes {
		held += node.Replicas
	}
	return fmt.Sprintf("%d metadata groups are moving; the meta nodes hold %d replicas", list.MovingGroups, held), list.GroupsSettled
}

// watch looks at the members until something is done, and tells on stderr how it
// goes: a line for each change, which suits a terminal and a log alike.
func watch(cmd *cobra.Command, c *client.Client, look func(client.Membership) (progress string, done bool)) (client.Membership, error) {
	began, shown := time.Now(), ""
	for ctx := cmd.Context(); ; {
		list, err := c.Members(ctx)
		progress, done := "the cluster does not answer, and may go on meanwhile", false
		if err == nil {
			progress, done = look(list)
		} else if code, _ := classify(err, cmd); code != exitUnavailable {
			return list, err
		}
		if done {
			return list, nil
		}
		if progress != shown {
			shown = progress
			cmd.PrintErrf("%6s  %s\n", time.Since(began).Round(time.Second), progress)
		}
		select {
		case <-ctx.Done():
			return list, context.Cause(ctx)
		case <-time.After(watchPause):
		}
	}
}

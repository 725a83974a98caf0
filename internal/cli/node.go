package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// watchPause lies between two looks at a change of members.
const watchPause = 500 * time.Millisecond

func (a *app) nodeCommand() *cobra.Command {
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

// watch looks at the members until something is done.
func watch(cmd *cobra.Command, c *client.Client, look func(client.Membership) (progress string, done bool)) (client.Membership, error) {
	return poll(cmd, c.Members, look)
}

// poll asks until something is done, and tells on stderr how it goes: a line for each change, which suits a terminal and a log alike.
func poll[T any](cmd *cobra.Command, ask func(context.Context) (T, error), look func(T) (progress string, done bool)) (T, error) {
	began, shown := time.Now(), ""
	for ctx := cmd.Context(); ; {
		list, err := ask(ctx)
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

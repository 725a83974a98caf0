package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
)

func (a *app) nodeReplicasCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replicas 3|5",
		Short: "Set how many meta nodes hold each metadata group",
		Args:  cobra.ExactArgs(1),
	}
	noWait := noWaitFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		count, err := input.Count(args[0])
		if err != nil {
			return usageError{err}
		}
		return a.withClient(func(c *client.Client) error {
			if err := c.SetReplicas(cmd.Context(), int(count)); err != nil || *noWait {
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

package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

func (a *app) nodeListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Show the nodes, what they hold, and what is on the move",
		Args:  cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			list, err := c.Members(cmd.Context())
			if err != nil {
				return err
			}
			return a.print(cmd, list, func(w io.Writer) { describeMembers(w, list) })
		}),
	}
}

func describeMembers(w io.Writer, list client.Membership) {
	fmt.Fprintln(w, "NODE\tRACK\tADDRESS\tSTATE\tHOLDS")
	for _, node := range list.Nodes {
		state := node.State
		if !node.Up {
			state += ", DOWN"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", node.Name, place(node.Zone, node.Rack), node.Address, state, holdings(node))
	}
	fmt.Fprintf(w, "\nEach metadata group should have %d replicas; %d groups are moving.\n", list.Replicas, list.MovingGroups)
	if marked := markedStores(list); len(marked) > 0 {
		fmt.Fprintln(w, adviceOnMarks(marked)+".")
	}
	if list.UnevenBytes > 0 {
		fmt.Fprintf(w, "The stores are being evened out, by %s in this round.\n", formatBytes(list.UnevenBytes))
	}
}

// place is a rack, behind its zone if it has one.
func place(zone, rack string) string {
	if zone == "" {
		return rack
	}
	return zone + "/" + rack
}

func markedStores(list client.Membership) (names []string) {
	for _, node := range list.Nodes {
		if node.FolderMarked {
			names = append(names, node.Name)
		}
	}
	return names
}

func adviceOnMarks(stores []string) string {
	return "These stores started on empty folders or old copies: " + strings.Join(stores, ", ") +
		`. Mount the disks that are missing, and delete "slabs/WITNESS.emptied" in each folder that is the right one`
}

func holdings(node client.Member) string {
	stored := formatBytes(node.StoredBytes)
	if node.Class == string(config.HDD) {
		stored += " on hdd"
	}
	switch role := config.Role(node.Role); {
	case role == config.Meta:
		return fmt.Sprintf("%s, leads %d", formatCount(int64(node.Replicas), "replica"), node.Leads)
	case role != config.Store:
		return "-"
	case node.State != client.Draining:
		return stored
	case node.UncountedShards > 0:
		return fmt.Sprintf("%s, %s still counting", stored, formatCount(int64(node.UncountedShards), "shard"))
	default:
		return fmt.Sprintf("%s, %s to move", stored, formatCount(node.CopiesLeft, "copy"))
	}
}

package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

func (a *app) statusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, and what to do about any problem",
		Args:  cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			status, err := c.Status(cmd.Context())
			if err != nil {
				return err
			}
			err = a.print(cmd, status, func(w io.Writer) {
				describeHealth(w, status)
				describeNodes(w, status.Nodes)
				if status.Zones != nil {
					fmt.Fprintln(w)
					describeZones(w, status.Zones)
				}
				describeCells(w, status.Cells)
				describeVersion(w, status.Version)
				describeRepacking(w, status)
				describeCold(w, status.Cold)
				describeBackups(w, status)
			})
			if err == nil && !status.Healthy {
				return errUnhealthy
			}
			return err
		}),
	}
}

func describeHealth(w io.Writer, status client.Status) {
	health := "healthy"
	if !status.Healthy {
		health = "NOT HEALTHY"
	}
	fmt.Fprintf(w, "%s: %s of %s, %s on disks\n",
		health, formatCount(status.Files, "file"), formatBytes(status.LogicalBytes), formatBytes(status.StoredBytes))
	if status.SilentShards > 0 {
		fmt.Fprintf(w, "The files in %s that did not answer are not counted.\n", formatCount(int64(status.SilentShards), "shard"))
	}
	describeCompression(w, status.LogicalBytes, status.CompressionSavedBytes)
	if status.TrashFiles > 0 {
		fmt.Fprintf(w, "Of these, the trash has %s, and purging it would free %s.\n", formatCount(status.TrashFiles, "file"), formatBytes(status.TrashBytes))
	}
	for _, problem := range status.Problems {
		fmt.Fprintf(w, "\nproblem:\t%s\n", problem.What)
		if problem.Doing != "" {
			fmt.Fprintf(w, "  doing:\t%s\n", problem.Doing)
		}
		if problem.Advice != "" {
			fmt.Fprintf(w, "  advice:\t%s\n", problem.Advice)
		}
	}
}

func describeNodes(w io.Writer, nodes []client.NodeStatus) {
	fmt.Fprintln(w, "\nNODE\tROLE\tSTATE\tLEADS\tSTORED\tFREE\tMEMORY\tCPU\tRELEASE")
	for _, node := range nodes {
		role := node.Role
		if node.Class == string(config.HDD) {
			role += "/" + node.Class
		}
		if !node.Up {
			fmt.Fprintf(w, "%s\t%s\tDOWN\t-\t-\t-\t-\t-\t-\n", node.Name, role)
			continue
		}
		leads, stored, free := "-", "-", "-"
		switch config.Role(node.Role) {
		case config.Meta:
			leads = strconv.Itoa(node.Leads)
		case config.Store:
			stored, free = formatBytes(node.StoredBytes), formatBytes(node.FreeBytes)
		case config.Gateway, config.Repacker:
		}
		fmt.Fprintf(w, "%s\t%s\tup\t%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, role, leads, stored, free,
			formatBytes(node.MemoryBytes), formatSeconds(node.CPUSeconds), node.Release)
	}
}

func describeCells(w io.Writer, cells []client.CellStatus) {
	if len(cells) < 2 {
		return
	}
	for number, cell := range cells {
		fmt.Fprintf(w, "\ncell %d has %s", number, formatCount(int64(cell.Shards), "shard"))
		if cell.ShardsAway > 0 {
			fmt.Fprintf(w, ", %d with replicas in other cells for now", cell.ShardsAway)
		}
		fmt.Fprintf(w, "\n  meta nodes\t%s\n  panel\t%s\n", strings.Join(cell.MetaNodes, " "), strings.Join(cell.Panel, " "))
	}
}

func describeRepacking(w io.Writer, status client.Status) {
	repack, state := status.Repack, "on"
	if repack.Paused {
		state = `paused (see "quarry repack resume")`
	} else if !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Up && n.Role == string(config.Repacker) }) {
		state = "off, as no repacker is up"
	}
	fmt.Fprintf(w, "\nrepacking is %s\n", state)
	fmt.Fprintf(w, "  backlog\t%s, the oldest %s overdue\n", formatCount(repack.BacklogFiles, "file"), formatSeconds(repack.OverdueSeconds))
	fmt.Fprintf(w, "  committed\t%s, %s written\n", formatCount(repack.Committed, "swap"), formatBytes(repack.BytesWritten))
	fmt.Fprintf(w, "  refused\t%d", repack.Refused)
	for _, cause := range slices.Sorted(maps.Keys(repack.RefusedByCause)) {
		fmt.Fprintf(w, ", %s %d", cause, repack.RefusedByCause[cause])
	}
	fmt.Fprintln(w)
}

func describeCold(w io.Writer, cold client.ColdStatus) {
	fmt.Fprintf(w, "\ncold data goes into %s\n", cold.Redundancy)
	if cold.Reason != "" {
		fmt.Fprintf(w, "  because\t%s\n", cold.Reason)
	}
	fmt.Fprintf(w, "  striped\t%s, which saves %s\n", formatBytes(cold.StripedBytes), formatBytes(cold.SavedBytes))
	if cold.WaitingFiles > 0 {
		fmt.Fprintf(w, "  waiting\t%s, in three copies until there are stores enough\n", formatCount(cold.WaitingFiles, "file"))
	}
}

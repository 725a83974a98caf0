package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
)

func (a *app) zoneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "zone",
		Short: "Put racks into zones, and give up a zone that is lost",
		Long: `A zone is a set of racks that can fail together, such as a building. With three
zones or more, the cluster places everything so that it can do without any one.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(&cobra.Command{
		Use:   "list",
		Short: "Show the zones, and whether one of them can be lost",
		Args:  cobra.NoArgs,
		RunE:  a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error { return a.showZones(cmd, c, nil) }),
	}, a.zoneSetCommand(), &cobra.Command{
		Use:   "clear",
		Short: "Take all racks out of their zones",
		Args:  cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			return a.recordZones(cmd, c, c.ClearZones(cmd.Context()))
		}),
	}, &cobra.Command{
		Use:   "lost ZONE",
		Short: "Stop waiting for a zone, and make its data anew in the others",
		Long: `While all stores of a zone are down, the cluster waits for them. This ends the wait.
The other zones then need the room for what it had. Nothing is deleted, and a store
that comes back counts again.`,
		Args: cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			return a.showZones(cmd, c, c.GiveUpZone(cmd.Context(), args[0]))
		}),
	})
	return cmd
}

func (a *app) zoneSetCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "set ZONE=RACK[,RACK...]...",
		Short: "Put racks into zones",
		Long: `Put racks into zones. Racks that are not named stay where they are, but each rack
with a store or a meta node must have a zone afterwards. The cluster then moves its
data, replicas and panels in the background: "quarry zone list" shows how far it is.
A rack with a comma in its name goes in double quotes: 'north="row 1, left",b'.`,
		Example: "  quarry zone set north=a,b east=c,d west=e,f",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			racksIn := map[string][]string{}
			for _, arg := range args {
				zone, list, _ := strings.Cut(arg, "=")
				racks := rackNames(list)
				if zone == "" || racks == nil || slices.Contains(racks, "") {
					return usagef("%q is not like north=rack-1,rack-2", arg)
				}
				racksIn[zone] = append(racksIn[zone], racks...)
			}
			return a.withClient(func(c *client.Client) error { return a.recordZones(cmd, c, c.SetZones(cmd.Context(), racksIn)) })
		},
	}
}

// rackNames returns nil unless the list is one line of CSV.
func rackNames(list string) (racks []string) {
	reader := csv.NewReader(strings.NewReader(list))
	reader.TrimLeadingSpace = true
	if lines, err := reader.ReadAll(); err == nil && len(lines) == 1 {
		for _, rack := range lines[0] {
			racks = append(racks, strings.TrimSpace(rack))
		}
	}
	return racks
}

// recordZones is showZones, but first has an authority.json beside the cluster's file learn the new zones.
func (a *app) recordZones(cmd *cobra.Command, c *client.Client, failure error) error {
	if path, err := a.clusterFile(); failure == nil && err == nil && launch.HoldsAuthority(filepath.Dir(path)) {
		if _, err := launch.ChangeFolder(cmd.Context(), filepath.Dir(path), func(f *launch.Folder) error { return f.Unchecked }); err != nil {
			cmd.PrintErrf("The zones have changed, but %s still has the old ones: %v\n", config.AuthorityFile, err)
		}
	}
	return a.showZones(cmd, c, failure)
}

// showZones follows a change, unless that has failed.
func (a *app) showZones(cmd *cobra.Command, c *client.Client, failure error) error {
	if failure != nil {
		return failure
	}
	status, err := c.Status(cmd.Context())
	if err != nil {
		return err
	}
	if status.Zones == nil {
		none := client.ZonesStatus{Gaps: []string{"The cluster has no zones."}, Zones: []client.ZoneStatus{}}
		return a.print(cmd, none, func(w io.Writer) { fmt.Fprintln(w, none.Gaps[0]) })
	}
	return a.print(cmd, status.Zones, func(w io.Writer) { describeZones(w, status.Zones) })
}

func describeZones(w io.Writer, status *client.ZonesStatus) {
	fmt.Fprintln(w, "ZONE\tSTATE\tSTORES\tMETA\tDOWN\tSTORED\tFREE\tRACKS")
	for _, zone := range status.Zones {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s\n", zone.Name, zone.State, zone.Stores, zone.MetaNodes, zone.NodesDown,
			formatBytes(zone.StoredBytes), formatBytes(zone.FreeBytes), strings.Join(zone.Racks, ","))
	}
	if status.Redundant {
		fmt.Fprintln(w, "\nThe cluster can do without any one zone.")
	} else {
		fmt.Fprintln(w, "\nThe cluster cannot count on doing without a zone now:")
	}
	for _, gap := range status.Gaps {
		fmt.Fprintln(w, "  "+gap)
	}
	if status.Imbalance != "" {
		fmt.Fprintln(w, status.Imbalance)
	}
}

package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Finish an upgrade, once every node runs the new program",
		Long: `A cluster has a version apart from its programs'. Replace the program of one node at a time, and
wait for "quarry status" to succeed in between. Any node can be put back until you finish the upgrade.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(&cobra.Command{
		Use:   "finish",
		Short: "Move the cluster to the newest version of its nodes; there is no way back",
		Args:  cobra.NoArgs,
		RunE:  a.connected(a.finishUpgrade),
	})
	return cmd
}

func (a *app) finishUpgrade(cmd *cobra.Command, c *client.Client, _ []string) error {
	before, err := c.Status(cmd.Context())
	if err != nil {
		return err
	}
	warnOfSlidingRules(cmd, "since the restart from an earlier version", before.Version.SlidRules)
	if err := c.FinishUpgrade(cmd.Context()); err != nil {
		return err
	}
	status, err := poll(cmd, c.Status, func(status client.Status) (string, bool) {
		// Another gateway may answer, and not have heard yet.
		return adoption(status.Version), status.Version.Cluster == status.Version.Newest && isAdopted(status.Version)
	})
	if err != nil {
		return err
	}
	return a.reportFinish(cmd, c, status.Version)
}

func isAdopted(v client.VersionStatus) bool {
	return len(v.AdoptingNodes) == 0 && v.AdoptingShards == 0
}

func adoption(v client.VersionStatus) string {
	text := fmt.Sprintf("%s and %s have yet to adopt version %d",
		formatCount(int64(v.AdoptingShards), "shard"), formatCount(int64(len(v.AdoptingNodes)), "node"), v.Cluster)
	if len(v.AdoptingNodes) > 0 {
		text += ": " + strings.Join(v.AdoptingNodes, ", ")
	}
	return text
}

func describeVersion(w io.Writer, v client.VersionStatus) {
	if v.Cluster == 0 { // The cluster is of a release that has no such version.
		return
	}
	fmt.Fprintf(w, "\nthe cluster has version %d\n", v.Cluster)
	switch {
	case len(v.OldNodes) > 0:
		fmt.Fprintf(w, "  upgrading\tto version %d; these still need the new program: %s\n", v.Newest, strings.Join(v.OldNodes, ", "))
	case v.Newest > v.Cluster:
		fmt.Fprintf(w, "  upgrading\tto version %d, which every node speaks; \"quarry upgrade finish\" moves there for good\n", v.Newest)
	case !isAdopted(v):
		fmt.Fprintf(w, "  upgrading\t%s\n", adoption(v))
	}
	for _, prefix := range v.SlidRules {
		fmt.Fprintf(w, "  changed\tthe lifetime of the rule for %s now counts from a file's last write\n", spellPrefix(prefix))
	}
}

package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

const runTheOthersRelease = "start this node with the release that the others run"

// formatOf returns the format of the folders in a cluster of that version.
func formatOf(version uint32) int { return disk.FormatVersion - protocol.FormatsAfter(version) }

// startingFormat returns the format that a node's folders may be migrated to, or says why this program must leave them alone.
func startingFormat(ctx context.Context, w World, peers *tls.Config) (int, error) {
	kept, _ := meta.KeptRoster(w.RosterCacheDir) // The node reports a damaged one later.
	known, speaks := cmp.Or(kept, roster.Founding(w.Config.Cluster)), protocol.Spoken()
	if err := speaks.Check(known.ClusterVersion); err != nil {
		return 0, fmt.Errorf("%w. Nothing has changed: %s", err, runTheOthersRelease)
	}
	// Only the peers can tell whether the whole cluster moves to this program, or this node alone.
	if known.ClusterVersion < speaks.Oldest {
		network := rpc.NewClient(peers) // The node's own is not to remember who was not listening yet.
		defer network.Close()
		if refusal := meta.AskIfSpoken(ctx, w.Runtime, network, known, w.Config.Address, w.Config.Contacts); refusal != nil {
			return 0, fmt.Errorf("this program cannot work with the running cluster: %w. Nothing has changed: %s. "+
				"To move to a release that is too new for the cluster, stop all nodes first", refusal, runTheOthersRelease)
		}
	}
	return formatOf(speaks.InForce(known.ClusterVersion)), nil
}

// adoptVersion follows the version in the roster that the node has kept.
func (n *Node) adoptVersion() error {
	version := n.Meta.CachedRoster().ClusterVersion
	if version == n.adopted.Load() || n.Speaks.Check(version) != nil {
		return nil
	}
	err := n.markFolders(version)
	if err == nil {
		n.adopted.Store(version)
	}
	return err
}

// raiseFormats marks a node's directory, and the folders in it, with the format of a version.
func raiseFormats(w World, path string, version uint32) error {
	paths := []string{path}
	for _, part := range parts {
		if part.role == w.Config.Role {
			paths = append(paths, filepath.Join(path, part.name))
		}
	}
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil { // It is not to be made anew.
			return err
		}
		dir, err := disk.Open(path)
		if err == nil {
			err = disk.Raise(dir, formatOf(version))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func (n *Node) versionMetrics() prometheus.Collector {
	return metrics.Table[*Node]{
		Labels: []string{"release"},
		Rows:   func(yield func(*Node, ...string)) { yield(n, protocol.Release()) },
		Columns: []metrics.Column[*Node]{
			metrics.Number("quarry_node_cluster_version", "The cluster's version, as far as this node has adopted it.",
				func(n *Node) int64 { return int64(n.adopted.Load()) }),
			metrics.Number("quarry_node_oldest_version", "The oldest version that its program speaks.", func(n *Node) int64 { return int64(n.Speaks.Oldest) }),
			metrics.Number("quarry_node_newest_version", "The newest version that its program speaks.", func(n *Node) int64 { return int64(n.Speaks.Newest) }),
		},
	}
}

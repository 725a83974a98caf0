package inspect

import (
	"cmp"

	"fernhill.example/quarry/internal/base/protocol"
)

// VersionStatus says where the cluster stands in an upgrade.
type VersionStatus struct {
	Cluster uint32 `json:"cluster"`
	// Newest is the highest version that any node speaks.
	Newest uint32 `json:"newest"`
	// OldNodes do not speak that, or are not known to.
	OldNodes []string `json:"old_nodes"`
	// AdoptingNodes are up, and have yet to adopt the cluster's version. AdoptingShards also counts the shards that did not answer.
	AdoptingNodes  []string `json:"adopting_nodes"`
	AdoptingShards int      `json:"adopting_shards"`
	// SlidRules is as in the roster.
	SlidRules []string `json:"slid_rules,omitempty"`
}

func (o observation) version() VersionStatus {
	status := VersionStatus{Cluster: cmp.Or(o.roster.ClusterVersion, protocol.First), OldNodes: []string{}, AdoptingNodes: []string{}, SlidRules: o.roster.SlidRules}
	status.Newest = status.Cluster
	newest := make([]uint32, len(o.reports))
	for i, node := range o.roster.Nodes {
		newest[i] = cmp.Or(o.reports[i].GetNewestVersion(), node.NewestVersion)
		status.Newest = max(status.Newest, newest[i])
	}
	for i, node := range o.roster.Nodes {
		if status.Newest > status.Cluster && newest[i] < status.Newest {
			status.OldNodes = append(status.OldNodes, node.Name)
		}
		// No program is too old for the first version.
		if report := o.reports[i]; report != nil && max(report.AdoptedVersion, protocol.First) < status.Cluster {
			status.AdoptingNodes = append(status.AdoptingNodes, node.Name)
		}
	}
	for _, answer := range o.summaries {
		if !answer.GetSummary().Allows(status.Cluster) {
			status.AdoptingShards++
		}
	}
	return status
}

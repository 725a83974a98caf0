package client

import (
	"context"
	"net/http"
)

// VersionStatus says where a cluster stands in an upgrade.
type VersionStatus struct {
	// Cluster is the version that all nodes must speak. Only [Client.FinishUpgrade] raises it.
	Cluster uint32 `json:"cluster"`
	// Newest is the highest version that any node speaks. An upgrade is under way while it is above Cluster.
	Newest uint32 `json:"newest"`
	// OldNodes keep that upgrade from finishing.
	OldNodes []string `json:"old_nodes"`
	// AdoptingNodes and AdoptingShards have yet to follow the cluster's version.
	AdoptingNodes  []string `json:"adopting_nodes"`
	AdoptingShards int      `json:"adopting_shards"`
	// SlidRules have come to count from a file's last write, as the cluster was restarted from before version 11. The finish forgets them.
	SlidRules []string `json:"slid_rules,omitempty"`
}

// FinishUpgrade moves the cluster to the newest version that its nodes speak, after which no
// older program can run in it. It is [ErrRefused] while any node is older, or does not answer.
func (c *Client) FinishUpgrade(ctx context.Context) error {
	r := c.adminChange(http.MethodPost, "/v1/upgrade")
	r.query = "finish"
	return c.confirm(ctx, r)
}

package node

import (
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/meta"
)

func TestANodeThatCountsOtherShardsThanItsClusterEnds(t *testing.T) {
	n := &Node{World: World{Config: config.Node{Cluster: config.Cluster{Shards: 8}}}}
	n.Meta = meta.NewClient(task.System(), nil, config.Cluster{Shards: 16})
	if err := n.checkMembership(); err == nil || !strings.Contains(err.Error(), "says 8 shards, but the cluster has 16") {
		t.Errorf("the check gave %v", err)
	}
}

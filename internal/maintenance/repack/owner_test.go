package repack

import (
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
)

func TestEachShardHasOneRepackerThatIsUp(t *testing.T) {
	const shards, up = 64, 4
	nodes := &roster.Roster{}
	for i := range up + 1 {
		nodes.Nodes = append(nodes.Nodes, &roster.Node{Name: fmt.Sprint("repacker-", i), Role: string(config.Repacker), Down: i == 2})
	}
	servers, served := map[uint32]int{}, map[string]int{}
	for shard := uint32(1); shard <= shards; shard++ {
		for _, n := range nodes.Nodes {
			if !n.Down && rank(nodes, n.Name, shard) == 0 {
				servers[shard]++
				served[n.Name]++
			}
		}
		if servers[shard] != 1 {
			t.Errorf("shard %d has %d repackers", shard, servers[shard])
		}
	}
	for name, count := range served {
		if count != shards/up {
			t.Errorf("%s serves %d shards", name, count)
		}
	}
	if rank(nodes, "repacker-2", 1) != 0 || rank(nodes, "new", 1) != 0 {
		t.Error("a repacker that the roster does not show as up must not count on the others")
	}
}

package meta

import (
	"context"
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/knownbug"
)

// pollAfterRecovery polls a cluster whose meta-3 has missed a recovery, and remembers what has become of meta-1 before that.
func pollAfterRecovery(t *testing.T, metas int, remember func(*roster.Roster)) {
	t.Helper()
	cluster := config.Cluster{Shards: 1, Replicas: 3}
	for i := range metas {
		name := fmt.Sprint("meta-", i+1)
		cluster.Founders = append(cluster.Founders, config.Founder{ID: uint64(i + 1), Name: name, Role: config.Meta, Rack: name, Address: name})
	}
	recovered, lost := roster.Founding(cluster).Recover(100), roster.Founding(cluster).Recover(50)
	remember(lost)
	network := metaRosters{byName: map[string]*roster.Roster{}}
	for _, f := range cluster.Founders {
		network.byName[f.Name] = recovered
	}
	network.byName["meta-3"] = lost
	if err := sim.NewWorld(1).Run(func(p *sim.Process) {
		client := NewClient(p, network, cluster)
		client.VetMetaNodes(config.Node{})
		client.adopt(recovered)
		for _, which := range []string{"first", "next"} {
			if !client.vetting.poll(context.Background(), "") || client.Roster().Version != recovered.Version {
				t.Errorf("the %s poll fails, or leaves version %d", which, client.Roster().Version)
			}
		}
	}); err != nil {
		t.Fatal(err)
	}
}

func rememberRemoval(r *roster.Roster) { r.Removed = append(r.Removed, r.Node("meta-1")) }

func TestAMetaNodeThatMissedARecoveryIsOutvoted(t *testing.T) {
	t.Run("a removal", func(t *testing.T) { pollAfterRecovery(t, 4, rememberRemoval) })
	t.Run("a revival", func(t *testing.T) { pollAfterRecovery(t, 4, func(r *roster.Roster) { r.Node("meta-1").RevivedAt = 1 }) })
}

func TestOneOfThreeMetaNodesThatMissedARecoveryIsOutvoted(t *testing.T) {
	knownbug.Open(t, "missed-recovery-fails-polls")
	pollAfterRecovery(t, 3, rememberRemoval)
}

package meta

import (
	"context"
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/roster"
)

// meta-3 has an older roster than its peers, in which meta-1 was removed or revived. If
// no recovery has undone that, meta-1 is a thief, and the later roster is forged.
func TestAMetaNodeThatMissedARecoveryIsOutvoted(t *testing.T) {
	endings := map[string]func(*roster.Roster){
		"a removal": func(r *roster.Roster) { r.Removed = append(r.Removed, r.Node("meta-1")) },
		"a revival": func(r *roster.Roster) { r.Node("meta-1").RevivedAt = 1 },
	}
	for name, c := range map[string]struct {
		metas int
		// stores has each store's roster. Any other word is a store that is down.
		stores   []string
		outvoted bool
	}{
		"by two meta nodes":               {4, []string{"down", "down", "down"}, true},
		"by one, and most stores":         {3, []string{"later", "later", "down"}, true},
		"not by one, and one store":       {3, []string{"later", "down", "down"}, false},
		"not against the stores":          {3, []string{"later", "older", "older"}, false},
		"not with stores that merely lag": {3, []string{"oldest", "oldest", "oldest"}, false},
	} {
		for ending, end := range endings {
			t.Run(name+"/"+ending, func(t *testing.T) {
				cluster := config.Cluster{Shards: 1, Replicas: 3}
				found := func(role config.Role, count int) {
					for i := range count {
						name := fmt.Sprint(role, "-", i+1)
						cluster.Founders = append(cluster.Founders, config.Founder{ID: uint64(len(cluster.Founders) + 1), Name: name, Role: role, Rack: name, Address: name})
					}
				}
				found(config.Meta, c.metas)
				found(config.Store, len(c.stores))
				first := roster.Founding(cluster)
				rosters := map[string]*roster.Roster{"later": first.Recover(100), "older": first.Recover(50), "oldest": first.Recover(10)}
				end(rosters["older"])
				network := metaRosters{byName: map[string]*roster.Roster{
					"meta-1": rosters["later"], "meta-2": rosters["later"], "meta-3": rosters["older"], "meta-4": rosters["later"],
				}}
				for i, has := range c.stores {
					network.byName[fmt.Sprint("store-", i+1)] = rosters[has]
				}
				if err := sim.NewWorld(1).Run(func(p *sim.Process) {
					client := NewClient(p, network, cluster)
					client.VetMetaNodes(config.Node{})
					client.adopt(rosters["later"])
					for _, which := range []string{"first", "next"} {
						if passed := client.vetting.poll(context.Background(), ""); passed != c.outvoted || client.Roster().Version != rosters["later"].Version {
							t.Errorf("the %s poll passes: %v, and leaves version %d", which, passed, client.Roster().Version)
						}
					}
				}); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

package meta_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// The store objects only for a shard, so the root group brings it into its new timeline.
func TestAStoreThatHasOnlyTheRosterOfARevocationKeepsTheKeyOut(t *testing.T) {
	t.Parallel()
	for restarts := range 3 {
		t.Run(fmt.Sprint(restarts, " restarts"), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
				for _, n := range c.Meta.Roster().WithRole(config.Repacker) {
					c.CutPower(n.Name)
				}
				addBareKey(c, "kept")
				addBareKey(c, "revoked")
				quietBackup(c)
				others := slices.Concat(allMetas, allStores)
				backup := backUpMachines(c, others)
				c.Must(c.Append("default/lost", []byte("lost")))
				c.Sleep(witnessWindow)
				forgetfulStores(c)
				changeRosterTo(c, &roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "revoked"}})
				c.Sleep(witnessWindow)
				c.CutPower("store-4")
				c.Carry = nil
				restartMachines(c, others, backup)
				c.Sleep(time.Minute)
				if restarts > 0 {
					restartMachines(c, allMetas, backUpMachines(c, allMetas))
					c.Sleep(time.Minute)
				}
				c.Start("store-4")
				if c.Sleep(10 * time.Second); restarts > 1 {
					c.CutPower("store-4")
					c.Start("store-4")
					c.Sleep(10 * time.Second)
				}
				current := recoverWith(c, meta.Verdicts{Confirmed: []string{"keys@store-4"}})
				c.Check(current.HasKey("kept") && !current.HasKey("revoked") && len(current.Gaps) == 0, "it has %v and %v", current.Keys, current.Gaps)
			})
		})
	}
}

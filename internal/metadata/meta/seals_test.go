package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/commit"
	"fernhill.example/quarry/test/rig"
)

// The thief changes the points that it is told, and keeps their seals.
func TestAStoreCannotMakeUpAnObjection(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*timeline.Point){
		"another founding":   func(p *timeline.Point) { p.Founding, p.Timeline = 1, 1 },
		"another timeline":   func(p *timeline.Point) { p.Timeline++ },
		"later changes":      func(p *timeline.Point) { p.Index += 1 << 30 },
		"all the recoveries": func(p *timeline.Point) { p.Recoveries = timeline.MaxRecoveries },
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 5}, func(c *rig.Cluster) {
				c.Must(c.Append("default/file", []byte("bytes")))
				backup, liar, claimed := backUp(c, allMetas), rpc.Mux{}, &timeline.Points{}
				rpc.Handle(liar, rpc.Route{Name: "store.Witness"}, func(_ context.Context, told *timeline.Updates) (*timeline.Points, error) {
					for _, update := range told.CloneVT().Updates {
						forge(update.Latest)
						claimed.Set(update.Latest)
					}
					return claimed, nil
				})
				liar["store.Seen"] = func(context.Context, []byte) (rpc.Message, error) { return claimed, nil }
				c.Impersonate("store-5", liar, "store-5")
				for range 20 {
					c.Must(c.Append("default/other", []byte("other")))
					c.Sleep(time.Second)
				}
				c.Check(len(claimed.Points) > 0, "the thief was told nothing")
				restart(c, allMetas, backUp(c, allMetas))
				c.Check(string(c.Read("default/file")) == "bytes", "the file is damaged")

				restart(c, allMetas, backup)
				c.Until("the status to say so", 10*time.Second, says(c, "an old copy"))
				c.Must(c.Operator().AcceptLoss(context.Background()))
				c.Check(string(c.Read("default/file")) == "bytes", "the file is damaged")
			})
		})
	}
}

// The store's objection is true, and the operator cannot stop it.
func TestAStoreCanBeExcludedWithoutTheRootGroup(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		everyone := append(append([]string{"store-4"}, allMetas...), allStores...)
		writes := func() bool { return c.Write(catalog.Verb_VERB_PUT, "default/empty", 0, nil) == nil }
		backup := backUpMachines(c, everyone)
		c.Must(c.Append("default/later", []byte("later")))
		c.Sleep(time.Minute)
		ahead := restartMachines(c, everyone, backup)
		c.Until("a write", 10*time.Second, writes)
		restartMachines(c, []string{"store-4"}, ahead)
		c.Until("the groups to stop", 10*time.Second, func() bool { return status(c).OutdatedGroups == 2 })

		for _, name := range allMetas {
			c.Must(disk.Replace(c.IdentityDisk(name).Mount(c.Processes["gateway-1"]), commit.ExcludedStoresFile, []byte("store-4\n")))
		}
		c.Until("a write", 20*time.Second, writes)
		c.Must(c.Operator().Drain(context.Background(), "store-4"))
		c.Until("the removal", 5*time.Minute, func() bool { return c.Operator().Remove(context.Background(), "store-4") == nil })
	})
}

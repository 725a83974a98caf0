package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func moveAllMetas(c *rig.Cluster, backup folders) {
	forEachNode(allMetas, c.CutPower)
	for _, name := range allMetas {
		c.Revive(name, "new-"+name)
		if folder, kept := backup[name]; kept {
			c.Restore(name, folder)
		} else {
			c.Wipe(name)
		}
	}
	forEachNode(allMetas, c.Start)
}

func goesOnAtTheNewAddresses(c *rig.Cluster) {
	c.Until("a write", time.Minute, func() bool { return c.Append("default/log", []byte(", after")) == nil })
	c.Check(string(c.Read("default/log")) == "before, after", "the file is %q", c.Read("default/log"))
	c.Until("health", 5*time.Minute, c.Healthy)
	c.Sleep(time.Minute) // The redirects lapse.
	c.Check(c.Healthy() && c.Meta.Roster().Node("meta-1").Address == "new-meta-1", "the roster is %v", c.Meta.Roster())
}

func TestABackupStartsThoughAllMetaNodesHaveMoved(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"all folders", "the first folder", "the last folder"} {
		t.Run(way, func(t *testing.T) {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				c.Must(c.Append("default/log", []byte("before")))
				backup := quietBackup(c).folders
				c.Must(c.Append("default/log", []byte("lost")))
				c.Sleep(witnessWindow)
				switch way {
				case "the first folder":
					backup = folders{"meta-1": backup["meta-1"]}
				case "the last folder":
					backup = folders{"meta-3": backup["meta-3"]}
				}
				moveAllMetas(c, backup)
				c.Sleep(time.Minute)
				recoverOnce(c)
				goesOnAtTheNewAddresses(c)
			})
		})
	}
}

func TestTheNewestFoldersStartThoughAllMetaNodesHaveMoved(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("before")))
		forEachNode(allMetas, c.CutPower)
		moveAllMetas(c, backUp(c, allMetas))
		goesOnAtTheNewAddresses(c)
	})
}

// The backup does not list it, so it has to hear of them from the stores.
func TestAGatewayThatJoinedSinceTheBackupFindsTheMovedMetaNodes(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		backup := quietBackup(c)
		c.AddGateway("gateway-2")
		c.Sleep(witnessWindow)
		moveAllMetas(c, backup.folders)
		gateway, reached := c.OtherGateway("gateway-2"), false
		gateway.Runtime.Go(func() {
			for !reached && task.Sleep(context.Background(), gateway.Runtime, time.Second) {
				reached = gateway.Inspector.Status(context.Background()).OutdatedGroups > 0
			}
		})
		c.Until("its status to say so", 2*time.Minute, func() bool { return reached })
	})
}

func TestAThiefDrawsNoCallsByAnnouncingARevival(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"replaced", "removed", "the node runs"} {
		t.Run(way, func(t *testing.T) {
			rig.Play(t, withASpareMetaNode, func(c *rig.Cluster) {
				stolen, directions := c.Identity("meta-4"), rpc.Route{Name: "node.directions"}
				stolen.RevivedAt = 1
				switch way {
				case "replaced":
					c.CutPower("meta-4")
					c.Revive("meta-4", "thief")
					c.Revive("meta-4", "new-meta-4")
					c.Start("meta-4")
					c.Until("the revival", time.Minute, func() bool { return c.Assembled("store-1").Meta.Roster().Node("meta-4").RevivedAt == 2 })
					c.CutPower("meta-4")
				case "removed":
					drainAndRemove(c, "meta-4")
					c.Sleep(3 * time.Second)
				}
				mux := rpc.Mux{}
				rpc.Handle(mux, directions, func(context.Context, *meta.MetaAddressesRequest) (*meta.MetaAddresses, error) {
					return &meta.MetaAddresses{}, nil
				})
				c.ServeAs(stolen, mux, "thief")
				said := &meta.MetaAddresses{}
				c.Must(c.As(stolen).Call(context.Background(), "store-1", directions, &meta.MetaAddressesRequest{RevivedAddress: "thief"}, said))
				c.Check(len(said.Revived) == 0, "the store calls %v", said.Revived)
			})
		})
	}
}

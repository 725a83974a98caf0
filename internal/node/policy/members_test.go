package policy_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

func remove(c *rig.Cluster, name string) {
	c.Must(c.Operator().Drain(context.Background(), name))
	c.Until("the removal", time.Minute, func() bool { return c.Operator().Remove(context.Background(), name) == nil })
}

func TestARemovedNodeIsRefusedAlsoAfterRestarts(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		id, holder := writeSomething(c)
		attacker := stealing(c, "repacker-1")
		c.CutPower(attacker.Name)
		c.Must(attacker.read(holder, id))
		remove(c, attacker.Name)
		c.Sleep(3 * time.Second)
		for _, a := range slices.Concat(storeAttempts(id, holder), shardAttempts(), rosterAttempts()) {
			err := a.try(attacker)
			c.Check(rpc.ReasonOf(err) == rpc.Removed, "it tried to %s, and got: %v", a.what, err)
		}

		// Nobody is left who could tell the store again.
		c.CutPower("meta-1")
		c.CutPower(holder)
		c.Start(holder)
		c.Sleep(5 * time.Second)
		c.Check(rpc.ReasonOf(attacker.read(holder, id)) == rpc.Removed, "the store has forgotten")
	})
}

func TestAStoreThatMissedARemovalLearnsOfItBeforeItAnswers(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		id, holder := writeSomething(c)
		attacker := stealing(c, "repacker-1")
		c.CutPower(attacker.Name)
		c.CutPower(holder)
		remove(c, attacker.Name)
		task.Each(c.Runtime, 1000, 1000, func(i int) {
			if c.Sleep(time.Duration(i) * 100 * time.Microsecond); i == 100 {
				c.Start(holder)
			}
			c.Check(attacker.read(holder, id) != nil, "the removed node read a user's bytes")
		})
		c.Check(rpc.ReasonOf(attacker.read(holder, id)) == rpc.Removed, "the store has not come back")
	})
}

func TestOnlyTheNewestCertificateOfANameCounts(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		id, holder := writeSomething(c)
		old := stealing(c, "repacker-1")
		c.CutPower(old.Name)
		revived, second := old, old
		revived.RevivedAt, second.Serial, second.RevivedAt = 5, 1, 9
		c.Must(revived.beat(&roster.Node{Id: old.ID, Name: old.Name, Role: old.Role, RevivedAt: 5}))
		c.Sleep(3 * time.Second)
		c.CutPower("meta-1")
		c.CutPower(holder)
		c.Start(holder)
		c.Sleep(5 * time.Second)
		c.Must(revived.read(holder, id))
		c.Check(rpc.ReasonOf(old.read(holder, id)) == rpc.Removed, "the old certificate still serves")
		c.Check(rpc.ReasonOf(second.read(holder, id)) == rpc.Duplicate, "that of an old authority serves")
	})
}

// A node that cannot reach the root group asks anyone for help.
func TestAStoreCannotLieToThoseWhoCallIt(t *testing.T) {
	for name, lie := range map[string]func(forged *roster.Roster) (rpc.Message, error){
		"a forged roster": func(forged *roster.Roster) (rpc.Message, error) { return &meta.Response{Roster: forged}, nil },
		"that they were removed": func(*roster.Roster) (rpc.Message, error) {
			return nil, &rpc.Refusal{Reason: rpc.Removed}
		},
		"that it is a meta node": func(*roster.Roster) (rpc.Message, error) {
			return &meta.MetaAddresses{Targets: []string{"meta/meta-9/0@store-1", "meta/store-1/0@store-1", "store/store-1/0@elsewhere"}}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
				forged, asked := c.Meta.Roster().CloneVT(), map[string]int{}
				forged.Version, forged.Keys = 1<<40, []*roster.Key{{Id: "forged", Right: roster.Right_RIGHT_ADMIN}}
				mux := rpc.Mux{}
				for _, route := range c.Routes() {
					mux[route] = func(context.Context, []byte) (rpc.Message, error) {
						asked[route]++
						return lie(forged)
					}
				}
				c.CutPower("meta-1")
				c.Impersonate("store-1", mux, "store-1", "elsewhere")
				c.Sleep(5 * time.Minute) // The rig fails if a node ends.
				c.Check(len(asked) == 1 && asked["node.directions"] > 0, "the store was asked %v", asked)
				c.Check(!c.Meta.Roster().HasKey("forged"), "the gateway has taken the forged roster")
			})
		})
	}
}

func TestNothingIsSentToANodeAtAnothersAddress(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		moved := c.Meta.Roster().Node("store-1").CloneVT()
		moved.Address = "store-2"
		c.CutPower("store-1")
		c.Must(stealing(c, "store-1").beat(moved))
		current, err := c.Meta.RefreshRoster(context.Background())
		c.Must(err)
		_, err = c.Inspector.Stores.InventoryDigest(context.Background(), current.Node("store-1").Target(), 1)
		c.Check(errors.Is(err, rpc.ErrNotSent), "store-2 has answered for store-1: %v", err)
	})
}

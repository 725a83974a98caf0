package policy_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// formerMetaLies are what the thief of a meta node answers to every heartbeat, given the last roster that it had.
var formerMetaLies = map[string]func(last *roster.Roster, self string) (*meta.Response, error){
	"nothing new": func(*roster.Roster, string) (*meta.Response, error) { return &meta.Response{}, nil },
	"a high version": func(last *roster.Roster, _ string) (*meta.Response, error) {
		last.Version = 1 << 60
		return &meta.Response{Roster: last}, nil
	},
	"the others are removed": func(last *roster.Roster, self string) (*meta.Response, error) {
		last.Version = 1 << 60
		for _, n := range last.WithRole(config.Meta) {
			if n.Name != self {
				last.Removed = append(last.Removed, n)
			}
		}
		return &meta.Response{Roster: last}, nil
	},
	"you are removed": func(*roster.Roster, string) (*meta.Response, error) {
		return nil, &rpc.Refusal{Reason: rpc.Removed, Message: "go away"}
	},
}

// The thief is the very meta node that relays the store's heartbeats.
func TestAStoreThatMissedTheRemovalOfAMetaNodeIsNotCapturedByIt(t *testing.T) {
	for what, lie := range formerMetaLies {
		for _, absence := range []string{"down", "down, and then alone with the thief", "cut off"} {
			t.Run(fmt.Sprint(what, "/", absence), func(t *testing.T) {
				rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Stores: 4}, func(c *rig.Cluster) { missRemovalOfRelay(c, lie, absence) })
			})
		}
	}
}

func missRemovalOfRelay(c *rig.Cluster, lie func(*roster.Roster, string) (*meta.Response, error), absence string) {
	const victim = "store-4"
	c.Until("health", time.Minute, c.Healthy)
	c.Sleep(3 * time.Second)
	last := c.Meta.Roster()
	metas := last.WithRole(config.Meta)
	thief := stealing(c, metas[c.Identity(victim).ID%uint64(len(metas))].Name)
	if absence == "cut off" {
		c.Isolate(victim)
	} else {
		c.CutPower(victim)
	}
	c.Must(c.Operator().Drain(context.Background(), thief.Name))
	c.Until("the drain", time.Minute, func() bool { return c.Meta.Roster().GroupsOn(thief.ID) == 0 })
	remove(c, thief.Name)
	answer := func(context.Context, []byte) (rpc.Message, error) { return lie(last.CloneVT(), thief.Name) }
	directions := func(context.Context, []byte) (rpc.Message, error) {
		said, _ := lie(last.CloneVT(), thief.Name)
		addresses := &meta.MetaAddresses{}
		for _, n := range said.GetRoster().GetRemoved() {
			addresses.Removed = append(addresses.Removed, n.Name)
		}
		return addresses, nil
	}
	c.Impersonate(thief.Name, rpc.Mux{"meta.roster": answer, "meta.relay": answer, "meta.known_roster": answer, "node.directions": directions}, thief.Name)
	c.Sleep(10 * time.Second)

	disobeyed := func(span time.Duration) {
		for end := c.Runtime.Elapsed() + span; c.Runtime.Elapsed() < end; c.Sleep(50 * time.Millisecond) {
			c.Check(thief.call(victim, "store.Progress", &store.ProgressRequest{}) != nil, "the store obeys the removed %s", thief.Name)
		}
	}
	switch absence {
	case "cut off":
		c.Heal()
		c.Sleep(3 * time.Second)
	case "down":
		c.Start(victim)
	default:
		for _, n := range c.Meta.Roster().WithRole(config.Meta) {
			c.Cut(victim, n.Name)
		}
		c.Start(victim)
		disobeyed(20 * time.Second)
		c.Heal()
	}
	disobeyed(20 * time.Second)
	refusal, _ := errors.AsType[*rpc.Refusal](thief.call(victim, "store.Delete", &store.CopyList{}))
	c.Check(refusal != nil && refusal.Reason == rpc.Removed, "the store has not learned of the removal: %v", refusal)
	c.Check(c.Meta.Roster().Node(victim).Serving(), "the store is not back")
	c.Check(c.Assembled(victim).Meta.Roster().Version <= c.Meta.Roster().Version+1, "the store keeps a forged roster")
}

func TestAMetaNodeThatMissedARemovalTakesNoRaftMessageFromTheRemovedOne(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 5, Replicas: 3}, func(c *rig.Cluster) {
		c.Until("health", time.Minute, c.Healthy)
		thief := stealing(c, "meta-2")
		c.CutPower("meta-5")
		c.Sleep(10 * time.Second)
		c.Must(c.Operator().Drain(context.Background(), thief.Name))
		c.Until("the removal", 10*time.Minute, func() bool { return c.Operator().Remove(context.Background(), thief.Name) == nil })
		noNews := func(context.Context, []byte) (rpc.Message, error) { return &meta.Response{}, nil }
		c.Impersonate(thief.Name, rpc.Mux{"meta.roster": noNews, "node.directions": noNews}, thief.Name)
		c.Start("meta-5")
		send := func() error { return thief.call("meta-5", "raft.envelope", &raftgroup.Envelope{From: thief.ID}) }
		for range 100 {
			c.Check(send() != nil, "a message of the removed node was taken")
		}
		c.Check(rpc.ReasonOf(send()) == rpc.Removed, "the meta node has not learned of the removal")
	})
}

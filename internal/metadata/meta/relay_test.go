package meta_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestNoFaultOfARelayLooksLikeTheDeathOfItsNodes(t *testing.T) {
	t.Parallel()
	cutFrom := func(prefix string) func(*rig.Cluster, string) func() {
		return func(c *rig.Cluster, relay string) func() {
			for other := range c.Processes {
				if strings.HasPrefix(other, prefix) && other != relay {
					c.Cut(relay, other)
				}
			}
			return c.Heal
		}
	}
	for name, inflict := range map[string]func(c *rig.Cluster, relay string) (undo func()){
		"killed": func(c *rig.Cluster, relay string) func() {
			c.CutPower(relay)
			return func() { c.Start(relay) }
		},
		"frozen": func(c *rig.Cluster, relay string) func() {
			c.Processes[relay].Pause()
			return c.Processes[relay].Resume
		},
		"mute to its peers":  cutFrom("meta"),
		"mute to its stores": cutFrom("store"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Stores: 12}, func(c *rig.Cluster) {
				c.Overhear = func(_ string, _, response rpc.Message) {
					if answer, ok := response.(*meta.Response); ok {
						for _, n := range answer.GetRoster().GetNodes() {
							c.Check(!n.Down || n.Role == "meta", "%s was taken for down", n.Name)
						}
					}
				}
				for round := range 12 { // One of the four leads the root, and one has no replica of it.
					undo := inflict(c, fmt.Sprint("meta-", round%4+1))
					c.Sleep(12*time.Second + time.Duration(c.Runtime.Random()%uint64(time.Second)))
					undo()
					c.Sleep(10 * time.Second)
				}
			})
		})
	}
}

func TestANodeThatCannotReachTheLeaderAloneIsNotTakenForDown(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 12}, func(c *rig.Cluster) {
		for i := range 3 { // One of them leads.
			for store := range 12 {
				c.Cut(fmt.Sprint("store-", store+1), fmt.Sprint("meta-", i+1))
			}
			for range 300 {
				c.Sleep(100 * time.Millisecond)
				for _, n := range c.Meta.Roster().Nodes {
					c.Check(!n.Down, "%s was taken for down", n.Name)
				}
			}
			c.Heal()
			c.Sleep(10 * time.Second)
		}
	})
}

func TestRelayedNodesAreMissedAndHearOfChanges(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 6}, func(c *rig.Cluster) {
		for i := range 6 {
			name := fmt.Sprint("store-", i+1)
			c.Processes[name].Pause()
			c.Until(name+" to be down", 7*time.Second, func() bool { return c.Meta.Roster().Node(name).Down })
			c.Processes[name].Resume()
			c.Until(name+" to be up", 3*time.Second, func() bool { return !c.Meta.Roster().Node(name).Down })
		}
	})
}

func TestHeartbeatsReachTheLeaderInFewBatches(t *testing.T) {
	t.Parallel()
	const metas, stores, seconds = 3, 90, 20
	rig.Play(t, rig.Shape{Metas: metas, Replicas: 3, Stores: stores}, func(c *rig.Cluster) {
		direct, batches := 0, map[string]int{}
		c.Overhear = func(from string, request, _ rpc.Message) {
			if heartbeat, ok := request.(*meta.RosterRequest); ok && strings.HasPrefix(from, "store") && heartbeat.Node != nil {
				direct++
			} else if ok && strings.HasPrefix(from, "meta") && len(heartbeat.Alive) > 0 {
				batches[from]++
			}
		}
		c.Sleep(seconds * time.Second)
		c.Check(direct == 0 && len(batches) == metas, "%d beats went to the leader itself, and the relays sent %v", direct, batches)
		for relay, count := range batches {
			c.Check(count <= 6*seconds, "%s sent %d batches", relay, count)
		}
	})
}

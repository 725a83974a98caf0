package members_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// The slab is still open when the scan counts it, so no move is planned that would bring another scan.
func TestASlabInOneZoneIsSpreadSoonAfterASlowScan(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 9, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("line")))
		racksIn, dealt := map[string][]string{}, map[string]int{}
		for _, n := range c.Meta.Roster().Nodes {
			zone := "a"
			if n.Role != "store" {
				zone, dealt[n.Role] = string(rune('a'+dealt[n.Role]%3)), dealt[n.Role]+1
			} else if !slices.Contains(c.Stores("default/log"), n.Name) {
				zone, dealt[n.Role] = string(rune('b'+dealt[n.Role]%2)), dealt[n.Role]+1
			}
			racksIn[zone] = append(racksIn[zone], n.Rack)
		}
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if _, compares := message.(*store.InventoryDigestRequest); compares {
				c.Sleep(3 * time.Second)
			}
			return nil
		}
		c.Must(c.Operator().SetZones(context.Background(), racksIn))
		c.Until("the slab to be counted", time.Minute, func() bool { return zoneStatus(c).BoundSlabs > 0 })
		c.Carry = nil
		c.Until("the slab to be spread", 90*time.Second, func() bool { return zoneStatus(c).Redundant })
	})
}

package members_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// The only shard is down, and the root group is not.
func TestADrainIsRefusedForLackOfRoomThoughNoRecordCanBeRead(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 2, Stores: 4}, func(c *rig.Cluster) {
		fill(c, 20)
		c.Sleep(time.Minute)
		c.Overhear = func(_ string, _, response rpc.Message) {
			if report, ok := response.(*inspect.Report); ok {
				report.FreeBytes = 1 << 20
			}
		}
		c.CutPower("meta-2")
		err := c.Operator().Drain(context.Background(), "store-1")
		c.Check(errors.Is(err, members.ErrRefused), "the drain got: %v", err)
	})
}

// Its disk is like the others'. It keeps what it is given, and says that it has nothing.
func TestAStoreThatClaimsToBeEmptyGetsNoMoreThanItsShare(t *testing.T) {
	knownbug.Open(t, "store-draws-others-copies")
	rig.Play(t, rig.Shape{Stores: 9}, func(c *rig.Cluster) {
		liar := c.Meta.Roster().Node("store-9").Incarnation
		c.Overhear = func(_ string, _, response rpc.Message) {
			if report, ok := response.(*inspect.Report); ok && report.Incarnation == liar {
				report.StoredBytes = 0
			}
		}
		fill(c, 45)
		c.Sleep(15 * time.Minute)
		c.Overhear = nil
		held, other := member(c, "store-9").StoredBytes, member(c, "store-1").StoredBytes
		c.Check(held < other*3/2, "it holds %d bytes, and an honest store %d", held, other)
	})
}

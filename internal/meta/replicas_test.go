package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// A shard moves away from one member while another is cut off. The one that left loses
// power the moment its replica is gone, and the third loses its disk. If both then
// vote, all the old members agree on the one that missed the latest write.
func TestANodeThatDiesAsItDropsAReplicaDoesNotReviveTheOldGroup(t *testing.T) {
	const shard, name = 1, "default/log"
	// The one that leaves has no replica of the root group, which would remind it.
	const heir, wiped, sleeper, former = "meta-1", "meta-2", "meta-3", "meta-4"
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3}, func(c *rig.Cluster) {
		c.Must(c.Append(name, []byte("a")))
		c.Isolate(sleeper)
		c.Must(c.Append(name, []byte("b")))
		slow := c.IdentityDisk(former)
		slow.ShortestSync, slow.LongestSync = 2*time.Second, 2*time.Second
		c.Must(c.Operator().Drain(context.Background(), former))
		for deadline := c.Runtime.Elapsed() + time.Minute; !c.Dropped(former, shard); c.Sleep(10 * time.Millisecond) {
			c.Check(c.Runtime.Elapsed() < deadline, "the replica was never dropped")
		}
		c.CutPower(former)
		c.CutPower(wiped)
		c.Wipe(wiped)

		// The old members are left alone, so that nobody tells them of the move in time.
		c.Heal()
		for _, other := range []string{heir, "gateway-1", "repacker-1", "store-1", "store-2", "store-3"} {
			for _, member := range []string{wiped, sleeper, former} {
				c.Cut(other, member)
			}
		}
		c.Cut(wiped, former)
		c.Start(former)
		c.Start(wiped)
		c.Sleep(10 * time.Second)
		c.Heal()
		c.Isolate(heir)
		info, err := c.Files.Stat(context.Background(), name)
		c.Check(err != nil, "the old members answered: %v", info)
		c.Heal()
		c.Check(string(c.Read(name)) == "ab", "a write was lost")
	})
}

package raftgroup_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/kv"
)

// fallBehind leaves a follower without several pages' worth of commands.
func fallBehind(c *cluster) (follower *node) {
	leader := c.settle(c.nodes...)
	follower = c.without(leader)[0]
	c.isolate(follower)
	c.save(leader, 12, 300<<10)
	c.sleep(time.Second)
	c.save(leader, 1, 5<<10) // Fills one more segment, whose checkpoint covers all of the above.
	c.sleep(time.Second)
	return follower
}

func storedBytes(store kv.Reader) (size int) {
	store.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		size += len(key) + len(value)
		return true
	})
	return size
}

func (c *cluster) checkOneCopy(n *node) {
	const oneCopyBytes = 12*300<<10 + 5<<10 + 1<<10
	c.check(storedBytes(n.store) < oneCopyBytes, "node %d stores %d bytes", n.id, storedBytes(n.store))
}

func TestFollowerCatchesUpFromASnapshot(t *testing.T) {
	play(t, 3, func(c *cluster) {
		follower := fallBehind(c)
		c.network.Heal()
		c.converge(c.nodes...)
		c.check(follower.machines == 2, "the follower made %d machines", follower.machines)
		c.checkOneCopy(follower)
	})
}

func TestShortAbsenceNeedsNoSnapshot(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		follower := c.without(leader)[0]
		for range 20 { // Some of these absences span a truncation.
			c.isolate(follower)
			c.save(leader, 5, 100)
			c.network.Heal()
			c.settle(c.nodes...)
		}
		c.check(follower.machines == 1, "the follower made %d machines", follower.machines)
	})
}

func TestCrashWhileASnapshotArrives(t *testing.T) {
	play(t, 3, func(c *cluster) {
		follower := fallBehind(c)
		c.network.Heal()
		for storedBytes(follower.store) < 1<<20 {
			c.sleep(50 * time.Microsecond)
		}
		c.sleep(c.world.Between(0, 50*time.Millisecond))
		if c.world.Chance(0.5) {
			follower.store.Flush() // As a full memtable would.
		}
		c.crash(follower)
		c.start(follower)
		c.converge(c.nodes...)
		c.checkOneCopy(follower)
	})
}

func TestAbandonedSnapshotIsDeleted(t *testing.T) {
	play(t, 3, func(c *cluster) {
		follower := fallBehind(c)
		c.network.Heal()
		for storedBytes(follower.store) < 1<<20 {
			c.sleep(10 * time.Microsecond)
		}
		c.isolate(follower)
		c.until("the deletion of the pages", func() bool { return storedBytes(follower.store) < 1<<10 })
	})
}

func TestOpenDeletesAnUnfinishedSnapshot(t *testing.T) {
	play(t, 3, func(c *cluster) {
		follower := fallBehind(c)
		c.network.Heal()
		for storedBytes(follower.store) < 1<<20 {
			c.sleep(10 * time.Microsecond)
		}
		c.isolate(follower)
		follower.store.Flush()
		c.crash(follower)
		c.start(follower)
		c.check(storedBytes(follower.store) < 1<<10, "%d bytes are left", storedBytes(follower.store))
	})
}

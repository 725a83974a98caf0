package raftgroup_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/raftgroup/wal"
)

// editLog changes a stopped node's segment.
func (c *cluster) editLog(n *node, edit func(data []byte) []byte) {
	names := n.disk.Names()
	c.check(len(names) == 1, "the log's directory holds %v", names)
	dir := n.disk.Mount(c.director)
	info, err := dir.Stat(names[0])
	c.must(err)
	file, err := dir.Open(names[0])
	c.must(err)
	data := make([]byte, info.SizeBytes)
	_, err = file.ReadAt(data, 0)
	c.must(err)
	data = edit(data)
	_, err = file.WriteAt(data, 0)
	c.must(errors.Join(err, file.Truncate(int64(len(data))), file.Sync(), file.Close()))
}

func TestTornLastFrameIsDropped(t *testing.T) {
	play(t, 1, func(c *cluster) {
		only := c.nodes[0]
		c.save(only, 5, 0)
		c.saved = c.saved[:4] // As if the last fsync had not finished.
		c.crash(only)
		c.editLog(only, func(data []byte) []byte { return data[:len(data)-3] })
		c.start(only)
		commands := c.converge(only)
		c.check(len(commands) == 4, "recovered %q", commands)
	})
}

func TestDamagedLogIsRefused(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.save(leader, 10, 0)
		c.crash(leader)
		c.editLog(leader, func(data []byte) []byte {
			data[c.world.Rand().IntN(len(data)/2)+12] ^= 1
			return data
		})
		err := c.open(leader, nil)
		var damaged *wal.DamagedError
		c.check(errors.As(err, &damaged) && strings.Contains(err.Error(), "empty"), "Open returned %v", err)

		c.crash(leader)
		c.wipe(leader)
		c.start(leader)
		c.converge(c.nodes...)
	})
}

func TestLogIsTruncatedAndStillRecovers(t *testing.T) {
	play(t, 1, func(c *cluster) {
		only := c.nodes[0]
		c.save(only, 500, 200)
		c.check(only.disk.UsedBytes() < 50<<10, "the log takes %d bytes after 100 kB of commands", only.disk.UsedBytes())
		c.crash(only)
		c.start(only)
		c.converge(only)
	})
}

func TestUncommittedTailIsReplaced(t *testing.T) {
	play(t, 3, func(c *cluster) {
		old := c.settle(c.nodes...)
		c.isolate(old)
		_, err := c.propose(old, 0)
		c.check(errors.Is(err, raftgroup.ErrUnknown), "a proposal without a quorum returned %v", err)
		c.save(c.settle(c.without(old)...), 3, 0)
		c.network.Heal()
		c.settle(c.nodes...)
		c.crash(old)
		c.start(old)
		commands := c.converge(c.nodes...)
		c.check(len(commands) == 3, "the list is %q", commands)
	})
}

func TestLostStoreMakesTheReplicaEmpty(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.save(leader, 5, 0)
		c.crash(leader)
		log := leader.disk
		c.wipe(leader)
		leader.disk = log
		c.start(leader)
		c.check(leader.status().RecoveryState == raftgroup.Empty, "it came back %v", leader.status().RecoveryState)
		c.converge(c.nodes...)
	})
}

func TestFailedSyncStopsTheHost(t *testing.T) {
	play(t, 1, func(c *cluster) {
		only := c.nodes[0]
		only.disk.SyncFailures = 1
		_, err := c.propose(only, 0)
		c.check(errors.Is(err, raftgroup.ErrUnknown), "the proposal returned %v", err)
		c.until("the end of Run", func() bool { return only.ended })
		c.check(only.err != nil, "Run hid the failure")
	})
}

func TestFramesSurviveInASegmentWithHeadroom(t *testing.T) {
	play(t, 1, func(c *cluster) {
		only := c.nodes[0]
		c.segmentBytes = 0
		for range 3 {
			c.crash(only)
			c.start(only)
			c.save(c.settle(only), 40, 10<<10)
		}
		c.crash(only)
		c.start(only)
		c.converge(only)
	})
}

func TestAHostWhoseLogHasFailedEndsThoughItsStoreHangs(t *testing.T) {
	play(t, 1, func(c *cluster) {
		only := c.nodes[0]
		c.beforeApply = func() { task.Sleep(context.Background(), only.process, time.Hour) }
		_, _ = c.propose(only, 0)
		only.disk.SyncFailures = 1
		_, _ = c.propose(only, 0)
		c.until("the host to end", func() bool { return only.ended && only.err != nil })
	})
}

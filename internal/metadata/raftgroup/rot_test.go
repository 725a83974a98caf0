package raftgroup_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// withReceiptsInFiles leaves each node with a saved layer of several pages, which a start does not read.
func withReceiptsInFiles(c *cluster) *notes {
	m := withShards(c)
	m.adoptSideFiles()
	m.pass(3*time.Minute, 600, 600, 5)
	c.until("saved layers", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return len(n.sideFiles()) < 5 })
	})
	c.sleep(10 * time.Second)
	return m
}

// rotReceipts changes a byte in the first page of each file.
func rotReceipts(c *cluster, n *node) {
	dir := n.disk.Mount(c.director)
	for _, name := range n.sideFiles() {
		content, err := disk.ReadFile(dir, name)
		if c.must(err); strings.Contains(name, "index") || len(content) < 8<<10 {
			continue
		}
		file, err := dir.Open(name)
		c.must(err)
		_, err = file.WriteAt([]byte{^content[100]}, 100)
		c.must(err)
		c.must(file.Sync())
	}
}

func TestAReplicaWithARottenPageOfReceiptsStartsAgainFromTheOthers(t *testing.T) {
	play(t, 3, func(c *cluster) {
		m := withReceiptsInFiles(c)
		for _, leads := range []bool{true, false} {
			n := c.settle(c.nodes...)
			if !leads {
				n = c.nodes[slices.IndexFunc(c.nodes, func(other *node) bool { return other != n && other.machines == 1 })]
			}
			rotReceipts(c, n)
			m.repeatAll()
			c.until("a snapshot", func() bool { return n.machines > 1 })
			if leader := c.settle(c.nodes...); leader != n {
				c.transfer(leader, n)
			}
			m.repeatAll()
			c.check(!n.ended, "the host has ended with %v", n.err)
		}
	})
}

func TestALeaderWithARottenPageOfReceiptsLeavesASnapshotToAnother(t *testing.T) {
	play(t, 3, func(c *cluster) {
		m, leader := withReceiptsInFiles(c), c.settle(c.nodes...)
		emptied := c.without(leader)[0]
		rotReceipts(c, leader)
		c.crash(emptied)
		c.wipe(emptied)
		c.start(emptied)
		c.until("a snapshot", func() bool { return emptied.machines > 0 })
		c.settle(c.nodes...)
		c.check(!leader.ended && leader.machines == 1, "the leader has had %d machines, and ended with %v", leader.machines, leader.err)
		m.repeatAll()
	})
}

func TestTheOnlyReplicaKeepsWhatItHasBesideARottenPage(t *testing.T) {
	play(t, 1, func(c *cluster) {
		m, n := withReceiptsInFiles(c), c.nodes[0]
		rotReceipts(c, n)
		files := n.sideFiles()
		repeat, err := (&catalog.Batch{Commands: []*catalog.Command{{Kind: &catalog.Command_Remember{Remember: &catalog.Remember{Key: fmt.Appendf(nil, "%016d", 0)}}}}}).MarshalVT()
		c.must(err)
		c.on(n, func(ctx context.Context) {
			_, err = n.host.Propose(ctx, theGroup, append(binary.BigEndian.AppendUint64(nil, uint64(m.now)), repeat...))
		})
		c.check(errors.Is(err, raftgroup.ErrUnknown), "the repeat gave %v", err)
		c.until("it to give up the lead", func() bool { return !n.leads() })
		c.sleep(10 * time.Second)
		_, leadsOther := n.host.Leading(theGroup + 1)
		c.check(!n.leads() && leadsOther && !n.ended && slices.Equal(files, n.sideFiles()), "it has ended with %v, and has the files %v", n.err, n.sideFiles())
	})
}

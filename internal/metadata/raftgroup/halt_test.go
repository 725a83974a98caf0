package raftgroup_test

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

var errTooLong = errors.New("this program knows no commands so long")

// downgrade has a node understand only the commands of up to 50 bytes.
func (c *cluster) downgrade(n *node) {
	n.understands = func(command []byte) error {
		if len(command) > 50 {
			return errTooLong
		}
		return nil
	}
}

func (c *cluster) awaitHalt(n *node, why string) {
	c.until("the halt", func() bool { return n.ended })
	_, halted := errors.AsType[*raftgroup.HaltError](n.err)
	c.check(halted && strings.Contains(n.err.Error(), why), "it ended with %v", n.err)
}

func TestAReplicaHaltsAtACommandThatItDoesNotKnowAndGoesOnOnceItDoes(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		old := c.without(leader)[0]
		c.downgrade(old)
		c.save(leader, 2, 10)
		c.save(leader, 1, 100)
		c.save(leader, 2, 10)
		for range 2 {
			c.awaitHalt(old, errTooLong.Error())
			c.check(old.machines == 1 && len(old.list()) <= 2, "it has applied %d commands", len(old.list()))
			c.crash(old)
			c.start(old)
		}
		c.crash(old)
		old.understands = nil
		c.start(old)
		c.check(len(c.converge(c.nodes...)) == 5, "commands are missing")
	})
}

// list returns the commands in the store of a node that has installed no snapshot.
func (n *node) list() []string {
	return readList(kv.ReaderWithin(n.store, []byte{'d', 0, 0, 0, theGroup, 0, 0, 0, 0}))
}

func TestALeaderProposesNothingThatItDoesNotKnow(t *testing.T) {
	play(t, 3, func(c *cluster) {
		for _, n := range c.nodes {
			c.downgrade(n)
		}
		_, err := c.propose(c.settle(c.nodes...), 100)
		c.check(errors.Is(err, errTooLong), "got %v", err)
		c.check(len(c.converge(c.nodes...)) == 0, "it was applied")
	})
}

func TestAReplicaHaltsAtAnEntryOfAnUnknownKind(t *testing.T) {
	update, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), NodeId: new(uint64(1))})
	for name, replacement := range map[string]*raftgroup.Entry{
		"ordinary":          {Data: slices.Repeat([]byte{9}, 20)},
		"change of members": {Data: update, ChangesMembers: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(c *cluster) {
				leader := c.settle(c.nodes...)
				old := c.without(leader)[0]
				c.overhear = func(to string, e *raftgroup.Envelope) bool {
					for _, m := range e.Messages {
						if to == address(old.id) && len(m.Entries) > 0 {
							m.Entries[0] = &raftgroup.Entry{Term: m.Entries[0].Term, Data: replacement.Data, ChangesMembers: replacement.ChangesMembers}
						}
					}
					return false
				}
				c.save(leader, 1, 10)
				c.awaitHalt(old, "unknown kind")
			})
		})
	}
}

func TestAReplicaHaltsAtASnapshotThatItDoesNotUnderstand(t *testing.T) {
	play(t, 3, func(c *cluster) {
		old := fallBehind(c)
		c.downgrade(old)
		c.network.Heal()
		c.awaitHalt(old, "a snapshot")
		c.check(old.machines == 1, "it has installed the snapshot")
	})
}

func TestAReplicaHaltsAtAStateOfALaterProtocol(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		others := c.without(leader)
		later := &raftgroup.State{Index: 500, Term: 90, Voters: []uint64{1, 2, 3}, Protocol: protocol.Version + 1}

		page := &raftgroup.Page{From: leader.id, Group: theGroup, Term: 90, Transfer: 1, State: later}
		ctx, cancel := c.director.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = c.network.From(c.director, "elsewhere").Call(ctx, address(others[0].id), rpc.Route{Name: "raft.page"}, page, &raftgroup.PageReceipt{})
		c.awaitHalt(others[0], "written under protocol")

		c.crash(others[1])
		batch := others[1].store.NewBatch()
		batch.Set(binary.BigEndian.AppendUint32([]byte{'s'}, theGroup), rpc.Marshal(later))
		batch.Commit()
		err := c.open(others[1], nil)
		c.check(errors.Is(err, protocol.ErrNotUnderstood), "on such a disk it started with %v", err)
	})
}

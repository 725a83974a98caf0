package repair_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func commit(c *rig.Cluster, shard uint32, command *catalog.Command) *catalog.Result {
	result, err := c.Meta.Do(context.Background(), shard, command)
	c.Must(err)
	return result
}

// openEmptySlab records a slab in the first shard, whose first bytes are yet to come.
func openEmptySlab(c *rig.Cluster, kind catalog.SlabKind, writer, serial uint64, stores ...string) *catalog.Slab {
	wanted := &catalog.Slab{Kind: kind, Writer: writer, Serial: serial}
	for _, name := range stores {
		wanted.Copies, wanted.Incarnations = append(wanted.Copies, &catalog.Copy{Store: name}), append(wanted.Incarnations, c.Meta.Roster().Node(name).Incarnation)
	}
	result := commit(c, 1, &catalog.Command{Kind: &catalog.Command_CreateSlab{CreateSlab: wanted}})
	c.Check(result.Slab != nil, "the slab was refused: %v", result)
	return result.Slab
}

func startSession(c *rig.Cluster) *lease.Session {
	session := lease.NewSession(c.Runtime, c.Meta, c.Config.ID)
	c.Runtime.Go(func() { session.Run(context.Background()) })
	c.Must(session.Ensure(context.Background(), 1))
	return session
}

func isFenced(c *rig.Cluster, slab *catalog.Slab) bool {
	look := &catalog.Fence{Slab: slab.Id, Writer: slab.Writer, Serial: slab.Serial}
	return commit(c, 1, &catalog.Command{Kind: &catalog.Command_Fence{Fence: look}}).Outcome != catalog.Outcome_OUTCOME_STILL_OPEN
}

// The scan first meets a slab that the stopped shard may name, and only then those that have lost a copy.
func TestASilentShardLeavesNoOtherOpenSlabUnfenced(t *testing.T) {
	t.Run("in one visit", func(t *testing.T) { fenceBesideASilentShard(t, 0) })
	t.Run("in a later visit", func(t *testing.T) { fenceBesideASilentShard(t, 256) })
}

func fenceBesideASilentShard(t *testing.T, moreSoundSlabs int) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 6}, func(c *rig.Cluster) {
		session := startSession(c)
		open := func(kind catalog.SlabKind, stores ...string) *catalog.Slab {
			return openEmptySlab(c, kind, session.Holder(), session.OpenSerial(), stores...)
		}
		sound := open(catalog.SlabKind_SLAB_KIND_STAGING, threeStores...)
		for range moreSoundSlabs {
			open(catalog.SlabKind_SLAB_KIND_STAGING, threeStores...)
		}
		pack := open(catalog.SlabKind_SLAB_KIND_PACK, "store-4", "store-5", "store-6")
		staging := open(catalog.SlabKind_SLAB_KIND_STAGING, "store-4", "store-5", "store-6")
		stopSecondShard(c)
		c.CutPower("store-4")
		c.Wipe("store-4")
		c.Start("store-4")
		c.Until("the fences", 2*time.Minute, func() bool { return isFenced(c, pack) && isFenced(c, staging) })
		c.Check(!isFenced(c, sound), "a slab with all its copies was fenced")
	})
}

func TestAScanAsksAboutTheOpenSlabsOfAllStoresAtOnce(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		session := startSession(c)
		first := openEmptySlab(c, catalog.SlabKind_SLAB_KIND_PACK, session.Holder(), session.OpenSerial(), threeStores...)
		second := openEmptySlab(c, catalog.SlabKind_SLAB_KIND_PACK, session.Holder(), session.OpenSerial(), "store-4", "store-5", "store-6")
		together := false
		c.Overhear = func(_ string, request, _ rpc.Message) {
			ask, _ := request.(*meta.AskRequest)
			for _, query := range ask.GetQueries() {
				ids := query.GetHolds().GetIds()
				together = together || slices.Contains(ids, first.Id) && slices.Contains(ids, second.Id)
			}
		}
		c.Until("one question about both slabs", time.Minute, func() bool { return together })
	})
}

// The request for a lease in the second shard was written before the slab was opened, and arrives after it has lost a copy.
func TestALateLeaseOpensNoDoubtedUpload(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		const writer, serial = 1 << 40, 1
		ask := func(shard uint32, ticket *uint64) *catalog.Result {
			request := &catalog.Renew{Lease: &catalog.Lease{Holder: writer, Sequence: 1, NextSerial: serial}, Ticket: ticket}
			return commit(c, shard, &catalog.Command{Kind: &catalog.Command_Renew{Renew: request}})
		}
		ask(1, &ask(1, nil).Ticket)
		ticket := ask(2, nil).Ticket
		openEmptySlab(c, catalog.SlabKind_SLAB_KIND_UPLOAD, writer, serial, threeStores...)
		swapDisks(c, threeStores[:1], nil)
		c.Check(ask(2, &ticket).Outcome == catalog.Outcome_OUTCOME_NO_LEASE, "the lease was granted, and knows of no demand for a check")
	})
}

// Until the roster has the restart, the empty store looks like one that awaits the slab's first bytes.
func TestTheStatusWaitsUntilARestartIsRecordedAndDoubted(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		session := startSession(c)
		slab := openEmptySlab(c, catalog.SlabKind_SLAB_KIND_PACK, session.Holder(), session.OpenSerial(), threeStores...)
		c.Carry = func(_ context.Context, from string, message rpc.Message) error {
			if _, isHeartbeat := message.(*meta.RosterRequest); isHeartbeat && strings.HasPrefix(from, "store-1") {
				return context.DeadlineExceeded
			}
			return nil
		}
		c.CutPower("store-1")
		c.Wipe("store-1")
		c.Start("store-1")
		for step := 0; !c.Healthy(); step++ {
			c.Check(step < 6000, "the cluster has not healed")
			if c.Sleep(10 * time.Millisecond); step == 200 {
				c.Carry = nil
			}
		}
		c.Check(isFenced(c, slab), "the status is healthy, and the slab still takes commits")
	})
}

// Each of them may be down to one sound copy, and a healthy status would have that one's disk replaced.
func TestTheStatusWaitsForABacklogOfSuspects(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		slabs := c.PlantSlabs(100, threeStores...)
		c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
			if _, verifies := message.(*store.ShapeRequest); verifies && from == "meta-1" {
				task.Sleep(ctx, c.Processes[from], time.Second)
			}
			return nil
		}
		for _, slab := range slabs {
			commit(c, 1, &catalog.Command{Kind: &catalog.Command_SuspectSlab{SuspectSlab: slab.Id}})
		}
		c.Sleep(40 * time.Second)
		c.Check(!c.Healthy(), "the status is healthy")
		c.Carry = nil
		c.Until("health", time.Minute, c.Healthy)
	})
}

package lease_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/test/rig"
)

// watchLease returns when a holder's lease in a shard is seen renewed during a minute.
func watchLease(c *rig.Cluster, holder uint64, shard uint32) (renewals []time.Duration) {
	var last uint64
	for range 120 {
		answer, err := c.Meta.Ask(context.Background(), shard, &catalog.Query{Kind: &catalog.Query_PendingGc{PendingGc: &catalog.Page{}}})
		c.Must(err)
		for _, l := range answer.PendingGc.Leases {
			if l.Holder == holder && l.RenewedAt != last {
				renewals, last = append(renewals, c.Runtime.Elapsed()), l.RenewedAt
			}
		}
		c.Sleep(time.Second / 2)
	}
	return renewals
}

func startSession(c *rig.Cluster) *lease.Session {
	session := lease.NewSession(c.Runtime, c.Meta, c.Config.ID)
	c.Runtime.Go(func() { session.Run(context.Background()) })
	c.Must(session.Ensure(context.Background(), 1))
	return session
}

func TestALeaseIsRenewedOftenOnlyWhileItCoversSomething(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		session := startSession(c)
		expect := func(when string, shard uint32, least, most int) {
			renewals := len(watchLease(c, session.Holder(), shard))
			c.Check(renewals >= least && renewals <= most, "%s: %d renewals in a minute", when, renewals)
		}
		expect("idle", 1, 8, 11)
		read := session.BeginRead(1)
		expect("during a read", 1, 30, 41)
		expect("during a read elsewhere", 2, 8, 11)
		read.End()
		session.OpenSerial()
		expect("with an open slab", 2, 30, 41)
	})
}

func TestAnIdleLeaseThatHoldsBackADeadSlabIsRenewedSoon(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		session := startSession(c)
		c.Must(c.Append("default/file", []byte("bytes")))
		c.Runtime.Go(func() {
			c.Sleep(15 * time.Second)
			c.Must(c.Write(catalog.Verb_VERB_PUT, "default/file", 0, nil))
		})
		renewals, quick := watchLease(c, session.Holder(), 1), 0
		for i := 2; i < len(renewals); i++ {
			if renewals[i]-renewals[i-1] < 3*time.Second {
				quick++
			}
		}
		c.Check(quick == 1, "the lease was renewed at %v", renewals)
	})
}

func TestAShardThatIsDownHoldsUpNoOtherRenewal(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 3}, func(c *rig.Cluster) {
		session := startSession(c)
		session.OpenSerial()
		known := c.Meta.Roster()
		c.Check(known.Groups[1].Replicas[0] != known.Groups[2].Replicas[0], "the two shards share a node")
		c.Processes[known.NodeByID(known.Groups[2].Replicas[0]).Name].Pause()
		renewals := len(watchLease(c, session.Holder(), 1))
		c.Check(renewals >= 30, "%d renewals in a minute", renewals)
	})
}

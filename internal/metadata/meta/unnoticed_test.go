package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// forgetfulStores has the stores' records go back to the present when c.Carry is cleared, while their slabs stay.
func forgetfulStores(c *rig.Cluster) {
	told := &timeline.Points{}
	c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
		switch m := message.(type) {
		case *timeline.Updates:
			for _, update := range m.Updates {
				if update.Latest.Index > told.Of(update.Latest.Group).GetIndex() {
					told.Set(update.Latest)
				}
			}
			m.Updates = nil
		case *timeline.Points:
			for _, p := range told.Points {
				m.Set(p.CloneVT())
			}
		}
		return nil
	}
}

// unnoticed runs some work, and then puts back both the meta nodes' whole machines and the stores' records.
func unnoticed(c *rig.Cluster, backup machines, work func()) {
	forgetfulStores(c)
	work()
	restartMachines(c, allMetas, backup)
	c.Carry = nil
	c.Sleep(time.Second)
}

// quietBackup is one that lacks nothing which the stores have seen.
func quietBackup(c *rig.Cluster) machines {
	c.Must(c.Repacker.Pause(context.Background()))
	c.Sleep(20 * time.Second)
	return backUpMachines(c, allMetas)
}

func TestAnUnnoticedRollbackSpoilsNoLaterWrite(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		var lost uint64
		var slabs []string
		unnoticed(c, quietBackup(c), func() {
			c.Must(c.Append("default/lost", []byte("lost"))) // The gateway opens a slab, and will go on using it.
			lost, slabs = c.Stat("default/lost").File, c.Copies("store-1")
		})
		for i := range 5 {
			name := fmt.Sprint("default/later-", i)
			c.Until("a write", 20*time.Second, func() bool { return c.Write(catalog.Verb_VERB_PUT, name, 0, nil) == nil })
			c.Must(c.Append(name, []byte(name)))
			c.Check(c.Stat(name).File > lost, "an id was used twice")
		}
		c.Sleep(12 * time.Minute)
		for i := range 5 {
			name := fmt.Sprint("default/later-", i)
			c.Check(string(c.Read(name)) == name, "%s is damaged", name)
		}
		// The gateway remembers where the lost slab is, and so could read what no other could.
		found, err := c.Inspector.Fsck(context.Background())
		c.Check(err == nil && found.MissingChunks == 0, "fsck finds %+v: %v", found, err)
		// The newest folders may yet be put back, and need that slab.
		c.Check(len(slabs) > 0 && slices.Contains(c.Copies("store-1"), slabs[0]), "the store had %v, and has %v", slabs, c.Copies("store-1"))
	})
}

func TestEveryNodeFollowsTheRosterAfterAnUnnoticedRollback(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		addKey := func(id string) {
			c.Until("the key "+id, 20*time.Second, func() bool {
				add := &roster.AddKey{Key: &roster.Key{Id: id}, Revocations: c.Meta.Roster().Revocations}
				now, err := c.Meta.ChangeRoster(context.Background(), &roster.Command{Kind: &roster.Command_AddKey{AddKey: add}})
				return err == nil && slices.ContainsFunc(now.Keys, func(key *roster.Key) bool { return key.Id == id })
			})
		}
		unnoticed(c, quietBackup(c), func() {
			for i := range 30 {
				addKey(fmt.Sprint("lost-", i))
			}
		})
		addKey("later")
		c.Until("health", 20*time.Second, c.Healthy)
		c.Check(len(c.Meta.Roster().Keys) == 1, "the gateway has the keys %v", c.Meta.Roster().Keys)
		for _, n := range c.Meta.Roster().Nodes {
			c.Until(n.Name+" to follow", 5*time.Second, func() bool { return c.Assembled(n.Name).Meta.Roster().Version == c.Meta.Roster().Version })
		}
	})
}

func TestARestartSuspendsTheWritersAndKeepsTheReadersPins(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		ctx := context.Background()
		renew := func(ticket *uint64, sequence uint64) *catalog.Result {
			lease := &catalog.Lease{Holder: 77, Sequence: sequence, Pins: []uint64{5}}
			result, err := c.Meta.Do(ctx, 1, &catalog.Command{Kind: &catalog.Command_Renew{Renew: &catalog.Renew{Lease: lease, Ticket: ticket}}})
			c.Must(err)
			return result
		}
		ticket := renew(nil, 1).Ticket
		c.Check(renew(&ticket, 2).Outcome == catalog.Outcome_OUTCOME_DONE, "no lease was given")
		restart(c, allMetas, backUp(c, allMetas))
		c.Check(renew(&ticket, 3).Suspension != 0, "the lease still lets its holder write")
		answer, err := c.Meta.Ask(ctx, 1, &catalog.Query{Kind: &catalog.Query_PendingGc{PendingGc: &catalog.Page{}}})
		c.Must(err)
		c.Check(slices.ContainsFunc(answer.PendingGc.Leases, func(l *catalog.Lease) bool { return l.Holder == 77 }), "the lease is gone, with its pins")
	})
}

package buckets_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// apart has the root group on meta-1, shard 1 on meta-2, and shard 2 on meta-3.
var apart = rig.Shape{Metas: 3, Shards: 2}

var plainly, withExisting = buckets.Call{Bucket: "default"}, buckets.Call{Bucket: "default", Existing: []string{""}}

func lasting(ttl time.Duration) []*entry.Rule {
	return []*entry.Rule{{Bucket: "default", Expiry: &entry.Expiry{Ttl: int64(ttl)}}}
}

// lookUp waits until a shard answers, and has had time to sweep.
func lookUp(t *testing.T, c *rig.Cluster, name string) error {
	c.Until("health", time.Minute, c.Healthy)
	c.Sleep(5 * time.Second)
	_, err := c.Files.Stat(t.Context(), name)
	return err
}

func TestAMissedChangeOfRulesCountsFromWhenItWasStored(t *testing.T) {
	for delay, want := range map[time.Duration]error{0: nil, 70 * time.Second: files.ErrNotFound} {
		rig.Play(t, apart, func(c *rig.Cluster) {
			name := c.NameIn(2)
			c.Must(errors.Join(c.Buckets.SetRules(t.Context(), plainly, lasting(time.Minute)), c.Append(name, []byte("x"))))
			c.CutPower("meta-3")
			c.Sleep(delay)
			c.Must(expect(c.Buckets.SetRules(t.Context(), plainly, lasting(time.Hour)), files.ErrUncertain))
			c.Sleep(time.Minute)
			c.Start("meta-3")
			c.Must(expect(lookUp(t, c, name), want))
			c.Check(want != nil || string(c.Read(name)) == "x", "the file has other bytes")
		})
	}
}

func TestAWithdrawnExistingEndsNoFileWhenAShardReturns(t *testing.T) {
	rig.Play(t, apart, func(c *rig.Cluster) {
		name := c.NameIn(2)
		c.Must(c.Append(name, []byte("x")))
		c.CutPower("meta-3")
		c.Must(expect(c.Buckets.SetRules(t.Context(), withExisting, lasting(time.Minute)), files.ErrUncertain))
		c.Must(expect(c.Buckets.SetRules(t.Context(), plainly, nil), files.ErrUncertain))
		c.Sleep(time.Minute)
		c.Start("meta-3")
		c.Must(lookUp(t, c, name))
	})
}

func TestNoRuleEndsAFileWithoutTheRootGroup(t *testing.T) {
	rig.Play(t, apart, func(c *rig.Cluster) {
		ruled, own := c.NameIn(1), c.NameIn(2)
		stat := func(name string) error {
			_, err := c.Files.Stat(t.Context(), name)
			return err
		}
		c.Must(errors.Join(c.Buckets.SetRules(t.Context(), plainly, lasting(5*time.Second)), c.Append(ruled, []byte("x"))))
		c.Sleep(5 * time.Second)
		c.Must(expect(stat(ruled), files.ErrNotFound)) // It need not wait for a sweep.
		_, err := c.Files.Change(t.Context(), &files.Request{Verb: catalog.Verb_VERB_PUT, Name: own, Expiry: &entry.Expiry{Ttl: int64(5 * time.Second)}})
		c.Must(errors.Join(err, c.Append(ruled, []byte("x"))))
		c.CutPower("meta-1")
		c.Sleep(10 * time.Second)
		c.Must(errors.Join(expect(stat(own), files.ErrNotFound), expect(stat(ruled), meta.ErrUnavailable)))
		c.Must(expect(c.Append(ruled, []byte("y")), meta.ErrUnavailable))
		c.Start("meta-1")
		c.Until("the file to be removed", 2*time.Minute, func() bool {
			answer, err := c.Meta.Ask(t.Context(), 1, catalog.SummaryQuery())
			return err == nil && answer.Summary.Files == 0
		})
	})
}

func TestAShardThatGivesUpItsRulesAppliesNoExistingAgain(t *testing.T) {
	rig.Play(t, apart, func(c *rig.Cluster) {
		name := c.NameIn(1)
		put := &roster.PutBucket{Bucket: "default", Rules: &entry.RuleSet{Rules: lasting(time.Hour)}, Existing: []string{""}}
		current, err := c.Meta.ChangeRoster(t.Context(), &roster.Command{Kind: &roster.Command_PutBucket{PutBucket: put}, FilesFollow: true})
		c.Must(err) // No gateway announces it, so the roster keeps the change.
		c.Sleep(5 * time.Second)
		c.Must(c.Append(name, []byte("x")))
		lost := &entry.RuleSet{Revision: current.RuleSet.Revision + 100, Rules: lasting(2 * time.Hour), Followed: true}
		_, err = c.Meta.Do(t.Context(), 1, &catalog.Command{Kind: &catalog.Command_AdoptRules{AdoptRules: lost}})
		c.Must(err)
		c.Until("the shard to follow the roster", time.Minute, func() bool {
			answer, err := c.Meta.Ask(t.Context(), 1, &catalog.Query{Kind: &catalog.Query_PendingGc{PendingGc: &catalog.Page{}}})
			return err == nil && answer.PendingGc.RulesRevision == current.RuleSet.Revision
		})
		c.Check(lifeOf(c, name) == 2*time.Hour, "the file lives for %v", lifeOf(c, name))
	})
}

// One replica of the root group stops with the shard. In one of the rounds that is the leader.
func fillBesideAStoppedShard(t *testing.T, meanwhile func(c *rig.Cluster, restOfRoot []uint64)) {
	for replica := range 3 {
		rig.Play(t, rig.Shape{Metas: 5, Replicas: 3, Shards: 5}, func(c *rig.Cluster) {
			groups := c.Meta.Roster().Groups
			inside := groups[roster.RootGroup].Replicas[replica]
			isOutside := func(id uint64) bool { return !slices.Contains(groups[roster.RootGroup].Replicas, id) }
			stopped := slices.IndexFunc(groups, func(g *roster.Group) bool {
				return slices.Contains(g.Replicas, inside) && slices.ContainsFunc(g.Replicas, isOutside)
			})
			other := groups[stopped].Replicas[slices.IndexFunc(groups[stopped].Replicas, isOutside)]
			running := 1 + slices.IndexFunc(groups[1:], func(g *roster.Group) bool { return !slices.Contains(g.Replicas, other) })

			c.Must(c.Buckets.ChangeSettings(t.Context(), buckets.Call{Bucket: "default", Settings: &entry.BucketSettings{QuotaBytes: new(int64(1000))}}))
			c.Must(c.Append(c.NameIn(uint32(stopped)), make([]byte, 900)))
			c.Sleep(5 * time.Second)
			c.CutPower(fmt.Sprint("meta-", inside))
			c.CutPower(fmt.Sprint("meta-", other))
			meanwhile(c, slices.Delete(slices.Clone(groups[roster.RootGroup].Replicas), replica, replica+1))
			c.Sleep(20 * time.Second)
			c.Must(c.Append(c.NameIn(uint32(running)), make([]byte, 200)))
			c.Sleep(5 * time.Second)
			c.Must(expect(c.Append(c.NameIn(uint32(running)), []byte("x")), files.ErrQuotaExceeded))
		})
	}
}

func TestAQuotaCountsAStoppedShard(t *testing.T) {
	fillBesideAStoppedShard(t, func(*rig.Cluster, []uint64) {})
}

func TestAQuotaCountsAStoppedShardAfterTheRootGroupRestarts(t *testing.T) {
	fillBesideAStoppedShard(t, func(c *rig.Cluster, restOfRoot []uint64) {
		for _, step := range []func(string){c.CutPower, c.Start} {
			for _, id := range restOfRoot {
				step(fmt.Sprint("meta-", id))
			}
		}
	})
}

func TestAQuotaIsRaisedWhileAShardIsDown(t *testing.T) {
	rig.Play(t, apart, func(c *rig.Cluster) {
		limitTo := func(bytes int64) error {
			return c.Buckets.ChangeSettings(t.Context(), buckets.Call{Bucket: "default", Settings: &entry.BucketSettings{QuotaBytes: &bytes}})
		}
		c.Must(errors.Join(limitTo(10), c.Append(c.NameIn(1), make([]byte, 10))))
		c.Sleep(5 * time.Second)
		c.CutPower("meta-3")
		c.Must(expect(c.Append(c.NameIn(1), []byte("x")), files.ErrQuotaExceeded))
		c.Must(errors.Join(expect(limitTo(1000), files.ErrUncertain), c.Append(c.NameIn(1), []byte("x"))))
	})
}

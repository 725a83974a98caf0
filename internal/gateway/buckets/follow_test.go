package buckets_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func setTTL(c *rig.Cluster, ttl time.Duration) error {
	return c.Buckets.Put(context.Background(), logs, []*entry.Rule{{Expiry: &entry.Expiry{Ttl: int64(ttl)}}})
}

func lifeOf(c *rig.Cluster, name string) time.Duration {
	info := c.Stat(name)
	return time.Duration(info.ExpiresAt - info.ModifiedAt)
}

// The first change stalls once the root group has committed it, so the shards hear of the second one first.
func TestALongerRuleKeepsItsFilesThoughAShorterOneOvertakesIt(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(errors.Join(setTTL(c, time.Minute), c.Append("logs/a", []byte("x"))))
		c.Overhear = func(_ string, _, response rpc.Message) {
			if r, ok := response.(*meta.Response); ok && r.Receipt != nil {
				c.Overhear = nil
				c.Must(setTTL(c, time.Minute))
			}
		}
		c.Must(setTTL(c, time.Hour))
		c.Check(c.Overhear == nil && lifeOf(c, "logs/a") == time.Hour, "the file lives for %v", lifeOf(c, "logs/a"))
		c.Check(len(c.Meta.Roster().RuleSet.Unannounced) == 0, "the roster keeps changes that all shards have")
	})
}

func TestManyLongChangesOfLifetimesAllCount(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const changes = 12
		name := fmt.Sprintf("logs/%0100d", 7)
		c.Must(errors.Join(setTTL(c, time.Hour), c.Append(name, []byte("x"))))
		task.Each(c.Runtime, changes, changes, func(change int) {
			rules := make([]*entry.Rule, entry.MaxRules)
			for i := range rules {
				rules[i] = &entry.Rule{Prefix: fmt.Sprintf("%0100d", i), Expiry: &entry.Expiry{Ttl: int64(change+1) * int64(time.Hour)}}
			}
			c.Must(c.Buckets.Put(context.Background(), logs, rules))
			c.Check(len(c.Meta.Roster().RuleSet.Unannounced) <= 1, "long changes pile up in the roster")
		})
		c.Check(lifeOf(c, name) == changes*time.Hour, "the file lives for %v", lifeOf(c, name))
	})
}

func TestAChangeOfRulesIsNoSuccessWhileAShardIsDown(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		setTTL := func(ttl time.Duration) error {
			return c.Buckets.SetRules(t.Context(), buckets.Call{Bucket: "default"}, []*entry.Rule{{Expiry: &entry.Expiry{Ttl: int64(ttl)}}})
		}
		running, stopped := c.NameIn(1), c.NameIn(2)
		c.Must(errors.Join(setTTL(time.Hour), c.Append(running, []byte("x")), c.Append(stopped, []byte("x"))))
		c.CutPower("meta-3")
		c.Must(expect(setTTL(3*time.Hour), files.ErrUncertain))
		c.Must(expect(setTTL(2*time.Hour), files.ErrUncertain))
		c.Must(expect(setTTL(2*time.Hour), files.ErrUncertain)) // Although the roster has just these rules by now.
		c.Check(lifeOf(c, running) == 3*time.Hour, "the running shard's file lives for %v", lifeOf(c, running))
		c.Start("meta-3")
		c.Until("the shard to fetch what it missed", time.Minute, func() bool {
			info, err := c.Files.Stat(t.Context(), stopped)
			return err == nil && info.ExpiresAt-info.ModifiedAt == int64(3*time.Hour)
		})
	})
}

package members_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// reversible is an operator's command, the one that takes it back, and whether the first is in force.
type reversible struct {
	do, undo func(context.Context) error
	inForce  func() bool
}

// repeated marks the context of an attempt that must be the very request that came first.
type repeated struct{}

func reversibleCommands(c *rig.Cluster) map[string]reversible {
	now, o, logs := context.Background(), c.Operator(), buckets.Call{Bucket: "logs"}
	c.Must(c.Buckets.Put(now, logs, nil))
	rules := []*entry.Rule{{Expiry: &entry.Expiry{Ttl: int64(time.Hour)}}}
	keep, err := c.Keys.BeginRotation(now, config.UserKey)
	c.Must(err)
	newest := keep
	return map[string]reversible{
		"drain": {
			func(ctx context.Context) error { return o.Drain(ctx, "store-4") },
			func(ctx context.Context) error { return o.Undrain(ctx, "store-4") },
			func() bool { return c.Meta.Roster().Node("store-4").Draining() },
		},
		"undrain, with nothing to change": {
			func(ctx context.Context) error { return o.Undrain(ctx, "store-4") },
			func(ctx context.Context) error { return o.Drain(ctx, "store-4") },
			func() bool { return !c.Meta.Roster().Node("store-4").Draining() },
		},
		"replicas": {
			func(ctx context.Context) error { return o.SetReplicas(ctx, 3) },
			func(ctx context.Context) error { return o.SetReplicas(ctx, 5) },
			func() bool { return c.Meta.Roster().WantedReplicas() == 3 },
		},
		"pause": {c.Repacker.Pause, c.Repacker.Resume, func() bool { return c.Inspector.Status(now).Repack.Paused }},
		"rules": {
			func(ctx context.Context) error { return c.Buckets.SetRules(ctx, logs, rules) },
			func(ctx context.Context) error { return c.Buckets.SetRules(ctx, logs, nil) },
			func() bool { return len(c.Meta.Roster().RuleSet.In("logs")) > 0 },
		},
		"delete a bucket": {
			func(ctx context.Context) error { return c.Buckets.Delete(ctx, logs) },
			func(ctx context.Context) error { return c.Buckets.Put(ctx, logs, nil) },
			func() bool { return !c.Meta.Roster().HasBucket("logs") },
		},
		"finish a rotation": {
			func(ctx context.Context) error {
				// Only the newest version can be kept, so each attempt but a repeat names it, and only its lateness can stop it.
				if ctx.Value(repeated{}) != nil {
					return c.Keys.FinishRotation(ctx, config.UserKey, keep.Token())
				}
				return c.Keys.FinishRotation(ctx, config.UserKey, newest.Token())
			},
			func(ctx context.Context) (err error) {
				newest, err = c.Keys.BeginRotation(ctx, config.UserKey)
				return err
			},
			func() bool { return len(c.Meta.Roster().ClusterKeyIDs(config.UserKey)) == 1 },
		},
	}
}

func TestALateCommandUndoesNoLaterOne(t *testing.T) {
	for _, name := range []string{"drain", "undrain, with nothing to change", "replicas", "pause", "rules", "delete a bucket", "finish a rotation"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Metas: 5, Replicas: 5, Stores: 4, Shards: 2}, func(c *rig.Cluster) {
				now, command := context.Background(), reversibleCommands(c)[name]
				keyed := func(ctx context.Context) context.Context { return keyring.WithIdempotencyKey(ctx, "k") }
				abandoned, behindProxy, awaited := c.Abandoned(), c.Awaited(), c.Awaited()
				c.Must(command.do(keyed(now)))
				c.Must(command.undo(now))

				err := command.do(abandoned)
				c.Check(errors.Is(err, meta.ErrSuperseded) && !command.inForce(), "an abandoned attempt got %v", err)
				err = command.do(context.WithValue(keyed(behindProxy), repeated{}, true))
				c.Check(err == nil && !command.inForce(), "an attempt with the same key got %v", err)
				err = command.do(awaited)
				c.Check(err == nil && command.inForce(), "another command, whose sender waits, got %v", err)

				c.Must(command.undo(now))
				c.Freeze(3 * time.Minute)
				err = command.do(keyring.WithIdempotencyKey(behindProxy, "forgotten"))
				c.Check(errors.Is(err, meta.ErrTooLate) && !command.inForce(), "an old attempt got %v", err)
			})
		})
	}
}

func TestALossIsAcceptedOnlyByTheStartThatReportedIt(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Until("its heartbeat", time.Minute, func() bool { return c.Meta.Roster().Node("meta-1").Incarnation != 0 })
		node := c.Meta.Roster().Node("meta-1")
		c.Must(c.Meta.AcceptLoss(context.Background(), node, node.Incarnation))
		c.CutPower("meta-1")
		c.Start("meta-1")
		c.Until("health", time.Minute, c.Healthy)
		c.Check(c.Meta.AcceptLoss(context.Background(), node, node.Incarnation) != nil, "a later start took it")
	})
}

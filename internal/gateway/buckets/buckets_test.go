package buckets_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

var (
	logs     = buckets.Call{Bucket: "logs"}
	keyed    = buckets.Call{Bucket: "logs", IdempotencyKey: "k"}
	someRule = []*entry.Rule{{ColdAfter: int64(time.Hour)}}
)

// overtake stalls an attempt at a call after one of its exchanges with the root group, each
// in turn. Meanwhile a second attempt is answered, and a later call undoes what it did.
// A third attempt follows at the end of the window. None may take effect again.
func overtake(t *testing.T, prepare, attempt, undo, undone func(*rig.Cluster) error) {
	t.Helper()
	for stallAt, stalled := 1, true; stalled; stallAt++ {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			c.Must(prepare(c))
			exchanges := 0
			stalled, c.Overhear = false, func(from string, request, _ rpc.Message) {
				if from == "gateway-1" && asksRoot(request) {
					if exchanges++; exchanges == stallAt {
						stalled = true
						c.Must(errors.Join(attempt(c), undo(c), attempt(c)))
					}
				}
			}
			c.Must(attempt(c))
			if c.Overhear = nil; stalled {
				c.Must(undone(c))
				c.CutPower("meta-1")
				c.Start("meta-1")
				c.Sleep(catalog.IdempotencyWindow)
				c.Must(errors.Join(attempt(c), undone(c)))
			}
		})
	}
}

func asksRoot(request rpc.Message) bool {
	switch r := request.(type) {
	case *meta.ProposeRequest:
		return r.Group == roster.RootGroup
	case *meta.RosterRequest:
		return r.Node == nil
	default:
		return false
	}
}

func putLogs(c *rig.Cluster) error { return c.Buckets.Put(context.Background(), logs, nil) }

func expect(err, want error) error {
	if errors.Is(err, want) {
		return nil
	}
	return fmt.Errorf("got %s, not %w", fmt.Sprint(err), want)
}

func TestOverlappingAttemptsLeaveNewerRulesAlone(t *testing.T) {
	overtake(t, putLogs,
		func(c *rig.Cluster) error { return c.Buckets.SetRules(t.Context(), keyed, someRule) },
		func(c *rig.Cluster) error { return c.Buckets.SetRules(t.Context(), logs, nil) },
		func(c *rig.Cluster) error {
			rules, err := c.Buckets.Rules(t.Context(), "logs")
			c.Check(len(rules) == 0, "the rules are %v", rules)
			return err
		})
}

func TestOverlappingAttemptsLeaveANewerBucketAndItsUploadsAlone(t *testing.T) {
	var upload string
	overtake(t, putLogs,
		func(c *rig.Cluster) error { return c.Buckets.Delete(t.Context(), keyed) },
		func(c *rig.Cluster) (err error) {
			c.Must(putLogs(c))
			upload, err = c.Files.BeginUpload(t.Context(), "logs/big", "", &entry.Attributes{}, entry.Tier_TIER_HOT)
			return err
		},
		func(c *rig.Cluster) error {
			_, err := c.Files.FindUpload(t.Context(), "logs/big", upload, 0, 1)
			return errors.Join(err, c.Buckets.Find(t.Context(), "logs"))
		})
}

func TestOverlappingAttemptsDoNotBringABucketBack(t *testing.T) {
	for _, prepare := range []func(*rig.Cluster) error{putLogs, func(*rig.Cluster) error { return nil }} {
		overtake(t, prepare,
			func(c *rig.Cluster) error { return c.Buckets.Put(t.Context(), keyed, nil) },
			func(c *rig.Cluster) error { return c.Buckets.Delete(t.Context(), logs) },
			func(c *rig.Cluster) error {
				return expect(c.Buckets.Find(t.Context(), "logs"), files.ErrNoSuchBucket)
			})
	}
}

func TestOverlappingAttemptsMakeOneKeyAndDoNotBringItBack(t *testing.T) {
	var ring *keyring.Ring
	var id string
	overtake(t,
		func(c *rig.Cluster) error {
			ring, id = keyring.New(c.Runtime, c.Meta, config.Secrets{KeySeed: "seed"}), ""
			return nil
		},
		func(c *rig.Cluster) error {
			record, _, err := ring.Create(t.Context(), "k", "name", keyring.Scope{Right: keyring.Read})
			id = cmp.Or(id, record.GetId())
			c.Check(id == record.GetId(), "a second key was made: %v", err)
			return err
		},
		func(*rig.Cluster) error {
			return errors.Join(ring.Revoke(t.Context(), "k", id), ring.Revoke(t.Context(), "k", id),
				expect(ring.Revoke(t.Context(), "another", id), keyring.ErrNoSuchKey))
		},
		func(c *rig.Cluster) error {
			keys, err := ring.List(t.Context())
			c.Check(len(keys) == 0, "the keys are %v", keys)
			return err
		})
}

func TestOnlyASuccessUsesUpTheKeyOfACallAndNotForEver(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := t.Context()
		c.Must(expect(c.Buckets.SetRules(ctx, keyed, nil), files.ErrNoSuchBucket))
		c.Must(errors.Join(c.Buckets.Create(ctx, keyed), c.Buckets.Create(ctx, keyed)))
		c.Must(expect(c.Buckets.Create(ctx, logs), buckets.ErrExists))
		c.Must(c.Buckets.SetRules(ctx, keyed, someRule))
		c.Must(expect(c.Buckets.SetRules(ctx, keyed, nil), files.ErrKeyReused))
		c.Must(expect(c.Buckets.Put(ctx, buckets.Call{Bucket: "more"}, slices.Repeat(someRule, entry.MaxRules)), files.ErrInvalid))
		c.Must(expect(c.Buckets.Find(ctx, "more"), files.ErrNoSuchBucket))
		c.Sleep(15 * time.Minute)
		c.Must(c.Buckets.SetRules(ctx, keyed, nil))
	})
}

// The deletion is interrupted after each of its exchanges in turn. Its uploads go with the bucket, or stay with it.
func TestUnfinishedUploadsShareTheFateOfTheirBucket(t *testing.T) {
	for stopAt, stopped := 1, true; stopped; stopAt++ {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			c.Must(putLogs(c))
			upload, err := c.Files.BeginUpload(t.Context(), "logs/big", "", &entry.Attributes{}, entry.Tier_TIER_HOT)
			c.Must(err)
			ctx, stop := c.Runtime.WithTimeout(t.Context(), time.Hour)
			defer stop()
			exchanges := 0
			stopped, c.Overhear = false, func(from string, request, _ rpc.Message) {
				if from == "gateway-1" && asksRoot(request) {
					if exchanges++; exchanges == stopAt {
						stopped = true
						stop()
					}
				}
			}
			_ = c.Buckets.Delete(ctx, logs)
			c.Overhear = nil
			c.Sleep(time.Minute)

			want := files.ErrNoSuchUpload
			if c.Buckets.Find(t.Context(), "logs") == nil {
				want = nil
			}
			c.Must(putLogs(c))
			_, err = c.Files.FindUpload(t.Context(), "logs/big", upload, 0, 1)
			c.Check(errors.Is(err, want), "after exchange %d the upload gives %v, not %v", stopAt, err, want)
		})
	}
}

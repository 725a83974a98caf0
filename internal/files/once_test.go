package files_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/files"
	"fernhill.example/quarry/test/rig"
)

// overtake stalls one attempt at a call just before its work, until another has been
// answered and something else has happened.
func overtake(c *rig.Cluster, work func(context.Context) error, then func()) {
	call := files.Call{Action: "change", Name: "logs", IdempotencyKey: "k"}
	c.Must(c.Files.Once(context.Background(), call, func(stalled context.Context) error {
		c.Must(c.Files.Once(context.Background(), call, work))
		then()
		return work(stalled)
	}))
}

func TestAStalledAttemptLeavesNewerRulesAlone(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Files.CreateBucket(ctx, "logs"))
		overtake(c, func(ctx context.Context) error {
			return c.Files.SetBucketRules(ctx, "logs", []*entry.Rule{{Expiry: &entry.Expiry{Ttl: int64(time.Hour)}}})
		}, func() { c.Must(c.Files.SetBucketRules(ctx, "logs", nil)) })
		rules, err := c.Files.BucketRules(ctx, "logs")
		c.Check(err == nil && len(rules) == 0, "the rules are %v: %v", rules, err)
	})
}

func TestAStalledAttemptLeavesANewerBucketAlone(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Files.CreateBucket(ctx, "logs"))
		overtake(c, func(ctx context.Context) error { return c.Files.DeleteBucket(ctx, "logs") },
			func() { c.Must(c.Files.CreateBucket(ctx, "logs")) })
		c.Must(c.Files.FindBucket(ctx, "logs"))
	})
}

func TestARefusedAppendSaysWhatItFound(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		appendAt := func(size int64) error {
			_, err := c.Files.Change(context.Background(), &files.Request{
				Name: "default/log", Conditions: &catalog.Conditions{Size: &size}, Body: strings.NewReader("abc"), Length: 3,
			})
			return err
		}
		unmet, ok := errors.AsType[*files.UnmetError](appendAt(1))
		c.Check(ok && unmet.Found == nil, "without a file: %#v", unmet)
		c.Must(appendAt(0))
		unmet, ok = errors.AsType[*files.UnmetError](appendAt(0))
		c.Check(ok && unmet.Found.GetSize() == 3, "with a file: %#v", unmet)
	})
}

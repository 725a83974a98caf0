package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/node"
)

// repeatBucketCalls makes, changes and deletes one bucket, call after call. Each is
// repeated until it succeeds, while attempts that were given up go on, and earlier calls
// are sent again. Whichever took effect a second time would undo a later one.
func (l *load) repeatBucketCalls() {
	if l.world.Chance(0.5) {
		return
	}
	const bucket, absent = "changing", "absent"
	var done []func(context.Context, *node.Gateway) error
	for state := absent; l.world.Elapsed() < l.end; l.sleepBetween(0, 10*time.Second) {
		key := fmt.Sprint("call-", len(done))
		call, rules := buckets.Call{Bucket: bucket, IdempotencyKey: key}, []*entry.Rule{{Name: key, AbortAfter: int64(time.Hour)}}
		work := func(ctx context.Context, g *node.Gateway) error { return g.Buckets.Put(ctx, call, rules) }
		if state != absent && l.world.Chance(0.5) {
			state, work = absent, func(ctx context.Context, g *node.Gateway) error { return g.Buckets.Delete(ctx, call) }
		} else {
			state = key
		}
		l.sleepIntoBurst()
		done = append(done, work)
		refusals := []error{files.ErrNoSuchBucket, buckets.ErrNotEmpty, files.ErrKeyReused, errWrongBucket}
		if err := errors.Join(l.persist(work, refusals...), l.persist(oneOf(l.world, done...), refusals...),
			l.persist(expectRule(bucket, state, absent), refusals...)); err != nil {
			l.world.Fail(fmt.Errorf("a call on a bucket did not take effect once: after %s: %w", key, err))
		}
		l.record.exercised["check: repeat of a call on a bucket"]++
	}
}

var errWrongBucket = errors.New("the bucket is not as the last call left it")

// expectRule checks the name of a bucket's one rule. Without the bucket, that counts as otherwise.
func expectRule(bucket, want, otherwise string) func(context.Context, *node.Gateway) error {
	return func(ctx context.Context, g *node.Gateway) error {
		rules, err := g.Buckets.Rules(ctx, bucket)
		switch {
		case err != nil && !errors.Is(err, files.ErrNoSuchBucket):
			return err
		case err != nil && want == otherwise, len(rules) == 1 && rules[0].Name == want:
			return nil
		default:
			return fmt.Errorf("%w: %v", errWrongBucket, rules)
		}
	}
}

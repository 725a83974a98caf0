package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

// contestBuckets deletes one new bucket after another while its first file arrives.
func (l *load) contestBuckets() {
	if l.world.Chance(0.5) {
		return
	}
	for round := 0; l.world.Elapsed() < l.end; round++ {
		bucket := fmt.Sprint("contested-", round)
		_ = l.persist(func(ctx context.Context, g *node.Gateway) error {
			return g.Buckets.Put(ctx, buckets.Call{Bucket: bucket}, nil)
		})
		l.sleepBetween(0, 5*time.Second)
		if err := l.contestBucket(bucket); err != nil {
			l.world.Fail(err)
		}
	}
}

func (l *load) contestBucket(bucket string) error {
	change := func(request files.Request, refusals ...error) error {
		request.IdempotencyKey = bucket
		return l.persist(func(ctx context.Context, g *node.Gateway) error {
			attempt := request
			if request.Verb == catalog.Verb_VERB_APPEND {
				attempt.Body, attempt.Length = strings.NewReader("x"), 1
			}
			_, err := g.Files.Change(ctx, &attempt)
			return err
		}, refusals...)
	}
	name, outside := bucket+"/file", "default/for-"+bucket
	arrival := files.Request{Verb: catalog.Verb_VERB_APPEND, Name: name}
	if l.world.Chance(0.5) {
		l.leftovers = append(l.leftovers, outside)
		_ = change(files.Request{Verb: catalog.Verb_VERB_APPEND, Name: outside})
		arrival = files.Request{Verb: catalog.Verb_VERB_RENAME, Name: outside, Destination: name}
	}
	var refused error
	l.sleepIntoBurst()
	task.All(l.director, func() {
		_ = l.tell(func(ctx context.Context, g *node.Gateway) error {
			return g.Buckets.Delete(ctx, buckets.Call{Bucket: bucket})
		})
	}, func() {
		l.sleepBetween(0, 100*time.Millisecond)
		refused = change(arrival, files.ErrNoSuchBucket)
	})
	if refused != nil {
		// Had an attempt taken effect all the same, the end of the run would find its file.
		l.record.exercised["check: bucket's deletion beat a write"]++
		return nil
	}
	l.record.exercised["check: write beat a bucket's deletion"]++
	if err := l.persist(func(ctx context.Context, g *node.Gateway) error {
		_, err := g.Files.Stat(ctx, name)
		return errors.Join(err, g.Buckets.Find(ctx, bucket))
	}, files.ErrNotFound, files.ErrNoSuchBucket); err != nil {
		return fmt.Errorf("%s was acknowledged, and lost with its bucket: %w", name, err)
	}
	_ = change(files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name}, files.ErrNoSuchBucket)
	return nil
}

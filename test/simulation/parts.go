package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

const (
	uploadBucket = "uploads"
	uploadTarget = uploadBucket + "/whole"
	// uploadLife is short enough for the end of a run to see abandoned parts go.
	uploadLife = 4 * time.Minute
)

// persist repeats a request, through any gateway, until it succeeds or meets one of some refusals.
func (c *cluster) persist(work func(context.Context, *node.Gateway) error, refusals ...error) error {
	for {
		err := c.tell(work)
		if err == nil || slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
			return err
		}
		c.sleepBetween(0, 2*time.Second)
	}
}

// uploadInParts replaces one file again and again, and leaves some uploads unfinished.
func (l *load) uploadInParts() {
	if l.world.Chance(0.5) {
		return
	}
	_ = l.persist(func(ctx context.Context, g *node.Gateway) error {
		return errors.Join(g.Buckets.Put(ctx, buckets.Call{Bucket: uploadBucket}, nil), g.Buckets.SetRules(ctx, buckets.Call{Bucket: uploadBucket}, []*entry.Rule{{AbortAfter: int64(uploadLife)}}))
	})
	l.leftovers = append(l.leftovers, uploadTarget)
	for l.world.Elapsed() < l.end {
		began := l.world.Elapsed()
		if err := l.upload(); err != nil && (!errors.Is(err, files.ErrNoSuchUpload) || l.world.Elapsed() < began+uploadLife-clockError) {
			l.world.Fail(fmt.Errorf("an upload in parts: %w", err))
		}
	}
}

func (l *load) upload() error {
	var id string
	key := fmt.Sprint(l.world.Elapsed())
	_ = l.persist(func(ctx context.Context, g *node.Gateway) error {
		begun, err := g.Files.BeginUpload(ctx, uploadTarget, key, nil, entry.Tier_TIER_HOT)
		if err == nil {
			if id = cmp.Or(id, begun); id != begun {
				l.world.Fail(fmt.Errorf("one request began the uploads %s and %s", id, begun))
			}
		}
		return err
	})
	// Each number is written by one client, perhaps twice, and all of them at once.
	parts, errs := make([][]byte, 1+l.world.Rand().IntN(6)), make([]error, 6)
	task.Each(l.director, len(parts), len(parts), func(i int) {
		for range oneOf(l.world, 1, 1, 2) {
			l.sleepIntoBurst()
			parts[i] = profile{large: 0.02}.drawData(l.world)
			errs[i] = errors.Join(errs[i], l.putPart(id, i+1, parts[i]))
		}
	})
	if err := errors.Join(errs...); err != nil || l.world.Chance(0.1) {
		return err
	}
	l.sleep(oneOf(l.world, 0, 0, catalog.RepackDelay+10*time.Second))
	l.sleepIntoBurst()
	request := files.Request{Name: uploadTarget, IdempotencyKey: id}
	if l.world.Chance(0.1) {
		return l.persist(func(ctx context.Context, g *node.Gateway) error { return g.Files.AbortUpload(ctx, request, id) }, files.ErrNoSuchUpload)
	}
	return l.complete(request, id, parts)
}

func tagOf(data []byte) string { return fmt.Sprintf("%d:%.8x", len(data), data) }

func (l *load) putPart(id string, number int, data []byte) error {
	key := fmt.Sprint(l.world.Rand().Uint64())
	return l.persist(func(ctx context.Context, g *node.Gateway) error {
		_, err := g.Files.PutPart(ctx, files.Request{
			Name: uploadTarget, IdempotencyKey: key, Body: bytes.NewReader(data), Length: int64(len(data)),
			Verify: func() (*entry.Attributes, error) { return &entry.Attributes{Tag: tagOf(data)}, nil },
		}, id, int64(number))
		return err
	}, files.ErrNoSuchUpload)
}

// complete chooses most of the parts, and holds that the file is then just those.
func (l *load) complete(request files.Request, id string, parts [][]byte) error {
	var chosen []*catalog.ChosenPart
	var want content
	for i, data := range parts {
		if l.world.Chance(0.8) {
			chosen, want = append(chosen, &catalog.ChosenPart{Number: int64(i + 1), Tag: tagOf(data)}), want.overwritten(want.size, data)
		}
	}
	if err := l.persist(func(ctx context.Context, g *node.Gateway) error {
		if upload, err := g.Files.FindUpload(ctx, uploadTarget, id, 0, 0); err == nil && upload.Info.Extents < int64(len(parts)) {
			l.record.exercised["check: upload that a repack had joined"]++
		}
		_, err := g.Files.CompleteUpload(ctx, request, id, &catalog.Assembly{Parts: chosen, Attributes: &entry.Attributes{Tag: id}})
		return err
	}, files.ErrNoSuchUpload, files.ErrNoSuchPart); err != nil {
		return err
	}
	got := l.retry(&operation{kind: kindRead, request: files.Request{Name: uploadTarget}})
	if got.read != want.fingerprint || got.info.GetTag() != id || got.info.ExpiresAt != 0 {
		return fmt.Errorf("the file {%v} is not its parts %v", got.info, chosen)
	}
	l.record.exercised["check: completed upload"]++
	return nil
}

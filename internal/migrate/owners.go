package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/copying"
)

// The releases up to 01c5657 show which bucket owns a file in one way only: a key that is limited to a bucket cannot read
// through a link from another. So such a key is made for each question, and revoked. Its token is never shown or stored.
const probeKeyName = "quarry sync --from (temporary)"

// findOwners sets the owner of those files whose one listed name is not a guest link.
func (e *earlierRelease) findOwners(ctx context.Context, files []*original) error {
	doubtful := map[string][]*original{}
	for _, file := range files {
		if file != nil && file.err == nil && file.owner == "" {
			bucket := entry.BucketOf(file.listed[0])
			doubtful[bucket] = append(doubtful[bucket], file)
		}
	}
	for bucket, files := range doubtful {
		err := e.probe(ctx, bucket, files)
		if errors.Is(err, client.ErrUnauthorized) { // Another run has started, and taken the key for a leftover.
			err = e.probe(ctx, bucket, files)
		}
		if err != nil {
			return fmt.Errorf("its release shows which files belong to %s only to a key for that bucket: %w", bucket, err)
		}
	}
	return nil
}

func (e *earlierRelease) probe(ctx context.Context, bucket string, files []*original) (err error) {
	key, err := e.client.CreateKey(ctx, probeKeyName, client.Scope{Right: client.RightRead, Buckets: []string{bucket}})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, e.revoke(context.WithoutCancel(ctx), key.ID)) }()
	cluster := e.cluster
	cluster.Token, cluster.AdminToken = key.Token, ""
	limited, err := client.New(cluster, e.options)
	if err != nil {
		return err
	}
	defer limited.Close()
	return each(ctx, len(files), func(ctx context.Context, i int) error {
		info, err := copying.FileOf(limited, files[i].listed[0]).Stat(ctx)
		if copying.IsAny(err, client.ErrForbidden, client.ErrNotFound) {
			return nil
		} else if err == nil && info.FileID == files[i].id { // A file that was replaced is described anew when it is read.
			files[i].owner = bucket
		}
		return err
	})
}

// revokeLeftovers ends the keys of runs that were killed.
func (e *earlierRelease) revokeLeftovers(ctx context.Context) error {
	keys, err := e.client.Keys(ctx)
	for _, key := range keys {
		if err == nil && key.Name == probeKeyName {
			err = e.revoke(ctx, key.ID)
		}
	}
	return err
}

func (e *earlierRelease) revoke(ctx context.Context, id string) error {
	if err := e.client.RevokeKey(ctx, id); !copying.IsGone(err) {
		return err
	}
	return nil
}

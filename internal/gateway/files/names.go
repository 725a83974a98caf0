package files

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

// checkName accepts "bucket/key" in a bucket that exists, if the request's key reaches it.
func (ro *router) checkName(ctx context.Context, name string) error {
	if err := checkReach(keyring.From(ctx), name); err != nil {
		return err
	}
	bucket, _, _ := strings.Cut(name, "/")
	return ro.checkBucket(ctx, bucket)
}

// checkReach is the part of checkName that needs no roster.
func checkReach(sender *keyring.Key, name string) error {
	_, key, _ := strings.Cut(name, "/")
	return cmp.Or(sender.Reach(name), checkKey(key))
}

func checkKey(key string) error {
	if len(key) > MaxKeyBytes {
		return ErrLongKey
	}
	if key == "" || !utf8.ValidString(key) {
		return fmt.Errorf("%w: a name is bucket/key, and a key is 1 to %d bytes of UTF-8", ErrInvalid, MaxKeyBytes)
	}
	return nil
}

func noSuchBucket(bucket string) error { return fmt.Errorf("%w: %.80q", ErrNoSuchBucket, bucket) }

func (ro *router) checkBucket(ctx context.Context, bucket string) error {
	if ro.meta.Roster().HasBucket(bucket) {
		return nil
	}
	_, err := RosterWith(ctx, ro.meta, bucket)
	return err
}

// RosterWith fetches the newest roster, and returns ErrNoSuchBucket if a bucket is not in it.
func RosterWith(ctx context.Context, metadata *meta.Client, bucket string) (*roster.Roster, error) {
	current, err := metadata.RefreshRosterFor(ctx, flowKeyOf(ctx))
	if err == nil && !current.HasBucket(bucket) {
		err = noSuchBucket(bucket)
	}
	return current, err
}

// rosterVersionFor returns the version of the gateway's roster, or zero if the name's bucket is
// missing there or is being deleted. A shard binds no name on the word of a version from before
// the last deletion began. This and keepBucket are a writer's part in buckets/delete.go.
func (ro *router) rosterVersionFor(name string) uint64 {
	if r, bucket := ro.meta.Roster(), bucketOf(name); r.HasBucket(bucket) && r.DeleteIntentOf(bucket) == nil {
		return r.Version
	}
	return 0
}

// keepBucket is called when a shard has found the gateway's roster too old. It fetches the
// newest, and cancels the deletion of the name's bucket if one has begun.
func (ro *router) keepBucket(ctx context.Context, name string) error {
	bucket := bucketOf(name)
	current, err := RosterWith(ctx, ro.meta, bucket)
	if err == nil && current.DeleteIntentOf(bucket) != nil {
		_, err = ro.meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_CancelDeleteBucket{CancelDeleteBucket: bucket}})
	}
	return err
}

func bucketOf(name string) string { return entry.BucketOf(strings.TrimPrefix(name, entry.UploadMark)) }

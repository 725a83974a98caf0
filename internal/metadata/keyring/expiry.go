package keyring

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/roster"
)

// A key expires by Ring.Now, as a signed URL does. It stays in the roster, so that its user is told why it has stopped.

var errExpired = &endedError{"the key has expired"}

// ExpiryOf is Key.Expiry for a key's record.
func ExpiryOf(record *roster.Key) time.Time {
	if record.ExpiresAt == 0 {
		return time.Time{}
	}
	return time.Unix(record.ExpiresAt, 0).UTC()
}

// Expiry returns the zero time for a key that has none.
func (k *Key) Expiry() time.Time { return k.expiry }

// Now is the time by which access ends: the later of the gateway's clock, which may be
// slow, and the shards' time, which it counts on from their answers and so may lose in a suspension.
func (r *Ring) Now() time.Time {
	own, shards := r.rt.Now(), r.root.ShardTime()
	if shards.After(own) {
		return shards
	}
	return own
}

// ClusterTime is the time for all but the end of access. A fast clock of the gateway does not move it.
func (r *Ring) ClusterTime() time.Time { return r.root.ClusterTime() }

func (r *Ring) hasPassedForAll(expiry time.Time) bool {
	return !expiry.IsZero() && !r.ClusterTime().Before(expiry)
}

func (r *Ring) hasPassed(expiry time.Time) bool {
	return !expiry.IsZero() && !r.Now().Before(expiry)
}

func (k *Key) expiration() error {
	if k != nil && k.ring.hasPassed(k.expiry) {
		return errExpired
	}
	return nil
}

// bound returns the expiry that a key or a URL gets if this key makes it. Zero is never.
func (k *Key) bound(wanted time.Time) time.Time {
	if k == nil || k.expiry.IsZero() || !wanted.IsZero() && wanted.Before(k.expiry) {
		return wanted
	}
	return k.expiry
}

// makeRoom revokes the key that expired first, so that short-lived ones cannot fill the roster.
func (r *Ring) makeRoom(ctx context.Context, full *roster.Roster) error {
	expired := slices.DeleteFunc(slices.Clone(full.Keys), func(k *roster.Key) bool { return !r.hasPassedForAll(ExpiryOf(k)) })
	if len(expired) == 0 {
		return fmt.Errorf("%w: a cluster has at most %d keys; revoke some", ErrInvalid, roster.MaxKeys)
	}
	first := slices.MinFunc(expired, func(a, b *roster.Key) int { return cmp.Compare(a.ExpiresAt, b.ExpiresAt) })
	if err := r.Revoke(ctx, "", first.Id); !errors.Is(err, ErrNoSuchKey) {
		return err
	}
	return nil
}

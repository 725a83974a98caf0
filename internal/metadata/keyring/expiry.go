package keyring

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A key expires by Ring.Now, as a signed URL does. It stays in the roster, so that its user is told why it has stopped.

var (
	errExpired     = &endedError{"the key has expired"}
	errTimeUnknown = errors.New("the gateway cannot tell the time until a shard has answered")
)

// A wall clock that has leapt by less than leastLeap is not worth a question.
const leastLeap = time.Second

// ExpiryOf is Key.Expiry for a key's record.
func ExpiryOf(record *roster.Key) time.Time {
	if record.ExpiresAt == 0 {
		return time.Time{}
	}
	return time.Unix(record.ExpiresAt, 0).UTC()
}

// Expiry returns the zero time for a key that has none.
func (k *Key) Expiry() time.Time { return k.expiry }

// Now is the time by which access ends. It is the shards', so neither a fast nor a slow clock of the gateway moves it.
func (r *Ring) Now() time.Time {
	cluster, shards := r.root.ClusterTime(), r.root.ShardTime()
	if shards.After(cluster) {
		return shards
	}
	return cluster
}

// Passed returns ended from an expiry on, and another error while the gateway cannot tell. The zero time never passes.
func (r *Ring) Passed(expiry time.Time, ended error) error {
	if expiry.IsZero() {
		return nil
	}
	switch leap, known := r.root.Leap(); {
	case !known:
		return errTimeUnknown
	case !r.Now().Before(expiry):
		return ended
	case leap > leastLeap && !r.Now().Add(leap).Before(expiry):
		return errTimeUnknown
	}
	return nil
}

// AwaitTime is for a request that needs the time. It asks a shard if the gateway has just started, or its clock has leapt.
func (r *Ring) AwaitTime(ctx context.Context) error {
	const patience, oneTry, pause = 5 * time.Second, time.Second, 10 * time.Millisecond
	for began := r.rt.Elapsed(); ; task.Sleep(ctx, r.rt, pause) {
		leap, known := r.root.Leap()
		switch over := ctx.Err() != nil || r.rt.Elapsed()-began > patience; {
		case known && (over || leap <= leastLeap):
			return nil
		case over:
			return errTimeUnknown
		case r.askingTime.CompareAndSwap(false, true):
			try, cancel := r.rt.WithTimeout(ctx, oneTry)
			r.root.AskTime(try)
			cancel()
			r.askingTime.Store(false)
		}
	}
}

// withTime judges again once it has asked for the time, if that was in doubt.
func (r *Ring) withTime(ctx context.Context, judge func() error) error {
	if err := judge(); !errors.Is(err, errTimeUnknown) {
		return err
	}
	return cmp.Or(r.AwaitTime(ctx), judge())
}

// ValidUntil returns the time of the shards from which the key must be checked again, or zero if there is none.
func (k *Key) ValidUntil() (unixNanos int64) {
	if !k.isListed() {
		return 0
	}
	if unixNanos = k.ring.trust.untilByShards.Load(); !k.expiry.IsZero() {
		return min(cmp.Or(unixNanos, math.MaxInt64), k.expiry.UnixNano())
	}
	return unixNanos
}

// ClusterTime is the time for all but the end of access. A fast clock of the gateway does not move it.
func (r *Ring) ClusterTime() time.Time { return r.root.ClusterTime() }

func (r *Ring) hasPassedForAll(expiry time.Time) bool {
	return !expiry.IsZero() && !r.ClusterTime().Before(expiry)
}

func (k *Key) expiration() error {
	if k == nil {
		return nil
	}
	return k.ring.Passed(k.expiry, errExpired)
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
	if err := r.AwaitTime(ctx); err != nil {
		return err
	}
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

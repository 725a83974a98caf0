// Package keyring authenticates and authorizes requests, for the HTTP and S3 APIs alike.
//
// The keys that an administrator makes are in the roster, of which each gateway has
// a copy, so a request waits for no other node. The roster also says which versions of
// the keys of cluster.json are valid. For those, a gateway goes by its copy however old it is,
// unless another node shows it a proof that one has ended.
package keyring

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/metadata/roster"
)

// After either of these a request has changed nothing.
var (
	ErrUnknown   = errors.New("the key is unknown, or has been revoked")
	ErrForbidden = errors.New("forbidden")
)

// Key is an access key, with its rights. It never changes.
type Key struct {
	id string
	// secret is behind a pointer, so that printing a Key by mistake does not show it.
	secret *string
	// salt is set for a key of cluster.json.
	salt  string
	right Right
	// buckets is sorted, and empty for all.
	buckets []string
	// prefix, if set, is what the keys of its files begin with, in each of its buckets.
	prefix string
	// expiry is zero if it has none.
	expiry time.Time
	// loan is set for the key of a public prefix or a shared URL.
	loan *loan
	// cluster is the right to the cluster itself: its status, its nodes and its keys.
	cluster bool
	// name is that of a key of cluster.json, and empty for one that Create made.
	name string
	// bare says that the token is the secret alone, as in the tokens that a cluster is founded with.
	bare bool
	// ring is nil for the authority's key, which never ends, and for a loan.
	ring *Ring
}

// ID is the key's S3 access key. It is no secret.
func (k *Key) ID() string { return k.id }

// Secret is the key's S3 secret key.
func (k *Key) Secret() string { return *k.secret }

// Token is the key as a bearer token.
func (k *Key) Token() string {
	if k.bare {
		return *k.secret
	}
	return k.id + tokenSeparator + *k.secret
}

// Covers reports whether the key has any right in a bucket.
func (k *Key) Covers(bucket string) bool {
	return len(k.buckets) == 0 || slices.Contains(k.buckets, bucket)
}

// Allow returns ErrForbidden unless the key has a right to a "bucket/key", to all under a "bucket/prefix", or to
// a whole "bucket". It does not look whether that exists, so a refusal tells nothing about it.
func (k *Key) Allow(needed Right, name string) error {
	if err := k.AllowWithin(needed, entry.BucketOf(name)); err != nil || k.prefix == "" {
		return err
	}
	return k.Reach(name)
}

// AllowWithin is Allow for a request whose names in a bucket are not known yet. Reach must judge each of those.
func (k *Key) AllowWithin(needed Right, bucket string) error {
	if !k.Covers(bucket) {
		return notFor(bucket)
	}
	return k.AllowSomewhere(needed)
}

// AllowAnything is AllowWithin for what clients ask about a bucket before they use it, whatever their right.
func (k *Key) AllowAnything(bucket string) error { return k.AllowWithin(k.right, bucket) }

func notFor(bucket string) error {
	return fmt.Errorf("%w: the key is not for the bucket %.80q", ErrForbidden, bucket)
}

// AllowSomewhere is Allow for a request whose buckets are not known yet.
func (k *Key) AllowSomewhere(needed Right) error {
	if k.loan != nil {
		return errOnlyByName
	}
	if !k.right.includes(needed) {
		return fmt.Errorf("%w: this needs the right %q, and the key has %q", ErrForbidden, needed, k.right)
	}
	return nil
}

// AllowCluster returns ErrForbidden unless the key may see and change the cluster itself.
func (k *Key) AllowCluster() error {
	if !k.cluster {
		return fmt.Errorf("%w: this needs the admin token, or an admin key for all buckets", ErrForbidden)
	}
	return nil
}

// AllowAuthority returns ErrForbidden unless this is the key of authority.json.
func (k *Key) AllowAuthority() error {
	if k.name != authorityName {
		return fmt.Errorf("%w: this needs the authority_token of authority.json", ErrForbidden)
	}
	return nil
}

// The methods below take a nil Key as the cluster acting for itself.

// Scoped reports whether the key is for some buckets or a prefix only.
func (k *Key) Scoped() bool { return k != nil && (len(k.buckets) > 0 || k.prefix != "") }

// OnlyCreates reports whether the key's writes must find their names free.
func (k *Key) OnlyCreates() bool { return k != nil && k.right == Create }

// isListed reports whether Create made the key.
func (k *Key) isListed() bool { return k != nil && k.ring != nil && k.name == "" }

// MayRead reports whether the key may learn the content of files in its buckets.
func (k *Key) MayRead() bool { return k == nil || k.right.includes(Read) }

// MayPurge reports whether the key may end what the trash of its buckets protects.
func (k *Key) MayPurge() bool { return k == nil || k.right.includes(Admin) }

// Namespace keeps this key's idempotency keys apart from those of others, who
// could otherwise fetch its answers, or use a key up before it does. A key of
// cluster.json goes by its name, so a request can be repeated across a rotation.
func (k *Key) Namespace() string {
	if k == nil || k.ring == nil {
		return ""
	}
	return cmp.Or(k.name, k.id)
}

// FlowKey is the name under which the key gets its share of a gateway.
func (k *Key) FlowKey() flow.Key {
	if k == nil {
		return flow.NoKey
	}
	return flow.Key(cmp.Or(k.name, k.id))
}

// Revocation returns ErrUnknown if the key has expired, or the gateway has heard that it is revoked. Unlike
// Check it never blocks, and so it knows nothing while the gateway is cut off.
func (k *Key) Revocation() error {
	if k.IsLent() {
		return k.loan.ended()
	}
	if k != nil && k.ring != nil && (k.ring.current().byID[k.id] == nil || k.ring.hasEnded(k)) {
		return ErrUnknown
	}
	return k.expiration()
}

// Check returns ErrUnknown once the key has expired, or is revoked or rotated. It is cheap, and for work
// that may last much longer than a revocation may take.
func (k *Key) Check(ctx context.Context) error {
	if k.IsLent() {
		doubt := k.loan.confirm(ctx)
		return cmp.Or(k.loan.ended(), doubt)
	}
	if k == nil || k.ring == nil {
		return nil
	}
	if k.name != "" {
		return k.Revocation()
	}
	_, err := k.ring.find(ctx, k.id)
	return err
}

type contextKey struct{}

// With returns a context whose work is done for a key.
func With(ctx context.Context, key *Key) context.Context {
	return &Context{ctx, key}
}

// Context is what With returns, for a caller that has the memory for it.
type Context struct {
	context.Context
	Key *Key
}

// Value is that of a context.Context.
func (c *Context) Value(name any) any {
	if name == (contextKey{}) {
		return c.Key
	}
	return c.Context.Value(name)
}

// Without returns a context whose work is not confined to its key's buckets. It still
// counts against that key's share of the gateway.
func Without(ctx context.Context) context.Context {
	return CountingAs(ctx, From(ctx).FlowKey())
}

// CountingAs is Without for work that another gateway has admitted.
func CountingAs(ctx context.Context, key flow.Key) context.Context {
	return With(ctx, &Key{id: string(key)})
}

// From returns the key that With recorded, or nil.
func From(ctx context.Context) *Key {
	key, _ := ctx.Value(contextKey{}).(*Key)
	return key
}

func (r *Ring) keyOf(record *roster.Key) *Key {
	right := Right(record.Right)
	return &Key{
		id: record.Id, secret: new(deriveSecret(r.secrets.KeySeed, record.Id+record.Salt)), right: right, buckets: record.Buckets,
		prefix: record.Prefix, expiry: ExpiryOf(record), cluster: right == Admin && len(record.Buckets) == 0, ring: r,
	}
}

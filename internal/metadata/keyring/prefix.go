package keyring

import (
	"context"
	"fmt"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
)

// All access by prefix is decided here. A name is compared byte for byte, after its one decoding, just
// as it is then looked up. So "public/../secret" is a file under "public/", and no other file.

// endedError is an ErrUnknown in other words.
type endedError struct{ message string }

func (e *endedError) Error() string { return e.message }
func (*endedError) Unwrap() error   { return ErrUnknown }

var errNotPublic = &endedError{"the prefix is no longer public"}

var errOnlyByName = fmt.Errorf("%w: a public prefix or a shared URL allows only reading a file by its name", ErrForbidden)

// publicID is that of all readers without a key. Together they have one key's share of a gateway.
const publicID = "public"

// loan makes a Key that of a public prefix or a shared URL. Such a key passes no check but AllowFile.
type loan struct {
	// lender has signed the URL, and is nil for a public prefix.
	lender *Key
	// confirm fails unless what ended goes by is recent enough.
	confirm func(context.Context) error
	// ending is entry.EndOfName if the prefix is one file's whole name, and the shards know of such prefixes.
	ending string
	// ended never blocks.
	ended func() error
}

func lend(id, prefix string, l *loan) *Key {
	bucket, prefix, _ := strings.Cut(prefix, "/")
	return &Key{id: id, right: Read, buckets: []string{bucket}, prefix: prefix, loan: l}
}

// Reach returns ErrForbidden unless a "bucket/key", or all under a "bucket/prefix", lies within the key's buckets and prefix.
// The files service asks this of each name and listing, whichever request has led to it. It may be called on nil.
func (k *Key) Reach(name string) error {
	if !k.Scoped() {
		return nil
	}
	switch bucket, key, _ := strings.Cut(name, "/"); {
	case !k.Covers(bucket):
		return notFor(bucket)
	case !strings.HasPrefix(key, k.prefix):
		return fmt.Errorf("%w: access is limited to the prefix %q, and %.80q does not begin with that", ErrForbidden, bucket+"/"+k.prefix, name)
	}
	return nil
}

// Prefix is what the keys of all files begin with that this key reaches.
func (k *Key) Prefix() string { return k.prefix }

// AllowFile is Allow for the requests that a public prefix or a shared URL may make too.
func (k *Key) AllowFile(needed Right, name string) error {
	if k.loan != nil && needed == Read {
		return k.Reach(name)
	}
	return k.Allow(needed, name)
}

// Confinement says which files the key may reach through a name: those that belong to a "bucket", or those that also
// are still named with a "bucket/prefix". It is empty for any file, and may be called on nil.
func (k *Key) Confinement(name string) string {
	switch {
	case k.IsLent():
		return k.buckets[0] + "/" + k.prefix + k.loan.ending
	case !k.Scoped() || name == "":
		return ""
	case k.prefix != "":
		return entry.BucketOf(name) + "/" + k.prefix
	}
	return entry.BucketOf(name)
}

// IsPublic reports whether the key is that of a public prefix. It may be called on nil.
func (k *Key) IsPublic() bool { return k.IsLent() && k.loan.lender == nil }

// IsLent reports whether the key is that of a public prefix or a shared URL. It may be called on nil.
func (k *Key) IsLent() bool { return k != nil && k.loan != nil }

// ReaderOf returns the key with which a caller, or with nil a stranger, reads a name. That is the
// caller's own, unless only a public prefix lets it in. The shard then checks that the prefix is still public.
// An error means that the gateway cannot tell just now.
func (r *Ring) ReaderOf(ctx context.Context, caller *Key, name string) (*Key, error) {
	bucket, key, _ := strings.Cut(name, "/")
	if key == "" || caller != nil && caller.AllowFile(Read, name) == nil {
		return caller, nil
	}
	settings, err := r.Settings(ctx, bucket, func(s *entry.BucketSettings) bool { return s.IsPublic(key) })
	if err != nil {
		return caller, err
	}
	prefix, public := settings.PublicPrefixOf(key)
	if !public {
		return caller, nil
	}
	return lend(publicID, bucket+"/"+prefix, &loan{confirm: r.trust.confirm, ended: func() error {
		if !r.CachedSettings(bucket).IsPublic(key) {
			return errNotPublic
		}
		return nil
	}}), nil
}

// Settings returns a bucket's settings, by which a request may be granted or refused, or an error if the gateway cannot tell.
// Its copy serves only to grant, and only while it is trusted: one that does not suffice may have been changed a moment ago.
func (r *Ring) Settings(ctx context.Context, bucket string, suffice func(*entry.BucketSettings) bool) (*entry.BucketSettings, error) {
	if r.trust.holds() {
		if known := r.CachedSettings(bucket); suffice(known) {
			return known, nil
		}
	}
	if err := r.trust.renew(ctx); err != nil {
		return nil, err
	}
	return r.CachedSettings(bucket), nil
}

// CachedSettings returns the gateway's copy of a bucket's settings, however old that is.
func (r *Ring) CachedSettings(bucket string) *entry.BucketSettings {
	return r.root.Roster().GetRuleSet().SettingsOf(bucket)
}

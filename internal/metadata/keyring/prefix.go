package keyring

import (
	"context"
	"fmt"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
)

// All access by prefix is decided here. A name is compared byte for byte, after its one decoding, just
// as it is then looked up. So "public/../secret" is a file under "public/", and no other file.

// endedLoanError is an ErrUnknown in other words.
type endedLoanError struct{ message string }

func (e *endedLoanError) Error() string { return e.message }
func (*endedLoanError) Unwrap() error   { return ErrUnknown }

var errNotPublic = &endedLoanError{"the prefix is no longer public"}

var errOnlyByName = fmt.Errorf("%w: a public prefix or a shared URL allows only reading a file by its name", ErrForbidden)

// publicID is that of all readers without a key. Together they have one key's share of a gateway.
const publicID = "public"

// loan makes a Key that of a public prefix or a shared URL. Such a key passes no check but AllowFile.
type loan struct {
	// lender has signed the URL, and is nil for a public prefix.
	lender *Key
	// ended never blocks.
	ended func() error
}

func lend(id, prefix string, l *loan) *Key {
	return &Key{id: id, right: Read, buckets: []string{entry.BucketOf(prefix)}, prefix: prefix, loan: l}
}

// AllowFile returns ErrForbidden unless the key has a right to the name "bucket/key".
func (k *Key) AllowFile(needed Right, name string) error {
	switch {
	case !strings.HasPrefix(name, k.prefix):
		return fmt.Errorf("%w: %.80q does not begin with %.80q", ErrForbidden, name, k.prefix)
	case k.loan != nil && needed == Read:
		return nil
	}
	return k.Allow(needed, entry.BucketOf(name))
}

// Confinement says which files the key may reach through a name: those that belong to a "bucket", or those that also
// are still named with a "bucket/prefix". It is empty for any file, and may be called on nil.
func (k *Key) Confinement(name string) string {
	switch {
	case !k.Scoped():
		return ""
	case k.prefix != "":
		return k.prefix
	}
	return entry.BucketOf(name)
}

// IsPublic reports whether the key is that of a public prefix. It may be called on nil.
func (k *Key) IsPublic() bool { return k.IsLent() && k.loan.lender == nil }

// IsLent reports whether the key is that of a public prefix or a shared URL. It may be called on nil.
func (k *Key) IsLent() bool { return k != nil && k.loan != nil }

// ReaderOf returns the key with which a caller, or with nil a stranger, reads a name. That is the
// caller's own, unless only a public prefix lets it in. The shard then checks that the prefix is still public.
func (r *Ring) ReaderOf(ctx context.Context, caller *Key, name string) *Key {
	if caller != nil && caller.AllowFile(Read, name) == nil {
		return caller
	}
	bucket, key, _ := strings.Cut(name, "/")
	if key == "" {
		return caller
	}
	prefix, public := r.Settings(ctx, bucket, func(s *entry.BucketSettings) bool { return s.IsPublic(key) }).PublicPrefixOf(key)
	if !public {
		return caller
	}
	return lend(publicID, bucket+"/"+prefix, &loan{ended: func() error {
		if !r.root.Roster().GetRuleSet().SettingsOf(bucket).IsPublic(key) {
			return errNotPublic
		}
		return nil
	}})
}

// Settings returns a bucket's settings as the gateway knows them. If those do not suffice for a request, they may have been
// changed a moment ago, through another gateway. So it first gives the root group a moment to say, as it does for an unknown key.
func (r *Ring) Settings(ctx context.Context, bucket string, suffice func(*entry.BucketSettings) bool) *entry.BucketSettings {
	if known := r.root.Roster().GetRuleSet().SettingsOf(bucket); suffice(known) {
		return known
	}
	r.trust.renewBriefly(ctx)
	return r.root.Roster().GetRuleSet().SettingsOf(bucket)
}

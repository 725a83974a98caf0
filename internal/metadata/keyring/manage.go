package keyring

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	maxNameBytes   = 64
	maxBuckets     = 16
	maxPrefixBytes = 256
	// addAttempts bounds how often other changes of the keys may get in the way of one.
	addAttempts = 32
)

// The errors of managing keys. After either, nothing has changed.
var (
	ErrInvalid   = errors.New("bad key")
	ErrNoSuchKey = errors.New("no such key")
)

// Scope is what a key may do, where, and until when. All but the right may be left out, and then limit nothing.
type Scope struct {
	Right Right
	// Buckets need not exist yet.
	Buckets []string
	Prefix  string
	Expiry  time.Time
}

// Create makes a key, which every gateway lets in at once. It expires with its maker at the latest. The name is only for people.
func (r *Ring) Create(ctx context.Context, idempotencyKey, name string, scope Scope) (*roster.Key, *Key, error) {
	record := &roster.Key{Name: name, Right: roster.Right(scope.Right), Buckets: slices.Compact(slices.Sorted(slices.Values(scope.Buckets))), Prefix: scope.Prefix}
	if expiry := From(ctx).bound(scope.Expiry); !expiry.IsZero() {
		if err := r.AwaitTime(ctx); err != nil {
			return nil, nil, err
		}
		record.ExpiresAt = max(expiry.Unix(), 1) // The start of 1970 must not turn into never.
	}
	if err := validate(record); err != nil {
		return nil, nil, err
	}
	receipt := NewReceipt(ctx, r.rt, "create a key", idempotencyKey, rpc.Marshal(record))
	record.Id, record.Salt, record.CreatedAt = newID(), newSalt(), r.ClusterTime().Unix()
	receipt.Note = rpc.Marshal(record)
	for range addAttempts {
		current, err := r.root.RefreshRoster(ctx)
		if err == nil {
			err = From(ctx).Check(ctx) // Or a key could end while its request's body is held back, and still leave a successor.
		}
		if err != nil {
			return nil, nil, err
		}
		if From(ctx).isListed() && r.keyOf(record).cluster { // Such keys could make each other faster than they are revoked.
			return nil, nil, fmt.Errorf("%w: only the admin_token and the authority_token make an admin key for all buckets", ErrForbidden)
		}
		add := &roster.Command_AddKey{AddKey: &roster.AddKey{Key: record, Revocations: current.Revocations, RotationsBelow: current.Rotations + 1}}
		command, refusal := &roster.Command{Kind: add, Receipt: receipt}, r.admit(record)
		if refusal != nil { // The command then only asks for a receipt, as this may be a repeat.
			command.Kind, receipt.Note = nil, nil
		}
		then, first, err := r.root.ChangeRosterOnce(ctx, command)
		switch {
		case err != nil:
			return nil, nil, err
		case first != nil:
			made := &roster.Key{}
			err := made.UnmarshalVT(first.Note)
			return made, r.keyOf(made), err
		case refusal != nil:
			return nil, nil, refusal
		case len(then.Keys) >= roster.MaxKeys:
			if err := r.makeRoom(ctx, then); err != nil {
				return nil, nil, err
			}
		}
	}
	return nil, nil, errors.New("keys are being revoked or rotated too fast for one to be made")
}

// admit says why a valid key cannot be made just now.
func (r *Ring) admit(record *roster.Key) error {
	if expiry := ExpiryOf(record); r.hasPassedForAll(expiry) || expiry.After(r.ClusterTime().Add(entry.MaxTTL)) {
		return fmt.Errorf("%w: its expiry must lie in the future, by at most a hundred years", ErrInvalid)
	}
	return nil
}

func validate(record *roster.Key) error {
	switch name := record.Name; {
	case name == "" || !isText(name, maxNameBytes):
		return fmt.Errorf("%w: its name is 1 to %d bytes of text", ErrInvalid, maxNameBytes)
	case len(record.Buckets) > maxBuckets:
		return fmt.Errorf("%w: it is for at most %d buckets, or for all", ErrInvalid, maxBuckets)
	case !isText(record.Prefix, maxPrefixBytes):
		return fmt.Errorf("%w: its prefix is at most %d bytes of text", ErrInvalid, maxPrefixBytes)
	case record.Prefix != "" && Right(record.Right) == Admin:
		return fmt.Errorf("%w: one with a prefix cannot be an admin, as a bucket's settings concern all its files", ErrInvalid)
	}
	for _, bucket := range record.Buckets {
		if err := roster.CheckBucketName(bucket); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return nil
}

func isText(text string, mostBytes int) bool {
	return len(text) <= mostBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// List returns the keys that Create made and Revoke has not ended, sorted by id.
func (r *Ring) List(ctx context.Context) ([]*roster.Key, error) {
	current, err := r.root.RefreshRoster(ctx)
	return current.GetKeys(), err
}

// Revoke ends a key: at once on this gateway, within about a second on the
// others, and within TrustFor even on one that is cut off.
func (r *Ring) Revoke(ctx context.Context, idempotencyKey, id string) error {
	current, err := r.root.RefreshRoster(ctx)
	if err != nil {
		return err
	}
	// An unknown id is neither sent on nor repeated: it may be a whole token, pasted by mistake.
	command := &roster.Command{Receipt: NewReceipt(ctx, r.rt, "revoke "+id, idempotencyKey, nil)}
	if current.HasKey(id) {
		command.Kind = &roster.Command_RevokeKey{RevokeKey: id}
	}
	_, first, err := r.root.ChangeRosterOnce(ctx, command)
	if err == nil && first == nil {
		err = fmt.Errorf("%w: none of the listed keys has this id", ErrNoSuchKey)
	}
	return err
}

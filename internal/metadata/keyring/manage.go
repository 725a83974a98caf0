package keyring

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	maxNameBytes = 64
	maxBuckets   = 16
	// addAttempts bounds how often other changes of the keys may get in the way of one.
	addAttempts = 32
)

// The errors of managing keys. After either, nothing has changed.
var (
	ErrInvalid   = errors.New("bad key")
	ErrNoSuchKey = errors.New("no such key")
)

// Create makes a key, which every gateway lets in at once. No buckets means all;
// they need not exist yet. The name is only for people.
func (r *Ring) Create(ctx context.Context, idempotencyKey, name string, right Right, buckets []string) (*roster.Key, *Key, error) {
	record := &roster.Key{Name: name, Right: roster.Right(right), Buckets: slices.Compact(slices.Sorted(slices.Values(buckets)))}
	if err := validate(record); err != nil {
		return nil, nil, err
	}
	receipt := NewReceipt(ctx, r.rt, "create a key", idempotencyKey, rpc.Marshal(record))
	record.Id, record.Salt, record.CreatedAt = newID(), newSalt(), r.rt.Now().Unix()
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
		then, first, err := r.root.ChangeRosterOnce(ctx, &roster.Command{Kind: add, Receipt: receipt})
		switch {
		case err != nil:
			return nil, nil, err
		case first != nil:
			made := &roster.Key{}
			err := made.UnmarshalVT(first.Note)
			return made, r.keyOf(made), err
		case len(then.Keys) >= roster.MaxKeys:
			return nil, nil, fmt.Errorf("%w: a cluster has at most %d keys; revoke some", ErrInvalid, roster.MaxKeys)
		}
	}
	return nil, nil, errors.New("keys are being revoked or rotated too fast for one to be made")
}

func validate(record *roster.Key) error {
	switch name := record.Name; {
	case name == "" || len(name) > maxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("%w: its name is 1 to %d bytes of text", ErrInvalid, maxNameBytes)
	case len(record.Buckets) > maxBuckets:
		return fmt.Errorf("%w: it is for at most %d buckets, or for all", ErrInvalid, maxBuckets)
	}
	for _, bucket := range record.Buckets {
		if err := roster.CheckBucketName(bucket); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return nil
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

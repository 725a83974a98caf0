package keyring

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"fernhill.example/quarry/internal/roster"
)

const (
	maxNameBytes = 64
	maxBuckets   = 16
	// addAttempts bounds how often revocations may get in the way of one new key.
	addAttempts = 32
)

// The errors of managing keys. After either, nothing has changed.
var (
	ErrInvalid   = errors.New("bad key")
	ErrNoSuchKey = errors.New("no such key")
)

// Create makes a key, which every gateway lets in at once. No buckets means all;
// they need not exist yet. The name is only for people.
func (r *Ring) Create(ctx context.Context, name string, right Right, buckets []string) (*roster.Key, *Key, error) {
	record := &roster.Key{
		Id: idPrefix + rand.Text()[:idLength-len(idPrefix)], Name: name, Right: roster.Right(right),
		Buckets: slices.Compact(slices.Sorted(slices.Values(buckets))), CreatedAt: r.rt.Now().Unix(),
	}
	if err := validate(record); err != nil {
		return nil, nil, err
	}
	current := r.root.Roster()
	for range addAttempts {
		add := &roster.AddKey{Key: record, Revocations: current.Revocations}
		var err error
		switch current, err = r.root.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_AddKey{AddKey: add}}); {
		case err != nil:
			return nil, nil, err
		case current.HasKey(record.Id):
			return record, r.keyOf(record), nil
		case len(current.Keys) >= roster.MaxKeys:
			return nil, nil, fmt.Errorf("%w: a cluster has at most %d keys; revoke some", ErrInvalid, roster.MaxKeys)
		}
	}
	return nil, nil, errors.New("keys are being revoked too fast for one to be made")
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
func (r *Ring) Revoke(ctx context.Context, id string) error {
	current, err := r.root.RefreshRoster(ctx)
	if err != nil {
		return err
	}
	if !current.HasKey(id) {
		// What was given is not repeated: it may be a whole token, pasted by mistake.
		return fmt.Errorf("%w: none of the listed keys has this id", ErrNoSuchKey)
	}
	_, err = r.root.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: id}})
	return err
}

package keyring

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A key of cluster.json is rotated in two steps: BeginRotation adds a version, and
// FinishRotation ends all but one. The operator saves the new version in between, and so has a valid one at every moment.

const (
	keepTimeout = 5 * time.Second
	keepPause   = 20 * time.Millisecond
)

// clusterKey is what all versions of a key of cluster.json have in common.
type clusterKey struct {
	// foundingID stands for the version that the cluster began with. It has a digit that no random id has.
	foundingID string
	right      Right
	cluster    bool
}

var clusterKeys = map[string]clusterKey{
	config.UserKey:  {idPrefix + "0TOKEN000000000000", Write, false},
	config.AdminKey: {idPrefix + "0ADMIN000000000000", Admin, true},
	// S3 tools expect to create buckets.
	config.S3Key: {idPrefix + "0DEFAULT0000000000", Admin, false},
}

// FoundingTokens returns the first version of each key of cluster.json, as a bearer token.
func FoundingTokens(secrets config.Secrets) map[string]string {
	id := clusterKeys[config.S3Key].foundingID
	return map[string]string{
		config.UserKey: secrets.Token, config.AdminKey: secrets.AdminToken, config.S3Key: id + tokenSeparator + deriveSecret(secrets.KeySeed, id),
	}
}

func versionsOf(current *roster.Roster, name string) []string {
	if ids := current.ClusterKeyIDs(name); len(ids) > 0 {
		return ids
	}
	return []string{clusterKeys[name].foundingID}
}

func (r *Ring) clusterKeyOf(name, id string) *Key {
	kind := clusterKeys[name]
	key := &Key{id: id, secret: new(deriveSecret(r.secrets.KeySeed, id)), right: kind.right, cluster: kind.cluster, name: name, ring: r}
	if id == kind.foundingID && name != config.S3Key {
		key.secret, key.bare = new(FoundingTokens(r.secrets)[name]), true
	}
	return key
}

// ClusterTokens returns the valid versions of each key of cluster.json in a roster, as bearer tokens, the oldest first.
func (r *Ring) ClusterTokens(current *roster.Roster) map[string][]string {
	tokens := map[string][]string{}
	for _, name := range config.ClusterKeys {
		for _, id := range versionsOf(current, name) {
			tokens[name] = append(tokens[name], r.clusterKeyOf(name, id).Token())
		}
	}
	return tokens
}

// BeginRotation gives a key of cluster.json a new version, which is valid beside the others.
func (r *Ring) BeginRotation(ctx context.Context, name string) (*Key, error) {
	id := newID()
	receipt := NewReceipt(ctx, r.rt, "begin to rotate "+name, "", nil)
	receipt.Note = []byte(id)
	first, err := r.changeVersions(ctx, name, receipt, func(ids []string) ([]string, error) {
		if len(ids) >= roster.MaxClusterKeyVersions {
			return nil, fmt.Errorf(`%w: %s has %d valid versions; end the others first, with "quarry key rotate %[2]s --finish"`, ErrInvalid, name, len(ids))
		}
		return append(slices.Clone(ids), id), nil
	})
	if err != nil {
		return nil, err
	}
	return r.clusterKeyOf(name, string(first.Note)), nil
}

// FinishRotation ends every version of a key of cluster.json but one. That one is
// named by its token, so nobody can keep a version that they do not have.
func (r *Ring) FinishRotation(ctx context.Context, name, keep string) error {
	receipt := NewReceipt(ctx, r.rt, "finish rotating "+name, "", []byte(keep))
	_, err := r.changeVersions(ctx, name, receipt, func(ids []string) ([]string, error) {
		for _, id := range ids {
			if matches(keep, r.clusterKeyOf(name, id).Token()) {
				return []string{id}, nil
			}
		}
		return nil, fmt.Errorf("%w: the one to keep is not a valid version of %s", ErrInvalid, name)
	})
	return err
}

// changeVersions commits what change makes of a key's versions, and returns the receipt of the first attempt that did.
// It does so even if that is no change, as the receipt keeps a late attempt from ending a version that was begun since.
func (r *Ring) changeVersions(ctx context.Context, name string, receipt *roster.Receipt, change func(ids []string) ([]string, error)) (*roster.Receipt, error) {
	if _, known := clusterKeys[name]; !known {
		return nil, fmt.Errorf("%w: those of cluster.json are %q", ErrNoSuchKey, config.ClusterKeys)
	}
	for range addAttempts {
		current, err := r.root.RefreshRoster(ctx)
		if err == nil {
			err = From(ctx).Check(ctx) // Or a version that has just been ended could make itself a successor.
		}
		if err != nil {
			return nil, err
		}
		// After a refusal the command only asks for a receipt, as this may be a repeat.
		command := &roster.Command{Receipt: receipt, Subject: "versions of " + name}
		ids, refusal := change(versionsOf(current, name))
		if refusal == nil {
			set := &roster.SetClusterKey{Key: &roster.ClusterKey{Name: name, Ids: ids}, Rotations: current.Rotations}
			command.Kind = &roster.Command_SetClusterKey{SetClusterKey: set}
		}
		if _, first, err := r.root.ChangeRosterOnce(ctx, command); err != nil || first != nil {
			return first, err
		}
		if refusal != nil {
			return nil, refusal
		}
	}
	return nil, errors.New("other rotations keep getting in the way")
}

// Sync returns once this gateway knows of every rotation made before the call, and
// would still know after a restart while the root group is down.
func (r *Ring) Sync(ctx context.Context) error {
	current, err := r.root.RefreshRoster(ctx)
	if err != nil {
		return err
	}
	for deadline := r.rt.Elapsed() + keepTimeout; r.root.CachedRoster().GetRotations() < current.Rotations; {
		if r.rt.Elapsed() > deadline || !task.Sleep(ctx, r.rt, keepPause) {
			return errors.New("the gateway has not noted the rotation with its identity; see its log")
		}
	}
	return nil
}

package keyring

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Whoever has an admin_token can begin a version of another key, and his request looks like the operator's.
// So when a rotation of admin_token is finished, such versions end too, unless the operator spares them.

// Version is a valid version of a key of cluster.json, without its secret.
type Version struct {
	Key string `json:"key"`
	ID  string `json:"id"`
	// Unfinished is true of all but a key's oldest version.
	Unfinished bool `json:"unfinished"`
}

// Versions lists the valid versions of each key of cluster.json, the oldest first.
func (r *Ring) Versions(ctx context.Context) ([]Version, error) {
	current, err := r.root.RefreshRoster(ctx)
	if err != nil {
		return nil, err
	}
	return allVersions(current), nil
}

func allVersions(current *roster.Roster) (all []Version) {
	for _, name := range config.ClusterKeys {
		for i, id := range versionsOf(current, name) {
			all = append(all, Version{Key: name, ID: id, Unfinished: i > 0})
		}
	}
	return all
}

// VersionID returns the id of the version that a token of cluster.json claims to be.
func VersionID(name, token string) string {
	if id, _, named := strings.Cut(token, tokenSeparator); named {
		return id
	}
	return clusterKeys[name].foundingID
}

// unvouchedVersions returns the ids of the versions that the thief of an admin_token may have begun.
func unvouchedVersions(current *roster.Roster, spared []string) (ids []string) {
	for _, v := range allVersions(current) {
		if v.Unfinished && v.Key != config.AdminKey && !strings.HasPrefix(v.ID, byAuthority) && !slices.Contains(spared, v.ID) {
			ids = append(ids, v.ID)
		}
	}
	return ids
}

// endVersions ends those of some unfinished versions that are still valid.
func (r *Ring) endVersions(ctx context.Context, ids []string) error {
	for _, v := range allVersions(r.root.Roster()) {
		if !slices.Contains(ids, v.ID) {
			continue
		}
		receipt := NewReceipt(ctx, r.rt, "end the version "+v.ID, "", nil)
		_, err := r.changeVersions(ctx, v.Key, receipt, func(valid []*Key) (kept, ended []*Key, _ error) {
			switch i := slices.IndexFunc(valid, func(version *Key) bool { return version.id == v.ID }); {
			case i < 0:
				return valid, nil, nil
			case i == 0:
				return nil, nil, fmt.Errorf(`someone has just finished a rotation of %s; run "quarry key rotate %[1]s"`, v.Key)
			default:
				return slices.Concat(valid[:i], valid[i+1:]), valid[i : i+1], nil
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

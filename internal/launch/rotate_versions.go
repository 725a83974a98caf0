package launch

import (
	"context"
	"fmt"
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Versions asks the cluster for the valid versions of the file's keys.
func (r *Rotation) Versions(ctx context.Context) (versions []client.KeyVersion, err error) {
	err = r.call(r.cluster.Gateways, func(c *client.Client) (err error) {
		versions, err = c.KeyVersions(ctx)
		return err
	})
	return versions, err
}

// CheckRoom fails if a new version of one of the keys would end another that some cluster.json may have.
func (r *Rotation) CheckRoom(ctx context.Context, names []string) error {
	versions, err := r.Versions(ctx)
	counts := map[string]int{}
	for _, v := range versions {
		switch counts[v.Key]++; {
		case counts[v.Key] != roster.MaxClusterKeyVersions || !slices.Contains(names, v.Key):
		case v.ID == r.versionInFile(v.Key):
			return fmt.Errorf(`%s cannot keep more than %d secrets: first run "quarry key rotate %[1]s --finish"`, v.Key, roster.MaxClusterKeyVersions)
		case slices.Contains(r.Outdated(versions), v.Key): // The gateway would end another than the newest.
			return fmt.Errorf(`%s cannot keep more than %d secrets, and %s has none of them: use a newer copy, or leave out --keep-old`, v.Key, roster.MaxClusterKeyVersions, r.path)
		case !r.MayEndNewest:
			return fmt.Errorf(`%s cannot keep more than %d secrets, and %s lacks the newest. If another copy has it, first run "quarry key rotate %[1]s --finish" with that. `+
				`If none has, as after an interrupted rotation, add --end-newest`, v.Key, roster.MaxClusterKeyVersions, r.path)
		}
	}
	return err
}

// Outdated returns the keys whose version in the file is not among the valid ones.
func (r *Rotation) Outdated(valid []client.KeyVersion) []string {
	return slices.DeleteFunc(slices.Clone(config.ClusterKeys), func(name string) bool {
		return slices.ContainsFunc(valid, func(v client.KeyVersion) bool { return v.ID == r.versionInFile(name) })
	})
}

func (r *Rotation) versionInFile(name string) string {
	return keyring.VersionID(name, tokenOf(r.cluster, name))
}

// sparedBy returns the versions of other keys that are to outlive the rotation of one. What the file has is the operator's own.
func (r *Rotation) sparedBy(name string) []string {
	if name != config.AdminKey {
		return nil
	}
	return append([]string{r.versionInFile(config.UserKey), r.versionInFile(config.S3Key)}, r.Spared...)
}

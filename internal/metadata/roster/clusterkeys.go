package roster

import "slices"

// MaxClusterKeyVersions bounds how many rotations of one key can be unfinished.
const MaxClusterKeyVersions = 8

// ClusterKeyIDs returns the ids of the valid versions of a key of cluster.json, the
// oldest first. It returns none for a key that was never rotated.
func (r *Roster) ClusterKeyIDs(name string) []string {
	if i := slices.IndexFunc(r.ClusterKeys, func(k *ClusterKey) bool { return k.Name == name }); i >= 0 {
		return r.ClusterKeys[i].Ids
	}
	return nil
}

func (r *Roster) setClusterKey(c *SetClusterKey) bool {
	if versions := len(c.GetKey().GetIds()); c.GetRotations() != r.Rotations || versions == 0 || versions > MaxClusterKeyVersions {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(r.ClusterKeys), func(k *ClusterKey) bool { return k.Name == c.Key.Name })
	r.ClusterKeys, r.Rotations = append(others, c.Key), r.Rotations+1
	return true
}

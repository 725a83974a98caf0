package roster

import "slices"

// MaxClusterKeyVersions bounds how many rotations of one key can be unfinished.
const MaxClusterKeyVersions = 8

// ClusterKeyIDs returns the ids of the valid versions of a key of cluster.json, the
// oldest first. It returns none for a key that was never rotated.
func (r *Roster) ClusterKeyIDs(name string) []string { return r.clusterKey(name).GetIds() }

func (r *Roster) clusterKey(name string) *ClusterKey {
	if i := slices.IndexFunc(r.ClusterKeys, func(k *ClusterKey) bool { return k.Name == name }); i >= 0 {
		return r.ClusterKeys[i]
	}
	return nil
}

func (r *Roster) setClusterKey(c *SetClusterKey) bool {
	if versions := len(c.GetKey().GetIds()); c.GetRotations() != r.Rotations || versions == 0 || versions > MaxClusterKeyVersions {
		return false
	}
	r.putClusterKey(&ClusterKey{Name: c.Key.Name, Ids: c.Key.Ids, Changes: r.clusterKey(c.Key.Name).GetChanges() + 1})
	return true
}

func (r *Roster) putClusterKey(key *ClusterKey) {
	others := slices.DeleteFunc(slices.Clone(r.ClusterKeys), func(k *ClusterKey) bool { return k.Name == key.Name })
	r.ClusterKeys, r.Rotations = append(others, key), r.Rotations+1
}

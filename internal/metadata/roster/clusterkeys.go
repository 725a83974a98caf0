package roster

import "slices"

// MaxClusterKeyVersions bounds how many rotations of one key can be unfinished.
const MaxClusterKeyVersions = 8

// MaxEndedKeys is how many proofs of ended versions the roster keeps.
const MaxEndedKeys = 64

// ClusterKeySalt returns the salt of a valid version of a key of cluster.json.
func (r *Roster) ClusterKeySalt(name, id string) string {
	key := r.clusterKey(name)
	if i := slices.Index(key.GetIds(), id); i >= 0 && i < len(key.Salts) {
		return key.Salts[i]
	}
	return ""
}

// ClusterKeyIDs returns the ids of the valid versions of a key of cluster.json, the
// oldest first. It returns none for a key that was never rotated.
func (r *Roster) ClusterKeyIDs(name string) []string { return r.clusterKey(name).GetIds() }

func (r *Roster) clusterKey(name string) *ClusterKey {
	if i := slices.IndexFunc(r.ClusterKeys, func(k *ClusterKey) bool { return k.Name == name }); i >= 0 {
		return r.ClusterKeys[i]
	}
	return nil
}

// ReleaseProofs returns the command that lets all nodes pass on this roster's held proofs. The stores must know of the roster by then.
func (r *Roster) ReleaseProofs() *Command {
	return &Command{Kind: &Command_SetClusterKey{SetClusterKey: &SetClusterKey{Rotations: r.Rotations}}}
}

func (r *Roster) setClusterKey(c *SetClusterKey) bool {
	switch versions := len(c.GetKey().GetIds()); {
	case c == nil || c.Rotations != r.Rotations:
		return false
	case c.Key == nil && len(r.HeldProofs) > 0: // It is no change of a key, which a recovery would count.
		r.Rotations++
	case versions == 0 || versions > MaxClusterKeyVersions:
		return false
	default:
		r.putClusterKey(&ClusterKey{Name: c.Key.Name, Ids: c.Key.Ids, Salts: c.Key.Salts, Changes: r.clusterKey(c.Key.Name).GetChanges() + 1})
	}
	ended := slices.Concat(r.EndedKeys, r.HeldProofs)
	r.EndedKeys, r.HeldProofs = ended[max(len(ended)-MaxEndedKeys, 0):], c.Ended
	return true
}

func (r *Roster) putClusterKey(key *ClusterKey) {
	others := slices.DeleteFunc(slices.Clone(r.ClusterKeys), func(k *ClusterKey) bool { return k.Name == key.Name })
	r.ClusterKeys, r.Rotations = append(others, key), r.Rotations+1
}

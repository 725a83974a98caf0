package roster

import (
	"cmp"
	"slices"
)

// MaxKeys bounds the roster, which is sent whole.
const MaxKeys = 2_000

func (r *Roster) findKey(id string) (int, bool) {
	return slices.BinarySearchFunc(r.Keys, id, func(k *Key, id string) int { return cmp.Compare(k.Id, id) })
}

// HasKey reports whether a key was made and has not been revoked.
func (r *Roster) HasKey(id string) bool {
	_, known := r.findKey(id)
	return known
}

// NameOfKey is empty unless the roster has the key.
func (r *Roster) NameOfKey(id string) string {
	if i, known := r.findKey(id); known {
		return r.Keys[i].Name
	}
	return ""
}

func (r *Roster) addKey(c *AddKey) bool {
	i, known := r.findKey(c.GetKey().GetId())
	rotated := c.GetRotationsBelow() != 0 && r.Rotations >= c.RotationsBelow
	if known || rotated || c.GetKey().GetId() == "" || c.Revocations != r.Revocations || len(r.Keys) >= MaxKeys {
		return false
	}
	r.Keys = slices.Insert(slices.Clone(r.Keys), i, c.Key)
	return true
}

func (r *Roster) revokeKey(id string) bool {
	i, known := r.findKey(id)
	if known {
		r.Keys, r.Revocations = slices.Delete(slices.Clone(r.Keys), i, i+1), r.Revocations+1
	}
	return known
}

package roster

import (
	"cmp"
	"slices"
)

// Meta nodes that go back to before the end of a meta certificate cannot open the later seals. They know no secret
// that the ended node lacks. So what is sealed for them says only which keys and public prefixes are left, and helps to make no token.

const (
	// keyIDsSalt is public, and keeps the two kinds of seal apart.
	keyIDsSalt = "key ids"
	// withheldSalt stands for the salt of a version of a key of cluster.json. A founding version has none.
	withheldSalt = "withheld"
	// mostLostChanges keeps a forged count of a key's changes far from overflowing.
	mostLostChanges = 1 << 32
)

// SealKeyIDs encrypts and signs the ids of the keys, and the public prefixes. It returns nil while no meta certificate has ended.
func (r *Roster) SealKeyIDs(secret string) []byte {
	if r.SealSalt == "" {
		return nil
	}
	ids := &Roster{Version: r.Version, Keys: r.Keys, SealSalt: keyIDsSalt, ClusterVersion: r.ClusterVersion, RuleSet: r.RuleSet}
	for _, key := range r.ClusterKeys {
		key = key.CloneVT()
		for i, salt := range key.Salts {
			if salt != "" {
				key.Salts[i] = withheldSalt
			}
		}
		ids.ClusterKeys = append(ids.ClusterKeys, key)
	}
	return ids.SealAccess(secret)
}

// OpenKeyIDs returns what SealKeyIDs has sealed, or nil. Any meta node that there ever was may have made it.
func OpenKeyIDs(secret string, sealed []byte) *Roster {
	if opened := (&Roster{SealSalt: keyIDsSalt}).OpenAccess(secret, sealed); opened != nil {
		return &Roster{Version: opened.Version, Keys: opened.Keys, ClusterKeys: opened.ClusterKeys, RuleSet: opened.RuleSet}
	}
	return nil
}

// WithSaltsFrom makes what OpenKeyIDs has returned fit for a recovery. As it may be forged, it only ends versions of the keys of
// cluster.json: it keeps those that are valid in the latest of some other rosters too, and in each of some further seals that is later
// than that. A key that has none left gets a random one, which nobody has. The authority's token can then rotate it.
func (r *Roster) WithSaltsFrom(others []*Roster, random string, seals ...*Roster) *Roster {
	usable := &Roster{Version: r.Version, Keys: r.Keys, RuleSet: r.RuleSet}
	for _, key := range r.ClusterKeys {
		latest := slices.MaxFunc(others, func(a, b *Roster) int {
			return cmp.Compare(a.clusterKey(key.Name).GetChanges(), b.clusterKey(key.Name).GetChanges())
		})
		changes := latest.clusterKey(key.Name).GetChanges()
		kept, valid := &ClusterKey{Name: key.Name, Changes: min(key.Changes, changes+mostLostChanges)}, latest.ClusterKeyIDs(key.Name)
		for _, id := range key.Ids {
			if slices.ContainsFunc(seals, func(seal *Roster) bool {
				return seal.clusterKey(key.Name).GetChanges() > changes && !slices.Contains(seal.ClusterKeyIDs(key.Name), id)
			}) {
				continue
			}
			salted := func(seal *Roster) bool { return seal.ClusterKeySalt(key.Name, id) != "" }
			if isFounding := len(valid) == 0 && !salted(r) && !slices.ContainsFunc(seals, salted); isFounding || slices.Contains(valid, id) {
				kept.Ids, kept.Salts = append(kept.Ids, id), append(kept.Salts, latest.ClusterKeySalt(key.Name, id))
			}
		}
		if len(kept.Ids) == 0 {
			kept.Ids, kept.Salts = []string{key.Name + "-to-be-rotated"}, []string{random}
		}
		usable.ClusterKeys = append(usable.ClusterKeys, kept)
	}
	return usable
}

package meta

import (
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// An ended meta node can forge a seal of key ids, but such a seal lets nobody in. To believe a false one costs
// keys, which the operator can make anew. To doubt a true one brings a revoked key back. So one node's is enough.

// openKeyIDs returns nil for a seal that no roster could have given, as it might keep the recovery from being committed.
func openKeyIDs(secret string, sealed []byte) *roster.Roster {
	ids := roster.OpenKeyIDs(secret, sealed)
	impossible := func(key *roster.ClusterKey) bool {
		return !slices.Contains(config.ClusterKeys, key.Name) || len(key.Ids) > roster.MaxClusterKeyVersions
	}
	if ids == nil || len(sealed) > raftgroup.MaxCommandBytes/4 || slices.ContainsFunc(ids.ClusterKeys, impossible) || rosterSchema.Check(rpc.Marshal(ids)) != nil {
		return nil
	}
	return ids
}

// laterKeyIDs returns the different seals of key ids that count. One alone does not, if all other stores have the same other one.
func laterKeyIDs(reports []accessReport, known *roster.Roster) []*roster.Roster {
	var said []accessReport
	byNode := map[string]*roster.Roster{}
	for _, r := range reports {
		if r.keyIDs != nil {
			said, byNode[r.name] = append(said, accessReport{name: r.name, role: config.Meta, access: r.keyIDs}), r.keyIDs
		}
	}
	different := credible(slices.Clone(said)).Rosters
	isUnheard := func(n *roster.Node) bool { return byNode[n.Name].GetVersion() <= known.Version }
	if len(different) != 2 || slices.ContainsFunc(known.WithRole(config.Store), isUnheard) {
		return different
	}
	for i := range said {
		said[i].role = config.Store
	}
	return credible(said).WithoutKeys
}

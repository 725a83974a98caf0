package roster

import (
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// Access returns the part of the roster that says who is let in: the ids of the keys, the public prefixes and their blocks, and the nodes that were removed or revived.
func (r *Roster) Access() *Roster {
	access := &Roster{Version: r.Version, Removed: r.Removed, ClusterKeys: r.ClusterKeys, SealedAccess: r.SealedAccess, SealedKeyIds: r.SealedKeyIds}
	for _, key := range r.Keys {
		access.Keys = append(access.Keys, &Key{Id: key.Id})
	}
	for _, n := range r.Nodes {
		if n.RevivedAt != 0 {
			access.Nodes = append(access.Nodes, &Node{
				Id: n.Id, Name: n.Name, Role: n.Role, Rack: n.Rack, Address: n.Address, Serial: n.Serial, RevivedAt: n.RevivedAt, HttpListen: n.HttpListen,
			})
		}
	}
	if r.Allows(protocol.Safeguards) { // Earlier programs would apply a recovery without them.
		access.RuleSet = &entry.RuleSet{}
		for _, s := range r.RuleSet.GetSettings() {
			if len(s.PublicPrefixes.GetItems()) > 0 {
				access.RuleSet.Settings = append(access.RuleSet.Settings, &entry.BucketSettings{Bucket: s.Bucket, PublicPrefixes: s.PublicPrefixes})
			} else if s.PublicAccessBlock.IsOn() {
				access.RuleSet.Settings = append(access.RuleSet.Settings, &entry.BucketSettings{Bucket: s.Bucket, PublicAccessBlock: s.PublicAccessBlock})
			}
		}
	}
	return access
}

// MayEndMoreThan reports whether a recovery with this Access could take anything from a roster, apart from removing nodes.
func (r *Roster) MayEndMoreThan(known *Roster) bool {
	return slices.ContainsFunc(known.Keys, func(k *Key) bool { return !r.HasKey(k.Id) }) ||
		slices.ContainsFunc(r.ClusterKeys, func(k *ClusterKey) bool { return k.GetChanges() > known.clusterKey(k.GetName()).GetChanges() }) ||
		slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.GetRevivedAt() > known.Node(n.GetName()).GetRevivedAt() }) ||
		!slices.EqualFunc(r.RuleSet.GetSettings(), known.Access().RuleSet.GetSettings(), (*entry.BucketSettings).EqualVT)
}

// keepClosed leaves only those prefixes public that a later roster's Access had public too, and brings back its blocks.
func (r *Roster) keepClosed(command *Command, later *entry.RuleSet) {
	for _, settings := range r.RuleSet.GetSettings() {
		before, open := settings.PublicPrefixes.GetItems(), later.SettingsOf(settings.Bucket).GetPublicPrefixes().GetItems()
		kept := slices.DeleteFunc(slices.Clone(before), func(prefix string) bool {
			return !slices.ContainsFunc(open, func(wider string) bool { return strings.HasPrefix(prefix, wider) })
		})
		if len(kept) < len(before) {
			r.setSettings(command, settings.Bucket, r.RuleSet.Changed(settings.Bucket, &entry.BucketSettings{PublicPrefixes: &entry.Texts{Items: kept}}))
		}
	}
	for _, settings := range later.GetSettings() {
		if block := settings.PublicAccessBlock; block.IsOn() && r.HasBucket(settings.Bucket) {
			change := &entry.BucketSettings{PublicAccessBlock: block}
			r.setSettings(command, settings.Bucket, r.RuleSet.Changed(settings.Bucket, change))
		}
	}
}

// keepOut ends all keys, identities and public prefixes that later rosters than this one had ended.
func (r *Roster) keepOut(command *Command) bool {
	lost := command.GetKeepOut()
	// This roster's version has already risen for the command.
	isOlder := func(other *Roster) bool { return other.GetVersion() < r.Version }
	withKeys := slices.DeleteFunc(slices.Clone(lost.GetRosters()), isOlder)
	for _, later := range withKeys {
		r.Keys = slices.DeleteFunc(slices.Clone(r.Keys), func(k *Key) bool { return !later.HasKey(k.Id) })
		r.Revocations++
		for _, key := range later.ClusterKeys {
			// A higher version may also come from old metadata that has run unnoticed.
			if key.GetChanges() > r.clusterKey(key.GetName()).GetChanges() {
				r.putClusterKey(key)
			}
		}
	}
	all := slices.DeleteFunc(slices.Concat(withKeys, lost.GetWithoutKeys()), isOlder)
	for _, later := range all {
		if later.RuleSet != nil {
			r.keepClosed(command, later.RuleSet)
		}
		for _, gone := range later.Removed {
			r.removeAgain(gone)
		}
		for _, revived := range later.Nodes {
			if revived.GetRevivedAt() > r.Node(revived.GetName()).GetRevivedAt() {
				r.record(revived)
			}
		}
	}
	return len(all) > 0
}

// removeAgain shuts out a node that the old metadata may still count on.
func (r *Roster) removeAgain(gone *Node) {
	if gone == nil || r.WasRemoved(gone.Name) {
		return
	}
	r.Removed = append(slices.Clone(r.Removed), gone)
	i, known := r.find(gone.Name)
	switch {
	case !known:
	case r.Nodes[i].Role == string(config.Store): // Repair replaces only the copies of stores that are listed.
		r.setDrainedAt(gone.Name, r.Version)
		r.Nodes[i].Down = true
	default:
		r.Nodes = slices.Delete(slices.Clone(r.Nodes), i, i+1)
		for group, g := range r.Groups {
			if g.Involves(gone.Id) {
				r.move(&Move{Group: uint32(group), Generation: g.Generation, Replicas: without(g.Replicas, []uint64{gone.Id})})
			}
		}
	}
}

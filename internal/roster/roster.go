// Package roster is the state machine of the root group: the cluster's nodes,
// its buckets and keys, and where each shard's replicas are. Every process keeps a copy,
// so no read or write waits for the root group.
//
// A Roster that has been shared is never changed; Apply makes a new one.
package roster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/config"
)

const (
	// RootGroup is the Raft group that holds the roster. Shards count from 1.
	RootGroup uint32 = 0
	// DefaultBucket always exists.
	DefaultBucket = "default"
	// MaxBuckets bounds the roster, which is sent whole.
	MaxBuckets = 10_000
)

// Founding returns the roster that a cluster begins with.
func Founding(cluster config.Cluster) *Roster {
	r := &Roster{Buckets: []string{DefaultBucket}}
	for _, f := range cluster.Founders {
		r.Nodes = append(r.Nodes, &Node{Id: f.ID, Name: f.Name, Role: string(f.Role), Rack: f.Rack, Address: f.Address})
	}
	slices.SortFunc(r.Nodes, func(a, b *Node) int { return cmp.Compare(a.Name, b.Name) })
	metas := AlternateRacks(r.WithRole(config.Meta))
	for group := range cluster.Shards + 1 {
		replicas := make([]uint64, cluster.Replicas)
		for i := range replicas {
			replicas[i] = metas[(group+i)%len(metas)].Id
		}
		r.Groups = append(r.Groups, &Group{Replicas: replicas})
	}
	return r
}

// Apply returns the roster after a command. A command that cannot be carried
// out, such as a node claiming another's name, changes nothing.
func (r *Roster) Apply(command *Command) *Roster {
	next := &Roster{Version: r.Version + 1, Nodes: r.Nodes, Buckets: r.Buckets, Groups: r.Groups}
	next.Keys, next.Revocations, next.Rulebook = r.Keys, r.Revocations, r.Rulebook
	next.Dooms = r.Dooms
	next.Removed, next.Replicas, next.Rebalance, next.DrainsChangedAt = r.Removed, r.Replicas, r.Rebalance, r.DrainsChangedAt
	switch c := command.GetKind().(type) {
	case *Command_Node:
		i, known := r.find(c.Node.GetName())
		switch {
		case known && r.Nodes[i].Id == c.Node.GetId():
			next.Nodes = slices.Clone(r.Nodes)
			next.Nodes[i] = asRecorded(c.Node, r.Nodes[i])
		case !known && c.Node.GetId() != 0 && r.NodeByID(c.Node.GetId()) == nil && !r.WasRemoved(c.Node.Name):
			next.Nodes = slices.Insert(slices.Clone(r.Nodes), i, c.Node)
		default:
			return r
		}
	case *Command_Bucket:
		i, known := slices.BinarySearch(r.Buckets, c.Bucket)
		if known || len(r.Buckets) >= MaxBuckets {
			return r
		}
		next.Buckets = slices.Insert(slices.Clone(r.Buckets), i, c.Bucket)
	case *Command_DoomBucket:
		if !next.doom(c.DoomBucket) {
			return r
		}
	case *Command_SpareBucket:
		if !next.spare(c.SpareBucket) {
			return r
		}
	case *Command_DeleteBucket:
		if !next.deleteBucket(c.DeleteBucket) {
			return r
		}
	case *Command_AddKey:
		if !next.addKey(c.AddKey) {
			return r
		}
	case *Command_RevokeKey:
		if !next.revokeKey(c.RevokeKey) {
			return r
		}
	case *Command_SetRules:
		if c.SetRules.GetRevision() != r.Rulebook.GetRevision() || !r.HasBucket(c.SetRules.GetBucket()) {
			return r
		}
		next.Rulebook = r.Rulebook.With(c.SetRules.Bucket, c.SetRules.Rules)
	default:
		if !next.changeMembers(command) {
			return r
		}
	}
	return next
}

func (r *Roster) find(name string) (int, bool) {
	return slices.BinarySearchFunc(r.Nodes, name, func(n *Node, name string) int { return cmp.Compare(n.Name, name) })
}

// Node returns the node of that name, or nil.
func (r *Roster) Node(name string) *Node {
	if i, known := r.find(name); known {
		return r.Nodes[i]
	}
	return nil
}

// NodeByID returns the node with that id, or nil.
func (r *Roster) NodeByID(id uint64) *Node {
	if i := slices.IndexFunc(r.Nodes, func(n *Node) bool { return n.Id == id }); i >= 0 {
		return r.Nodes[i]
	}
	return nil
}

// WithRole returns the nodes of one role, sorted by name.
func (r *Roster) WithRole(role config.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n *Node) bool { return n.Role != string(role) })
}

// Count returns how many nodes have one of the roles.
func (r *Roster) Count(roles ...config.Role) (count int) {
	for _, n := range r.Nodes {
		if slices.Contains(roles, config.Role(n.Role)) {
			count++
		}
	}
	return count
}

// HasBucket reports whether a bucket exists.
func (r *Roster) HasBucket(name string) bool {
	_, known := slices.BinarySearch(r.Buckets, name)
	return known
}

// Shards is how many shards the cluster has.
func (r *Roster) Shards() int { return len(r.Groups) - 1 }

// Serving reports whether a store is believed to answer and to have its disk.
func (n *Node) Serving() bool { return n != nil && !n.Down && n.Disk != Disk_DISK_FAILED }

// AlternateRacks reorders nodes so that neighbours are in different racks as far
// as possible. It spreads each rack evenly over the whole order, so that a large
// rack leaves no long run at the end.
func AlternateRacks(nodes []*Node) []*Node {
	inRack, rackOrder, round := map[string]int{}, map[string]int{}, map[*Node]int{}
	for _, n := range nodes {
		if inRack[n.Rack] == 0 {
			rackOrder[n.Rack] = len(rackOrder)
		}
		round[n] = inRack[n.Rack]
		inRack[n.Rack]++
	}
	// Each rack begins at a phase of its own, from 0 to 1 of its step.
	place := func(n *Node) float64 {
		phase := float64(rackOrder[n.Rack]) / float64(len(rackOrder))
		return (float64(round[n]) + phase) / float64(inRack[n.Rack])
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *Node) int { return cmp.Compare(place(a), place(b)) })
}

// StoresEpoch changes whenever a store starts, stops, drains or loses its disk: whenever
// what was known about the copies may have become untrue.
func (r *Roster) StoresEpoch() uint64 {
	hash := xxhash.New()
	for _, n := range r.WithRole(config.Store) {
		_, _ = fmt.Fprintln(hash, n.Id, n.Boot, n.Serving(), n.DrainedAt) // It cannot fail.
	}
	return hash.Sum64()
}

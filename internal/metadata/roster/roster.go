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
	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
)

const (
	// RootGroup is the Raft group that holds the roster. Shards count from 1.
	RootGroup uint32 = 0
	// DefaultBucket always exists.
	DefaultBucket = "default"
	// MaxBuckets bounds the roster, which is sent whole.
	MaxBuckets = 10_000

	_ = uint(entry.MaxShards - config.MaxShards) // Asserts that ids can tell all shards apart.
)

// Founding returns the roster that a cluster begins with.
func Founding(cluster config.Cluster) *Roster {
	r := &Roster{Buckets: []string{DefaultBucket}}
	for _, f := range cluster.Founders {
		r.Nodes = append(r.Nodes, &Node{Id: f.ID, Name: f.Name, Role: string(f.Role), Zone: f.Zone, Rack: f.Rack, Address: f.Address, HardDisk: f.Class == config.HDD})
	}
	slices.SortFunc(r.Nodes, func(a, b *Node) int { return cmp.Compare(a.Name, b.Name) })
	metas := Alternate(r.WithRole(config.Meta))
	for group := range cluster.Shards + 1 {
		replicas := make([]uint64, cluster.Replicas)
		for i := range replicas {
			replicas[i] = metas[(group+i)%len(metas)].Id
		}
		r.Groups = append(r.Groups, &Group{Replicas: replicas})
	}
	return r
}

// WithNodes returns a roster that has other nodes, and shares all else with this one.
func (r *Roster) WithNodes(nodes []*Node) *Roster {
	other := &Roster{}
	r.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		other.ProtoReflect().Set(field, value)
		return true
	})
	other.Nodes = nodes
	return other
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

// Shards is how many shards the cluster has.
func (r *Roster) Shards() int { return len(r.Groups) - 1 }

// StoresEpoch changes whenever a store starts, stops, drains, loses its disk or changes its zone: whenever
// what was known about the copies may have become untrue.
func (r *Roster) StoresEpoch() uint64 {
	hash := xxhash.New()
	for _, n := range r.WithRole(config.Store) {
		_, _ = fmt.Fprintln(hash, n.Id, n.Incarnation, n.Serving(), n.DrainedAt) // It cannot fail.
		if n.Zone != "" {                                                        // Older programs must get the same sum.
			_, _ = fmt.Fprintln(hash, n.Zone, n.GivenUp)
		}
	}
	return hash.Sum64()
}

package roster

import (
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
)

// InService reports whether a node is a member that is not being drained.
func (n *Node) InService() bool { return n != nil && n.DrainedAt == 0 }

// Draining reports whether a node is a member that should come to hold nothing.
func (n *Node) Draining() bool { return n.GetDrainedAt() != 0 }

// TakesCopies reports whether a store may be given a new copy, if it answers.
func (n *Node) TakesCopies() bool { return n.InService() && n.Disk == Disk_DISK_FINE }

// Class returns a store's class, and none for any other node.
func (n *Node) Class() config.Class {
	if n.GetHardDisk() {
		return config.HDD
	}
	return config.SSD.Of(config.Role(n.GetRole()))
}

// Target is what a call to the node is addressed to, or "" if there is no such node.
func (n *Node) Target() string {
	if n == nil {
		return ""
	}
	return rpc.Target{Role: n.Role, Name: n.Name, RevivedAt: n.RevivedAt, Address: n.Address}.String()
}

// WasRemoved reports whether a node of that name has left for good.
func (r *Roster) WasRemoved(name string) bool {
	return slices.ContainsFunc(r.Removed, func(n *Node) bool { return n.Name == name })
}

// Gone reports whether a node was removed and is no longer listed. A recovery lists a removed store again, until it is drained.
func (r *Roster) Gone(name string) bool { return r != nil && r.Node(name) == nil && r.WasRemoved(name) }

// ConflictingNode returns the node, present or removed, whose name or id an account claims
// without being that node, or nil. An old copy of the authority issues such identities.
// A node that was revived also conflicts with its earlier identity.
func (r *Roster) ConflictingNode(account *Node) *Node {
	if known := r.Node(account.Name); known != nil {
		shutOut := known.Down && r.WasRemoved(known.Name)
		if !shutOut && known.Id == account.Id && known.Serial == account.Serial && known.RevivedAt <= account.RevivedAt {
			return nil
		}
		return known
	}
	if i := slices.IndexFunc(r.Removed, func(n *Node) bool { return n.Name == account.Name || n.Id == account.Id }); i >= 0 {
		return r.Removed[i]
	}
	return r.NodeByID(account.Id)
}

// Reflects reports whether a node's account of itself would change nothing.
func (r *Roster) Reflects(account *Node) bool {
	known := r.Node(account.Name)
	return r.ConflictingNode(account) != nil || known != nil && r.asRecorded(account, known).EqualVT(known)
}

// record takes in a node's account of itself, which may be its first.
func (r *Roster) record(account *Node) bool {
	if account.GetId() == 0 || r.ConflictingNode(account) != nil || r.hasOutgrown(account) {
		return false
	}
	before := &Roster{Nodes: r.Nodes, ClusterVersion: r.ClusterVersion}
	r.Nodes = slices.Clone(r.Nodes)
	if i, known := r.find(account.Name); known {
		r.Nodes[i] = r.asRecorded(account, r.Nodes[i])
	} else {
		if zone := r.zoneFor(account); account.Zone != zone || account.GivenUp || account.Awaited {
			account = account.CloneVT()
			account.Zone, account.GivenUp, account.Awaited = zone, false, false
		}
		r.Nodes = slices.Insert(r.Nodes, i, account)
	}
	if n := r.Node(account.Name); n.Zone != "" && n.isStoreIn(n.Zone) {
		r.markAwaited(n.Zone, before.isAway(n.Zone))
		r.endLoss(n.Zone)
	}
	return true
}

// asRecorded adds to a node's account of itself what only the operator or the roster may say. A store keeps the rack
// with which it joined: in one of its own, no write could do without it, and no drain would be allowed.
func (r *Roster) asRecorded(account, known *Node) *Node {
	rack := account.Rack
	if known.Role == string(config.Store) {
		rack = known.Rack
	}
	zone, givenUp, awaited := known.Zone, known.GivenUp && account.Down, known.Awaited && account.Down
	if rack != known.Rack {
		zone = r.zoneFor(account)
	}
	var emptiedAt uint64
	if account.Emptied {
		if emptiedAt = known.EmptiedAt; emptiedAt == 0 || account.EmptiedFolder != known.EmptiedFolder {
			emptiedAt = r.Version
		}
	}
	if account.DrainedAt != known.DrainedAt || account.Rack != rack || account.EmptiedAt != emptiedAt || account.Zone != zone ||
		account.GivenUp != givenUp || account.Awaited != awaited {
		account = account.CloneVT()
		account.DrainedAt, account.Rack, account.EmptiedAt = known.DrainedAt, rack, emptiedAt
		account.Zone, account.GivenUp, account.Awaited = zone, givenUp, awaited
	}
	return account
}

// Able returns the nodes of a role that are in service and up.
func (r *Roster) Able(role config.Role) []*Node {
	return slices.DeleteFunc(r.WithRole(role), func(n *Node) bool { return !n.InService() || !n.Serving() })
}

// Serving reports whether a store is believed to answer and to have its disk.
func (n *Node) Serving() bool { return n != nil && !n.Down && n.Disk.Works() }

// Works reports whether a disk keeps its copies, though it may have no room for more.
func (d Disk) Works() bool { return d == Disk_DISK_FINE || d == Disk_DISK_FULL }

// OutOfService reports whether a store refuses every request for its copies.
func (d Disk) OutOfService() bool { return d == Disk_DISK_FAILED || d == Disk_DISK_FOREIGN }

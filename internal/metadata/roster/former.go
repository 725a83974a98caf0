package roster

import (
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
)

// Ends reports whether a call to the target could reach a certificate that has been removed or replaced.
func (r *Roster) Ends(text string) bool {
	target, err := rpc.ParseTarget(text)
	return err == nil && (r.WasRemoved(target.Name) || r.Node(target.Name).GetRevivedAt() > target.RevivedAt)
}

// Corroboration is how many meta nodes must agree on who is a member: two, unless the root group has only one replica.
func (r *Roster) Corroboration() int { return min(len(r.Groups[RootGroup].Replicas), 2) }

// Knowing returns the founding roster as a later identity corrects it. A removed founder
// stays listed, and shut out, because the groups still name it.
func (r *Roster) Knowing(former []config.NodeRecord) *Roster {
	next := r.CloneVT()
	for _, record := range former {
		if record.Removed {
			next.Removed = append(next.Removed, NodeOf(record))
		}
		if n := next.Node(record.Name); n != nil {
			n.Address, n.RevivedAt, n.Down = record.Address, record.RevivedAt, record.Removed
		}
	}
	return next
}

// NodeOf returns what the roster keeps of a removed node.
func NodeOf(record config.NodeRecord) *Node {
	return &Node{Id: record.ID, Name: record.Name, Serial: record.Serial, Role: string(record.Role), Address: record.Address, HttpListen: record.HTTPListen}
}

// revokeIdentity shuts out a node that has never joined.
func (r *Roster) revokeIdentity(n *Node) bool {
	if n.GetId() == 0 || r.Node(n.Name) != nil || r.ConflictingNode(n) != nil {
		return false
	}
	r.Removed = append(slices.Clone(r.Removed), n)
	return true
}

package roster

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/protocol"
)

var (
	// ErrNoSuchNode means that the roster has no node of that name.
	ErrNoSuchNode = errors.New("no such node")
	// ErrRefused wraps the reason why the cluster cannot do without a node, or
	// cannot have so many replicas.
	ErrRefused = errors.New("refused")
)

// Basis returns what an operator's check of a drain or a change of replicas rests on, or nil if no command may carry that yet.
func (r *Roster) Basis() *Basis {
	if !r.Allows(protocol.JudgedChanges) {
		return nil
	}
	return &Basis{DrainsChangedAt: r.DrainsChangedAt, Replicas: r.Replicas}
}

// CheckDrain says why the other nodes would be too few. Those that are down or draining do not count.
// The gateway also asks placement what the cluster could still do without.
func (r *Roster) CheckDrain(name string) error {
	node := r.Node(name)
	if node == nil {
		return fmt.Errorf("%w: %s", ErrNoSuchNode, name)
	}
	role := config.Role(node.Role)
	before := r.Able(role)
	left := slices.DeleteFunc(slices.Clone(before), func(n *Node) bool { return n == node })
	needed := map[config.Role]int{config.Meta: r.WantedReplicas(), config.Store: config.MinStores, config.Gateway: 1}[role]
	switch {
	case node.Draining():
		return nil
	case len(left) < needed:
		return fmt.Errorf("%w: without %s, %d %s nodes would be up and in service, and %d are needed: add one first%s",
			ErrRefused, name, len(left), role, needed, r.adviceOnOthersDown(node))
	case Racks(left) < min(Racks(before), needed, config.MinStores):
		return fmt.Errorf("%w: %s is the last %s node of rack %s, and the %d racks left could not each be lost without harm: add one there first",
			ErrRefused, name, role, node.Rack, Racks(left))
	case role.NeedsZone() && SpanZones(before) && !SpanZones(left):
		return fmt.Errorf(`%w: %s is the last %s node of zone %s, and the two zones left could not each be lost without harm: add one there first, or run "quarry zone clear"`,
			ErrRefused, name, role, node.Zone)
	}
	for _, level := range []domain.Level{domain.Rack, domain.Zone} {
		if role == config.Meta && Outlive(before, needed, level) && !Outlive(left, needed, level) {
			return fmt.Errorf("%w: without %s, one %s would have most of the %d replicas: first add a meta node in %[3]s %[5]s or in a new one",
				ErrRefused, name, level, needed, node.Path()[level])
		}
	}
	return nil
}

// adviceOnOthersDown is for an operator who has just added the node's successor, and has more nodes to replace.
func (r *Roster) adviceOnOthersDown(node *Node) string {
	var down []string
	for _, other := range r.WithRole(config.Role(node.Role)) {
		if other != node && other.Down && !other.Draining() {
			down = append(down, other.Name)
		}
	}
	if len(down) == 0 {
		return ""
	}
	return fmt.Sprintf(", or start or replace those that are down too (%s), and then run this again", strings.Join(down, ", "))
}

// Outlive reports whether so many replicas fit on some nodes with no majority in one domain of a level.
func Outlive(nodes []*Node, replicas int, level domain.Level) bool {
	caps := domain.Caps(domain.Uncapped, domain.Uncapped)
	caps[level] = replicas / 2
	return domain.Seats(Paths(nodes), caps) >= replicas
}

// CheckReplicas says why the groups cannot have so many replicas.
func (r *Roster) CheckReplicas(count int) error {
	if count != 3 && count != 5 {
		return fmt.Errorf("%w: a group has 3 replicas or 5, not %d", ErrRefused, count)
	}
	if able := len(r.Able(config.Meta)); able < count {
		return fmt.Errorf("%w: %d replicas need as many meta nodes, and %d are up and in service: add some first", ErrRefused, count, able)
	}
	return nil
}

func (r *Roster) setDrainedAt(name string, version uint64) bool {
	i, known := r.find(name)
	if known {
		r.Nodes = slices.Clone(r.Nodes)
		r.Nodes[i] = r.Nodes[i].CloneVT()
		r.Nodes[i].DrainedAt, r.DrainsChangedAt = version, r.Version
	}
	return known
}

func (r *Roster) remove(c *Remove) bool {
	i, known := r.find(c.Name)
	if !known || c.DrainedAt == 0 || r.Nodes[i].DrainedAt != c.DrainedAt || r.GroupsOn(r.Nodes[i].Id) > 0 {
		return false
	}
	if gone := r.Nodes[i]; !r.WasRemoved(gone.Name) {
		r.Removed = append(slices.Clone(r.Removed), &Node{
			Id: gone.Id, Name: gone.Name, Serial: gone.Serial, Role: gone.Role, Address: gone.Address, HttpListen: gone.HttpListen,
		})
	}
	r.Nodes = slices.Delete(slices.Clone(r.Nodes), i, i+1)
	return true
}

// CordonedStores returns, sorted, the stores that may never get another copy.
func (r *Roster) CordonedStores() (names []string) {
	for _, n := range r.Removed {
		if n.Role == string(config.Store) {
			names = append(names, n.Name)
		}
	}
	for _, n := range r.Nodes {
		if n.Role == string(config.Store) && n.Draining() {
			names = append(names, n.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

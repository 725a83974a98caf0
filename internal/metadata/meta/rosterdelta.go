package meta

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/metadata/roster"
)

// rosterDeltas is a roster that knows when each of its nodes last changed. Every node hears
// of every change, so sending all nodes each time would cost the square of their number.
type rosterDeltas struct {
	*roster.Roster
	// changedAt holds, for each node, a version at or after its last change.
	changedAt []uint64
}

// follow returns the deltas of a later roster. The receiver may be nil.
func (d *rosterDeltas) follow(later *roster.Roster) *rosterDeltas {
	unchanged := map[*roster.Node]uint64{}
	if d != nil {
		for i, node := range d.Nodes {
			unchanged[node] = d.changedAt[i]
		}
	}
	next := &rosterDeltas{Roster: later, changedAt: make([]uint64, len(later.Nodes))}
	for i, node := range later.Nodes {
		next.changedAt[i] = cmp.Or(unchanged[node], later.Version)
	}
	return next
}

// reaches is false of nil.
func (d *rosterDeltas) reaches(version uint64) bool { return d != nil && d.Version >= version }

// since answers someone who has an earlier version.
func (d *rosterDeltas) since(version uint64) *Response {
	if version == 0 {
		return &Response{Roster: d.Roster}
	}
	response := &Response{Roster: d.WithNodes(nil)}
	for i, node := range d.Nodes {
		if d.changedAt[i] > version {
			response.Roster.Nodes = append(response.Roster.Nodes, node)
		} else {
			response.UnchangedNodes++
		}
	}
	return response
}

// completeRoster adds the nodes that were left out, from the roster whose version was
// asked about. It reports false if some of those have been removed, as it cannot tell which.
func (r *Response) completeRoster(known *roster.Roster) bool {
	if r.GetUnchangedNodes() == 0 {
		return true
	} else if r.Roster == nil {
		return false
	}
	unchanged := slices.DeleteFunc(slices.Clone(known.Nodes), func(n *roster.Node) bool { return r.Roster.Node(n.Name) != nil })
	r.Roster.Nodes = append(r.Roster.Nodes, unchanged...)
	slices.SortFunc(r.Roster.Nodes, func(a, b *roster.Node) int { return cmp.Compare(a.Name, b.Name) })
	if len(unchanged) != int(r.UnchangedNodes) {
		return false
	}
	r.UnchangedNodes = 0
	return true
}

// wholeRoster returns nil in place of a delta. Vetting takes the meta nodes that one leaves out for unchanged, so a liar could drop them unseen.
func (r *Response) wholeRoster() *roster.Roster {
	if r.GetUnchangedNodes() != 0 {
		return nil
	}
	return r.GetRoster()
}

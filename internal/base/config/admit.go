package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// NodeSpec is a node that the operator asks for.
type NodeSpec struct {
	Role Role
	// Host and Rack may be empty. The host is then that of the cluster, if it has
	// only one; and the rack follows the other nodes of the host.
	Host, Rack string
	// Zone may be empty if the rack or the host has other nodes, or it keeps the rack of the node that it replaces.
	Zone  string
	Class Class
	// Replaces names the member whose place it takes, if any.
	Replaces string
}

// Admit adds one member. Save gives it its identity.
func (a *Authority) Admit(n NodeSpec) (Member, error) {
	host, err := a.hostFor(n)
	if err != nil {
		return Member{}, err
	}
	// The plan lists the host's present nodes of this role, and one more.
	plan := Plan{Port: a.lowestPort(host.Host), InsecureHTTP: a.insecureHTTP()}
	for _, m := range a.Members {
		if m.Host == host.Host && m.Role == n.Role && m.fillsPlace(a.Members) {
			plan.Hosts = append(plan.Hosts, Host{Host: m.Host, Roles: host.Roles, Class: m.Class})
		}
	}
	plan.Hosts = append(plan.Hosts, host)
	members, err := plan.place(a.Members)
	if err != nil {
		return Member{}, err
	}
	if err := a.checkNames(members); err != nil {
		return Member{}, err
	}
	added := &members[len(members)-1]
	added.Rack, added.Replaces = cmp.Or(n.Rack, rackOnHost(a.Members, *added), added.Host), n.Replaces
	// A successor keeps the old rack, unless its host lies in another: one machine must not count as two racks.
	if old := a.Member(n.Replaces); old != nil && n.Rack == "" && (old.Host == added.Host || rackOnHost(a.Members, *added) == "") {
		added.Rack = old.Rack
		if n.Zone != "" && n.Zone != old.Zone && old.Host != added.Host {
			added.Rack = added.Host
		}
	}
	if err := settleZones(members, len(a.Members)); err != nil {
		return Member{}, err
	}
	a.Members = members
	return *added, nil
}

// insecureHTTP reports whether the operator chose plain HTTP for the latest gateway off loopback, and has none with HTTPS.
func (a *Authority) insecureHTTP() (plain bool) {
	for _, m := range a.Members {
		if m.Role == Gateway && m.PublicTLS && !m.Removed {
			return false
		} else if m.Role == Gateway && !IsLoopback(m.Bind) {
			plain = !m.PublicTLS
		}
	}
	return plain
}

func (a *Authority) hostFor(n NodeSpec) (Host, error) {
	host := Host{Host: n.Host, Roles: []Role{n.Role}, Class: n.Class, Zone: n.Zone}
	if host.Host == "" {
		host.Host = a.Members[0].Host
		if slices.ContainsFunc(a.Members, func(m Member) bool { return m.Role != Gateway && m.Host != host.Host }) {
			return Host{}, fmt.Errorf("the cluster has several hosts: say on which the %s node will run", n.Role)
		}
	}
	// A node of the same role is the better example: "quarry up" may open only its gateways to the network.
	i := slices.IndexFunc(a.Members, func(m Member) bool { return m.Host == host.Host && m.Role == n.Role })
	if i < 0 {
		i = slices.IndexFunc(a.Members, func(m Member) bool { return m.Host == host.Host })
	}
	if i >= 0 {
		host.Bind = a.Members[i].Bind
	}
	return host, host.validate()
}

// rackOnHost follows the host's other nodes: a rack of its own if they have one each,
// and otherwise that of theirs in its zone with the fewest of its role. It is empty if the host has no other node.
func rackOnHost(members []Member, added Member) string {
	var racks []string
	alike := map[string]int{}
	for _, m := range members {
		if m.Removed || m.Name == added.Name {
			continue
		}
		if sameHost := strings.EqualFold(m.Host, added.Host); sameHost && m.Rack == m.Name && m.Rack != m.Host { // A host may have its node's name.
			return added.Name
		} else if sameHost && cmp.Or(added.Zone, m.Zone) == m.Zone {
			racks = append(racks, m.Rack)
		}
		if m.Role == added.Role {
			alike[m.Rack]++
		}
	}
	if len(racks) == 0 {
		return ""
	}
	return slices.MinFunc(racks, func(x, y string) int { return cmp.Compare(alike[x], alike[y]) })
}

// lowestPort is where a host's ports begin, or for a new host those of the first.
func (a *Authority) lowestPort(host string) int {
	first := a.Members[max(0, slices.IndexFunc(a.Members, func(m Member) bool { return m.Host == host }))]
	if first.Role == Gateway {
		return first.HTTPPort
	}
	return first.HTTPPort - reservedPorts
}

// Member returns the member of that name, even a removed one, or nil.
func (a *Authority) Member(name string) *Member {
	if i := slices.IndexFunc(a.Members, func(m Member) bool { return m.Name == name }); i >= 0 {
		return &a.Members[i]
	}
	return nil
}

// Present returns the members that have not been removed.
func (a *Authority) Present() []Member {
	return slices.DeleteFunc(slices.Clone(a.Members), func(m Member) bool { return m.Removed })
}

// contacts are the meta nodes that the founders' list does not tell of.
func (a *Authority) contacts() (targets []string) {
	for i, m := range a.Members {
		if m.Role == Meta && !m.Removed && (i >= len(a.Cluster.Founders) || m.RevivedAt != 0) {
			targets = append(targets, m.Target())
		}
	}
	return targets
}

// formerMetaNodes are the founders whose first certificates have ended.
func (a *Authority) formerMetaNodes() (records []NodeRecord) {
	for _, m := range a.Members[:min(len(a.Cluster.Founders), len(a.Members))] {
		if m.Role == Meta && (m.Removed || m.RevivedAt != 0) {
			records = append(records, m.Record())
		}
	}
	return records
}

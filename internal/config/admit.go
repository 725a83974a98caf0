package config

import (
	"cmp"
	"fmt"
	"slices"
)

// Newcomer is a node that the operator asks for.
type Newcomer struct {
	Role Role
	// Host and Rack may be empty. The host is then that of the cluster, if it has
	// only one; and the rack follows the other nodes of the host.
	Host, Rack string
	// Replaces names the member whose place it takes, if any.
	Replaces string
}

// Admit adds one member. Save gives it its identity.
func (r *Roster) Admit(n Newcomer) (Member, error) {
	host, err := r.hostFor(n)
	if err != nil {
		return Member{}, err
	}
	// The plan lists the host's present nodes of this role, and one more.
	plan := Plan{Port: r.lowestPort(host.Host)}
	for _, m := range r.Members {
		plan.InsecureHTTP = plan.InsecureHTTP || m.Role == Gateway && !m.PublicTLS && !IsLoopback(m.Bind)
		if m.Host == host.Host && m.Role == n.Role {
			host.Roles = append(host.Roles, n.Role)
		}
	}
	plan.Hosts = []Host{host}
	members, err := plan.place(r.Members)
	if err != nil {
		return Member{}, err
	}
	added := &members[len(members)-1]
	added.Rack, added.Replaces = cmp.Or(n.Rack, r.rackFor(*added)), n.Replaces
	r.Members = members
	return *added, nil
}

func (r *Roster) hostFor(n Newcomer) (Host, error) {
	host := Host{Host: n.Host, Roles: []Role{n.Role}}
	if host.Host == "" {
		host.Host = r.Members[0].Host
		if slices.ContainsFunc(r.Members, func(m Member) bool { return m.Role != Gateway && m.Host != host.Host }) {
			return Host{}, fmt.Errorf("the cluster has several hosts: say on which the %s node will run", n.Role)
		}
	}
	if i := slices.IndexFunc(r.Members, func(m Member) bool { return m.Host == host.Host }); i >= 0 {
		host.Bind = r.Members[i].Bind
	}
	return host, host.validate()
}

// rackFor follows the host's other nodes: a rack of its own if they have one each,
// and otherwise that of theirs with the fewest of its role.
func (r *Roster) rackFor(added Member) string {
	var racks []string
	alike := map[string]int{}
	for _, m := range r.Present() {
		if m.Host == added.Host && m.Rack == m.Name {
			return added.Name
		} else if m.Host == added.Host {
			racks = append(racks, m.Rack)
		}
		if m.Role == added.Role {
			alike[m.Rack]++
		}
	}
	if len(racks) == 0 {
		return added.Host
	}
	return slices.MinFunc(racks, func(a, b string) int { return cmp.Compare(alike[a], alike[b]) })
}

// lowestPort is where a host's ports begin, or for a new host those of the first.
func (r *Roster) lowestPort(host string) int {
	first := r.Members[max(0, slices.IndexFunc(r.Members, func(m Member) bool { return m.Host == host }))]
	if first.Role == Gateway {
		return first.HTTPPort
	}
	return first.HTTPPort - reservedPorts
}

// Member returns the member of that name, even a removed one, or nil.
func (r *Roster) Member(name string) *Member {
	if i := slices.IndexFunc(r.Members, func(m Member) bool { return m.Name == name }); i >= 0 {
		return &r.Members[i]
	}
	return nil
}

// Present returns the members that have not been removed.
func (r *Roster) Present() []Member {
	return slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.Removed })
}

// contacts are the meta nodes that the founders' list does not tell of.
func (r *Roster) contacts() (addresses []string) {
	for _, m := range r.Members[min(len(r.Cluster.Founders), len(r.Members)):] {
		if m.Role == Meta && !m.Removed {
			addresses = append(addresses, joinPort(m.Host, m.PeerPort))
		}
	}
	return addresses
}

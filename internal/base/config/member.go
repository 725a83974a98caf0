package config

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/rpc"
)

// reservedPorts lie at the bottom of each host's range: the public port of its
// first gateway, and the one above it for S3.
const reservedPorts = 2

// Member is a node's place in the cluster.
type Member struct {
	ID       uint64 `json:"id"`
	Name     string `json:"name"`
	Role     Role   `json:"role"`
	Rack     string `json:"rack"`
	Zone     string `json:"zone,omitempty"`
	Class    Class  `json:"class,omitempty"`
	Host     string `json:"host"`
	Bind     string `json:"bind"`
	PeerPort int    `json:"peer_port"`
	HTTPPort int    `json:"http_port"`
	// S3Port is a gateway's, just above its HTTPPort.
	S3Port    int  `json:"s3_port,omitempty"`
	PublicTLS bool `json:"public_tls,omitempty"`
	// HTTPSCertificate says that a gateway is sure to show clients its second certificate. One that was admitted
	// before version 10 may show the first.
	HTTPSCertificate bool `json:"https_certificate,omitempty"`
	// Serial is random, and zero for a founder. Two copies of the authority may each give
	// out the same name and id. The cluster takes the first to join, and tells them apart by this.
	Serial uint64 `json:"serial,string,omitempty"`
	// RevivedAt is when its identity was last written anew, in milliseconds since 1970.
	// The cluster takes only the latest.
	RevivedAt int64 `json:"revived_at,omitempty"`
	// Replaces names the member whose place this one was added to take.
	Replaces string `json:"replaces,omitempty"`
	// Removed members stay in the authority, so that no id, name or port is given out twice.
	Removed bool `json:"removed,omitempty"`
	// Void is set beside Removed if its id was given out twice. It never joined, so its place in the plan is still to be filled.
	Void bool `json:"void,omitempty"`
}

// number is the 4 of "store-4".
func (m Member) number() int {
	number, _ := strconv.Atoi(strings.TrimPrefix(m.Name, string(m.Role)+"-")) // Any other name is in nobody's way.
	return number
}

// URL is where the node serves HTTP.
func (m Member) URL() string { return m.url(m.HTTPPort) }

// S3URL is where the node serves S3, if it does.
func (m Member) S3URL() string {
	if m.S3Port == 0 {
		return ""
	}
	return m.url(m.S3Port)
}

func (m Member) url(port int) string {
	if m.PublicTLS {
		return "https://" + joinPort(m.Host, port)
	}
	return "http://" + joinPort(m.Host, port)
}

// PeerAddress is where the other nodes reach it.
func (m Member) PeerAddress() string { return joinPort(m.Host, m.PeerPort) }

// Target is what a call to the member is addressed to.
func (m Member) Target() string {
	return rpc.Target{Role: string(m.Role), Name: m.Name, RevivedAt: m.RevivedAt, Address: m.PeerAddress()}.String()
}

func (m Member) identity() rpc.Identity {
	return Node{ID: m.ID, Name: m.Name, Role: m.Role, Serial: m.Serial, RevivedAt: m.RevivedAt}.Certified()
}

// ListenAddresses are the addresses that the node binds.
func (m Member) ListenAddresses() (peer, http string) {
	return joinPort(m.Bind, m.PeerPort), joinPort(m.Bind, m.HTTPPort)
}

// S3Listen is the address that the node binds for S3, if it serves that.
func (m Member) S3Listen() string {
	if m.S3Port == 0 {
		return ""
	}
	return joinPort(m.Bind, m.S3Port)
}

func joinPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// place returns members followed by those that the plan has beyond them. The
// n-th store of a host and class is always the same node, so the plan's order is free.
func (p Plan) place(members []Member) ([]Member, error) {
	type slot struct {
		host  string
		role  Role
		class Class
	}
	members = slices.Clone(members)
	unmatched, numbers, lastID := map[slot]int{}, map[Role]int{}, uint64(0)
	for _, member := range members {
		if member.fillsPlace(members) {
			unmatched[slot{member.Host, member.Role, member.Class.Of(member.Role)}]++
		}
		numbers[member.Role], lastID = max(numbers[member.Role], member.number()), max(lastID, member.ID)
	}
	known := len(members)
	for _, host := range p.Hosts {
		for _, role := range host.Roles {
			if at := (slot{host.Host, role, host.Class.Of(role)}); unmatched[at] > 0 {
				unmatched[at]--
				continue
			}
			numbers[role]++
			lastID++
			member := Member{
				ID:        lastID,
				Name:      fmt.Sprintf("%s-%d", role, numbers[role]),
				Role:      role,
				Rack:      cmp.Or(host.Rack, host.Host),
				Zone:      host.Zone,
				Class:     host.Class.recorded(role),
				Host:      host.Host,
				Bind:      host.bind(),
				PublicTLS: role == Gateway && !p.InsecureHTTP && (p.HTTPS || !IsLoopback(host.bind())),
			}
			member.HTTPSCertificate = role == Gateway && (known == 0 || slices.ContainsFunc(members, func(m Member) bool { return m.HTTPSCertificate }))
			if known > 0 {
				member.Rack = cmp.Or(host.Rack, rackOnHost(members, member), host.Host)
				member.Serial = rand.Uint64()
			}
			if err := member.takePorts(cmp.Or(host.Port, p.Port, DefaultPort), members); err != nil {
				return nil, err
			}
			members = append(members, member)
		}
	}
	for _, added := range members[known:] {
		for _, old := range members[:known] {
			if old.Host == added.Host && old.Role == added.Role && !old.Removed && unmatched[slot{old.Host, old.Role, old.Class.Of(old.Role)}] > 0 {
				return nil, fmt.Errorf(`host %s has more stores of class %s than the plan lists. To change a store's class, set "class" in its node.json and restart it`,
					old.Host, old.Class.Of(old.Role))
			}
		}
	}
	return members, nil
}

// fillsPlace reports whether the member stands for a node of the plan. A removed one leaves that to a successor of its kind on its host.
func (m Member) fillsPlace(members []Member) bool {
	return !m.Void && !slices.ContainsFunc(members, func(next Member) bool {
		return m.Removed && !next.Void && next.Replaces == m.Name && next.Host == m.Host && next.Class.Of(next.Role) == m.Class.Of(m.Role)
	})
}

// takePorts gives the member its host's lowest ports that no other has.
func (m *Member) takePorts(lowest int, others []Member) error {
	taken := map[int]bool{}
	for _, other := range others {
		if portsOf(other.Host) == portsOf(m.Host) {
			taken[other.PeerPort], taken[other.HTTPPort], taken[other.S3Port] = true, true, true
		}
	}
	next := func() int {
		port := lowest + reservedPorts
		for taken[port] {
			port++
		}
		taken[port] = true
		return port
	}
	switch {
	case m.Role != Gateway:
		m.HTTPPort = next()
	case taken[lowest]:
		m.HTTPPort, m.S3Port = next(), next()
	default:
		m.HTTPPort, m.S3Port = lowest, lowest+1
	}
	if m.PeerPort = next(); m.PeerPort > math.MaxUint16 {
		return fmt.Errorf("host %s has no ports left above %d for %s", m.Host, lowest, m.Name)
	}
	return nil
}

// portsOf gives the two names of this machine, which share their ports, one name.
func portsOf(host string) string {
	if host == "localhost" {
		return "127.0.0.1"
	}
	return host
}

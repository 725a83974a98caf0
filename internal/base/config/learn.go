package config

import (
	"cmp"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
)

// Records are what a gateway tells the authority of the running cluster, so that an
// old copy of authority.json or cluster.json can catch up.
type Records struct {
	// Current says that the root group has confirmed them. Otherwise they are the last that the gateway heard.
	Current bool `json:"current"`
	// Version is the cluster's. A gateway of a release before version 10 leaves it out.
	Version uint32 `json:"version,omitempty"`
	// Nodes are sorted by id.
	Nodes []NodeRecord `json:"nodes"`
	// Keys has the valid versions of each key of cluster.json as bearer tokens, the oldest first.
	Keys map[string][]string `json:"keys"`
}

// NodeRecord is a node that has joined the cluster at some time.
type NodeRecord struct {
	ID         uint64 `json:"id"`
	Name       string `json:"name"`
	Role       Role   `json:"role"`
	Rack       string `json:"rack"`
	Zone       string `json:"zone,omitempty"`
	Class      Class  `json:"class,omitempty"`
	Address    string `json:"address"`
	HTTPListen string `json:"http_listen"`
	Serial     uint64 `json:"serial,string"`
	RevivedAt  int64  `json:"revived_at"`
	Removed    bool   `json:"removed"`
}

// Record describes the member as the cluster would.
func (m Member) Record() NodeRecord {
	_, http := m.ListenAddresses()
	return NodeRecord{
		ID: m.ID, Name: m.Name, Role: m.Role, Rack: m.Rack, Zone: m.Zone, Class: m.Class, Address: m.PeerAddress(), HTTPListen: http,
		Serial: m.Serial, RevivedAt: m.RevivedAt, Removed: m.Removed,
	}
}

// Learn takes in what has become of the members since this copy of the authority was made,
// and returns the names of those that it did not know. Save writes no identity for them.
// Old records teach it nothing wrong, as a node only ever joins, is revived, and leaves.
func (a *Authority) Learn(records []NodeRecord) (unknown []string) {
	for _, record := range records {
		m := a.Member(record.Name)
		if m == nil {
			a.Members = append(a.Members, Member{})
			m = &a.Members[len(a.Members)-1]
		}
		switch {
		case m.ID != record.ID || m.Serial != record.Serial:
			*m = a.memberFrom(record)
			a.learned, unknown = append(a.learned, m.Name), append(unknown, m.Name)
		case m.RevivedAt < record.RevivedAt:
			*m = a.memberFrom(record)
		}
		if record.Removed { // Its record has no class or zone any more.
			m.Removed = true
		} else {
			m.Class, m.Zone = record.Class.recorded(m.Role), record.Zone
		}
		for i := range a.Members {
			if other := &a.Members[i]; other.ID == m.ID && other != m {
				other.Removed, other.Void = true, true // This copy gave the id to a node that can never join.
			}
		}
	}
	return unknown
}

// LearnFromIdentities is Learn from the identities of this cluster that lie in dir.
func (a *Authority) LearnFromIdentities(dir string) error {
	entries, err := os.ReadDir(IdentityDir(dir, ""))
	if err != nil {
		return err
	}
	var records []NodeRecord
	for _, entry := range entries {
		path := IdentityDir(dir, entry.Name())
		if !entry.IsDir() || !IsIdentity(path) || strings.HasPrefix(entry.Name(), draftMark) || a.Member(entry.Name()) != nil {
			continue
		}
		n, err := Load(path)
		if err != nil {
			return err
		}
		issuedTwice := slices.ContainsFunc(a.Members, func(m Member) bool { return m.ID == n.ID }) // Only the cluster knows which has joined.
		if n.Cluster.ID == a.Cluster.ID && n.Name == entry.Name() && !issuedTwice {
			records = append(records, NodeRecord{
				ID: n.ID, Name: n.Name, Role: n.Role, Rack: n.Rack, Zone: n.Zone, Class: n.Class, Address: n.Address, HTTPListen: n.HTTPListen, Serial: n.Serial, RevivedAt: n.RevivedAt,
			})
		}
	}
	slices.SortFunc(records, func(x, y NodeRecord) int { return cmp.Compare(x.ID, y.ID) })
	a.Learn(records)
	return nil
}

func (a *Authority) memberFrom(record NodeRecord) Member {
	m := Member{ID: record.ID, Name: record.Name, Role: record.Role, Rack: record.Rack, Serial: record.Serial, RevivedAt: record.RevivedAt}
	m.Host, m.PeerPort = splitPort(record.Address)
	m.Bind, m.HTTPPort = splitPort(record.HTTPListen)
	if m.Role == Gateway {
		m.S3Port, m.PublicTLS = m.HTTPPort+1, !a.insecureHTTP() && !IsLoopback(m.Bind)
		// No release that issues none can read an authority that has issued one.
		m.HTTPSCertificate = slices.ContainsFunc(a.Members, func(earlier Member) bool { return earlier.HTTPSCertificate && earlier.ID < m.ID })
	}
	return m
}

// splitPort is the reverse of joinPort, which made every address in a record.
func splitPort(address string) (host string, port int) {
	host, text, _ := net.SplitHostPort(address)
	port, _ = strconv.Atoi(text)
	return host, port
}

package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// RosterFile, in a cluster's directory, holds the key that admits new nodes.
// No node needs it.
const RosterFile = "authority.json"

// Roster records every node that was ever given an identity, with the secrets
// that it takes to add more.
type Roster struct {
	Cluster    Cluster  `json:"cluster"`
	Token      string   `json:"token"`
	AdminToken string   `json:"admin_token"`
	CA         string   `json:"ca"`
	CAKey      string   `json:"ca_key"`
	Members    []Member `json:"members"`
}

// IdentityDir is where a cluster's directory keeps a node's identity.
func IdentityDir(dir, name string) string { return filepath.Join(dir, "identity", name) }

// LoadRoster reads the roster in dir. It is fs.ErrNotExist if no cluster was founded there.
func LoadRoster(dir string) (*Roster, error) {
	roster := new(Roster)
	if err := readJSON(filepath.Join(dir, RosterFile), rosterKind, roster); err != nil {
		return nil, err
	}
	return roster, nil
}

// NewRoster founds a cluster in memory. Save makes it real.
func NewRoster(plan Plan) (*Roster, error) {
	if err := plan.Validate(); err != nil {
		return nil, err
	}
	members, err := plan.place(nil)
	if err != nil {
		return nil, err
	}
	cluster := Cluster{
		ID:                rand.Text(),
		Shards:            cmp.Or(plan.Shards, defaultShards),
		Replicas:          cmp.Or(plan.Replicas, min(plan.count(Meta), defaultReplicas)),
		ExpiryGranularity: cmp.Or(plan.ExpiryGranularity, DefaultExpiryGranularity),
	}
	for _, m := range members {
		cluster.Founders = append(cluster.Founders,
			Founder{ID: m.ID, Name: m.Name, Role: m.Role, Rack: m.Rack, Address: joinPort(m.Host, m.PeerPort)})
	}
	authority, err := newAuthority(cluster.ID)
	if err != nil {
		return nil, err
	}
	return &Roster{
		Cluster: cluster, Members: members,
		Token: rand.Text(), AdminToken: rand.Text(),
		CA: string(authority.certificate), CAKey: string(authority.key),
	}, nil
}

// Grow adds the nodes that the plan has and the roster has not. They are not founders.
func (r *Roster) Grow(plan Plan) error {
	if err := plan.Validate(); err != nil {
		return err
	}
	fixed := r.Cluster
	if cmp.Or(plan.Shards, fixed.Shards) != fixed.Shards ||
		cmp.Or(plan.Replicas, fixed.Replicas) != fixed.Replicas ||
		cmp.Or(plan.ExpiryGranularity, fixed.ExpiryGranularity) != fixed.ExpiryGranularity {
		return fmt.Errorf("the cluster was founded with %d shards, %d replicas and an expiry granularity of %s, which cannot change here "+
			`("quarry node replicas" changes the replicas)`,
			fixed.Shards, fixed.Replicas, fixed.ExpiryGranularity)
	}
	members, err := plan.place(r.Members)
	if err != nil {
		return err
	}
	r.Members = members
	return nil
}

// Save writes the identities of the members that dir's roster lacks, then the
// roster, and returns those members. No identity is ever written twice, even if
// it has left dir: a founder made anew could found its shards a second time.
func (r *Roster) Save(dir string) ([]Member, error) {
	added := r.Members
	if saved, err := LoadRoster(dir); err == nil {
		if saved.Cluster.ID != r.Cluster.ID || len(saved.Members) > len(r.Members) {
			return nil, fmt.Errorf("%s holds another roster", dir)
		}
		added = added[len(saved.Members):]
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := os.MkdirAll(IdentityDir(dir, ""), privateDir); err != nil {
		return nil, err
	}
	authority := credentials{certificate: []byte(r.CA), key: []byte(r.CAKey)}
	for _, member := range added {
		own, err := authority.issue(member)
		if err != nil {
			return nil, err
		}
		err = writeIdentity(IdentityDir(dir, member.Name), r.node(member), own, authority.certificate)
		if errors.Is(err, fs.ErrExist) {
			return nil, fmt.Errorf("%s is not in %s: put that file back, or remove the identity if it never ran: %w",
				member.Name, filepath.Join(dir, RosterFile), err)
		} else if err != nil {
			return nil, err
		}
	}
	return added, WriteJSON(filepath.Join(dir, RosterFile), struct {
		Format format `json:"format"`
		*Roster
	}{format{rosterKind, formatVersion}, r})
}

func (r *Roster) node(m Member) Node {
	node := Node{
		ID: m.ID, Name: m.Name, Role: m.Role, Rack: m.Rack,
		Address: joinPort(m.Host, m.PeerPort), PublicTLS: m.PublicTLS, Cluster: r.Cluster, Contacts: r.contacts(),
	}
	node.Listen, node.HTTPListen = m.ListenAddresses()
	node.S3Listen = m.S3Listen()
	if m.Role == Gateway {
		node.Token, node.AdminToken = r.Token, r.AdminToken
	}
	return node
}

package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// AuthorityFile, in a cluster's directory, holds the key that admits new nodes.
// No node needs it.
const AuthorityFile = "authority.json"

// Authority records every node that was ever given an identity, with the secrets
// that it takes to add more.
type Authority struct {
	Cluster Cluster `json:"cluster"`
	Secrets
	// AuthorityToken may do all that the admin token may, and is never rotated. It
	// lets whoever has this file back in, who could make themselves a node anyway.
	AuthorityToken string   `json:"authority_token"`
	CA             string   `json:"ca"`
	CAKey          string   `json:"ca_key"`
	Members        []Member `json:"members"`

	// learned names the members that another copy of the authority gave their identities.
	learned []string
	// PublicNames are given to each gateway that is admitted.
	PublicNames
}

// IdentityDir is where a cluster's directory keeps a node's identity.
func IdentityDir(dir, name string) string { return filepath.Join(dir, "identity", name) }

// LoadAuthority reads the authority in dir. It is fs.ErrNotExist if no cluster was founded there.
func LoadAuthority(dir string) (*Authority, error) {
	authority := new(Authority)
	if err := readJSON(filepath.Join(dir, AuthorityFile), authorityKind, &authoritySettings{Authority: authority}); err != nil {
		return nil, err
	}
	return authority, nil
}

// NewAuthority founds a cluster in memory. Save makes it real.
func NewAuthority(plan Plan) (*Authority, error) {
	if err := plan.Validate(); err != nil {
		return nil, err
	}
	members, err := plan.place(nil)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(plan.checkNames(members), settleZones(members, 0)); err != nil {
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
			Founder{ID: m.ID, Name: m.Name, Role: m.Role, Rack: m.Rack, Zone: m.Zone, Class: m.Class, Address: m.PeerAddress()})
	}
	ca, err := newCA(cluster.ID)
	if err != nil {
		return nil, err
	}
	token := rand.Text()
	return &Authority{
		Cluster: cluster, Members: members, PublicNames: plan.PublicNames,
		Secrets: newSecrets(token), AuthorityToken: token,
		CA: string(ca.certificate), CAKey: string(ca.key),
	}, nil
}

// Grow adds the nodes that the plan has and the authority has not. They are not founders.
func (a *Authority) Grow(plan Plan) error {
	if err := plan.Validate(); err != nil {
		return err
	}
	fixed := a.Cluster
	if cmp.Or(plan.Shards, fixed.Shards) != fixed.Shards ||
		cmp.Or(plan.Replicas, fixed.Replicas) != fixed.Replicas ||
		cmp.Or(plan.ExpiryGranularity, fixed.ExpiryGranularity) != fixed.ExpiryGranularity {
		return fmt.Errorf("the cluster was founded with %d shards, %d replicas and an expiry granularity of %s, which cannot change here "+
			`("quarry node replicas" changes the replicas)`,
			fixed.Shards, fixed.Replicas, fixed.ExpiryGranularity)
	}
	members, err := plan.place(a.Members)
	if err != nil {
		return err
	}
	if err := cmp.Or(plan.checkNames(members), plan.checkPlannedZones(a.Present()), settleZones(members, len(a.Members))); err != nil {
		return err
	}
	a.Members, a.PublicNames = members, plan.PublicNames
	return nil
}

// Save writes the identities of the members that dir's authority lacks, and the
// authority, and returns those members. No identity is ever written twice, even if
// it has left dir: a founder made anew could found its shards a second time.
func (a *Authority) Save(dir string) ([]Member, error) {
	added := a.Members
	saved, err := LoadAuthority(dir)
	if err == nil {
		if saved.Cluster.ID != a.Cluster.ID || len(saved.Members) > len(a.Members) {
			return nil, fmt.Errorf("%s holds another authority", dir)
		}
		added = slices.DeleteFunc(slices.Clone(added[len(saved.Members):]), func(m Member) bool { return slices.Contains(a.learned, m.Name) })
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := os.MkdirAll(IdentityDir(dir, ""), privateDir); err != nil {
		return nil, err
	}
	if err := settleDrafts(dir, saved); err != nil {
		return nil, err
	}
	for _, member := range added {
		if _, err := os.Lstat(IdentityDir(dir, member.Name)); err == nil {
			return nil, fmt.Errorf("%s is not in %s: put that file back, or remove the identity if it never ran: %w",
				member.Name, filepath.Join(dir, AuthorityFile), fs.ErrExist)
		}
		files, err := a.ca().issue(member, a.PublicNames, a.Cluster)
		if err != nil {
			return nil, err
		}
		if err := writeIdentity(IdentityDir(dir, draftMark+member.Name), a.node(member), files); err != nil {
			return nil, err
		}
	}
	err = WriteJSON(filepath.Join(dir, AuthorityFile), authoritySettings{format{authorityKind, formatVersion}, a})
	if err != nil {
		return nil, err
	}
	return added, settleDrafts(dir, a)
}

// draftMark begins the name of an identity until the authority that lists it has been saved.
const draftMark = ".draft-"

// settleDrafts gives each draft its name if the saved authority, which may be nil, lists it. The others are
// those of a Save that was interrupted, and are removed.
func settleDrafts(dir string, saved *Authority) error {
	identities, err := os.ReadDir(IdentityDir(dir, ""))
	if err != nil {
		return err
	}
	for _, identity := range identities {
		name, isDraft := strings.CutPrefix(identity.Name(), draftMark)
		switch draft := IdentityDir(dir, identity.Name()); {
		case !isDraft:
		case saved != nil && saved.Member(name) != nil && !IsIdentity(IdentityDir(dir, name)):
			err = errors.Join(err, os.Rename(draft, IdentityDir(dir, name)))
		default:
			err = errors.Join(err, os.RemoveAll(draft))
		}
	}
	return errors.Join(err, syncDir(IdentityDir(dir, "")))
}

func (a *Authority) node(m Member) Node {
	node := Node{
		ID: m.ID, Name: m.Name, Role: m.Role, Rack: m.Rack, Zone: m.Zone, Class: m.Class, Serial: m.Serial, RevivedAt: m.RevivedAt,
		Address: m.PeerAddress(), PublicTLS: m.PublicTLS, Cluster: a.Cluster, Contacts: a.contacts(),
	}
	node.FormerMetaNodes = a.formerMetaNodes()
	node.Listen, node.HTTPListen = m.ListenAddresses()
	node.S3Listen = m.S3Listen()
	if m.Role == Meta {
		node.WitnessKey = HashToken("witness key\n" + a.CAKey) // Every copy of the authority gives the same.
	}
	if m.Role == Gateway {
		node.Secrets = a.Secrets
		node.OwnAuthorityTokenHash = HashToken(a.AuthorityTokenFor(m.Name))
		node.PublicNames = a.PublicNames
	}
	return node
}

func (a *Authority) ca() credentials {
	return credentials{certificate: []byte(a.CA), key: []byte(a.CAKey)}
}

package config

import (
	"fmt"
	"os"
	"slices"
)

// Revive writes anew the identity of a meta node that is lost with all its files, for
// the same host or another. It is no founder's: its empty disk counts as a lost one.
func (r *Roster) Revive(dir, name, host string) (Member, error) {
	lost := r.Member(name)
	if lost == nil || lost.Removed || lost.Role != Meta {
		return Member{}, fmt.Errorf("the cluster has no meta node %s", name)
	}
	if host != "" && host != lost.Host {
		place, err := r.hostFor(Newcomer{Role: Meta, Host: host})
		if err != nil {
			return Member{}, err
		}
		others, lowest := slices.Clone(r.Members), r.lowestPort(host)
		lost.Host, lost.Bind = host, place.bind()
		if err := lost.takePorts(lowest, others); err != nil {
			return Member{}, err
		}
	}
	authority := credentials{certificate: []byte(r.CA), key: []byte(r.CAKey)}
	own, err := authority.issue(*lost)
	if err != nil {
		return Member{}, err
	}
	identity := &Identity{dir: IdentityDir(dir, name)}
	if err := os.RemoveAll(identity.dir); err != nil {
		return Member{}, err
	}
	if err := writeIdentity(identity.dir, r.node(*lost), own, authority.certificate); err != nil {
		return Member{}, err
	}
	return *lost, identity.Founded()
}

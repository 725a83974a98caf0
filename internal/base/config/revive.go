package config

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"
)

// Revive writes anew the identity of a meta node that is lost with all its files, for
// the same host or another. It is no founder's: its empty disk counts as a lost one.
func (a *Authority) Revive(dir, name, host string) (Member, error) {
	lost := a.Member(name)
	if lost == nil || lost.Removed || lost.Role != Meta {
		return Member{}, fmt.Errorf("the cluster has no meta node %s", name)
	}
	if host != "" && host != lost.Host {
		place, err := a.hostFor(NodeSpec{Role: Meta, Host: host})
		if err != nil {
			return Member{}, err
		}
		others, lowest := slices.Clone(a.Members), a.lowestPort(host)
		lost.Host, lost.Bind = host, place.bind()
		lost.Rack = cmp.Or(rackOnHost(others, Member{Name: name, Role: Meta, Host: host}), lost.Rack)
		if i := slices.IndexFunc(others, func(m Member) bool { return m.Rack == lost.Rack && !m.Removed }); i >= 0 {
			lost.Zone = others[i].Zone
		}
		if err := lost.takePorts(lowest, others); err != nil {
			return Member{}, err
		}
	}
	lost.RevivedAt = max(time.Now().UnixMilli(), lost.RevivedAt+1)
	files, err := a.ca().issue(*lost, a.PublicNames, a.Cluster)
	if err != nil {
		return Member{}, err
	}
	if err := os.RemoveAll(IdentityDir(dir, name)); err != nil {
		return Member{}, err
	}
	return *lost, writeIdentity(IdentityDir(dir, name), a.node(*lost), files)
}

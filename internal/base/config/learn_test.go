package config_test

import (
	"reflect"
	"testing"

	"fernhill.example/quarry/internal/base/config"
)

func TestAnOldAuthorityCatchesUpWithTheCluster(t *testing.T) {
	dir := found(t, threeHosts)
	newest, old := must(config.LoadAuthority(dir)), must(config.LoadAuthority(dir))
	for _, spec := range []config.NodeSpec{
		{Role: config.Store, Host: "10.0.0.1"}, {Role: config.Gateway, Host: "10.0.0.1"}, {Role: config.Gateway, Host: "10.0.0.2"},
		{Role: config.Gateway, Host: "new.example"}, {Role: config.Meta, Host: "10.0.0.9"}, {Role: config.Gateway, Host: "10.0.0.9"},
	} {
		must(newest.Admit(spec))
	}
	newest.Member("store-5").Removed = true
	must(newest.Revive(dir, "meta-2", "10.0.0.8"))
	var records []config.NodeRecord
	for _, m := range newest.Members {
		_, listen := m.ListenAddresses()
		records = append(records, config.NodeRecord{
			ID: m.ID, Name: m.Name, Role: m.Role, Rack: m.Rack, Address: m.PeerAddress(), HTTPListen: listen,
			Serial: m.Serial, RevivedAt: m.RevivedAt, Removed: m.Removed,
		})
	}

	old.Learn(records)
	if !reflect.DeepEqual(old.Members, newest.Members) {
		t.Fatalf("it has\n%+v, want\n%+v", old.Members, newest.Members)
	}
	must(old.Admit(config.NodeSpec{Role: config.Store, Host: "10.0.0.1"}))
	if added := must(old.Save(dir)); len(added) != 1 || added[0].Name != "store-6" {
		t.Errorf("it wrote identities for %+v", added)
	}
}

func TestANodeWhoseIDWasGivenOutTwiceIsAddedAgain(t *testing.T) {
	dir := found(t, threeHosts)
	newest, old := must(config.LoadAuthority(dir)), must(config.LoadAuthority(dir))
	joined := must(newest.Admit(config.NodeSpec{Role: config.Gateway, Host: "10.0.0.2"}))
	plan := config.Plan{Hosts: []config.Host{{Host: "10.0.0.9", Roles: []config.Role{config.Store}}}}
	for _, m := range old.Members {
		plan.Hosts = append(plan.Hosts, config.Host{Host: m.Host, Roles: []config.Role{m.Role}})
	}
	grow := func() (onNewHost int) {
		if err := old.Grow(plan); err != nil {
			t.Fatal(err)
		}
		for _, m := range old.Present() {
			if m.Host == "10.0.0.9" {
				onNewHost++
			}
		}
		return onNewHost
	}
	grow()
	old.Learn([]config.NodeRecord{joined.Record()})
	if first, second := grow(), grow(); first != 1 || second != 1 {
		t.Errorf("the new host has %d stores, and then %d", first, second)
	}
	if before := len(old.Members); must(old.Admit(config.NodeSpec{Role: config.Store, Host: "10.0.0.9"})).Removed || len(old.Members) != before+1 {
		t.Errorf("adding one more gave %+v", old.Members[before:])
	}
}

func TestGatewaysStayWithHTTPSOnceTheClusterHasMovedToIt(t *testing.T) {
	roles := []config.Role{config.Meta, config.Store, config.Store, config.Store, config.Gateway}
	plan := config.Plan{InsecureHTTP: true, Hosts: []config.Host{{Host: "10.0.0.1", Roles: roles}}}
	authority, gateway := must(config.NewAuthority(plan)), config.NodeSpec{Role: config.Gateway, Host: "10.0.0.1"}
	if must(authority.Admit(gateway)).PublicTLS {
		t.Error("a cluster with plain HTTP got a gateway with HTTPS")
	}
	plan.InsecureHTTP, plan.Hosts = false, append(plan.Hosts, config.Host{Host: "10.0.0.2", Roles: []config.Role{config.Gateway}})
	if err := authority.Grow(plan); err != nil {
		t.Fatal(err)
	}
	authority.Member("gateway-1").Removed, authority.Member("gateway-2").Removed = true, true
	if !must(authority.Admit(gateway)).PublicTLS {
		t.Error("a new gateway serves plain HTTP again")
	}
}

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

package config_test

import (
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/config"
)

const hardDisks = "  - {host: 10.0.0.1, rack: a, class: HDD, roles: [store, store, repacker]}\n"

func TestAPlanGivesStoresTheirClass(t *testing.T) {
	dir := found(t, threeHosts+hardDisks)
	for name, want := range map[string]config.Class{"store-1": "", "store-5": config.HDD, "store-6": config.HDD, "repacker-2": ""} {
		node := identity(dir, name)
		if founder := node.Cluster.Founders[node.ID-1]; node.Class != want || founder.Class != want {
			t.Errorf("%s has class %q, and %q as a founder; want %q", name, node.Class, founder.Class, want)
		}
	}

	authority := must(config.LoadAuthority(dir))
	reordered := strings.Replace(threeHosts, "hosts:\n", "hosts:\n"+strings.Replace(hardDisks, "[", "[store, ", 1), 1)
	if err := authority.Grow(must(readPlan(t, reordered))); err != nil {
		t.Fatal(err)
	}
	must(authority.Admit(config.NodeSpec{Role: config.Store, Host: "10.0.0.1"}))
	must(authority.Admit(config.NodeSpec{Role: config.Store, Host: "10.0.0.2", Class: config.HDD}))
	if added := must(authority.Save(dir)); len(added) != 3 || added[0].Class != config.HDD || added[1].Class != "" || added[2].Class != config.HDD {
		t.Errorf("added %+v", added)
	}
}

func TestAClassThatCannotBeMeantIsRefused(t *testing.T) {
	authority := must(config.LoadAuthority(found(t, threeHosts)))
	for plan, complaint := range map[string]string{
		threeHosts + "  - {host: b, class: nvme, roles: [store]}":        "neither ssd nor hdd",
		threeHosts + "  - {host: b, class: '', roles: [store]}":          "neither ssd nor hdd",
		threeHosts + "  - {host: b, class: hdd, roles: [meta]}":          "only a store",
		strings.Replace(threeHosts, "rack: a", "rack: a, class: hdd", 1): "To change a store's class",
	} {
		larger, err := readPlan(t, plan)
		if err == nil {
			err = authority.Grow(larger)
		}
		wantComplaint(t, plan, err, complaint)
	}
	_, err := authority.Admit(config.NodeSpec{Role: config.Meta, Host: "b", Class: config.HDD})
	wantComplaint(t, "a meta node", err, "only a store")
}

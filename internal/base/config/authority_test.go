package config_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/config"
)

const threeHosts = `
hosts:
  - {host: 10.0.0.1, rack: a, roles: [meta, store, gateway, gateway]}
  - {host: 10.0.0.2, roles: [meta, store, store]}
  - {host: db.example, port: 9000, roles: [meta, store, gateway, repacker]}
`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readPlan(t *testing.T, text string) (config.Plan, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "plan")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return config.ReadPlan(path)
}

func found(t *testing.T, text string) (dir string) {
	t.Helper()
	dir = t.TempDir()
	must(must(config.NewAuthority(must(readPlan(t, text)))).Save(dir))
	return dir
}

func identity(dir, name string) *config.Identity {
	return must(config.Load(config.IdentityDir(dir, name)))
}

func TestPlanPlacesNodes(t *testing.T) {
	dir := found(t, threeHosts)
	for name, want := range map[string][4]string{
		"meta-1":    {"a", "10.0.0.1:7403", "10.0.0.1:7403", "10.0.0.1:7402"},
		"gateway-1": {"a", "10.0.0.1:7406", "10.0.0.1:7406", "10.0.0.1:7400"},
		"gateway-2": {"a", "10.0.0.1:7409", "10.0.0.1:7409", "10.0.0.1:7407"},
		"store-3":   {"10.0.0.2", "10.0.0.2:7407", "10.0.0.2:7407", "10.0.0.2:7406"},
		"gateway-3": {"db.example", "db.example:9006", ":9006", ":9000"},
	} {
		node := identity(dir, name)
		if got := [4]string{node.Rack, node.Address, node.Listen, node.HTTPListen}; got != want {
			t.Errorf("%s: rack and addresses are %q, want %q", name, got, want)
		}
		if gateway := node.Role == config.Gateway; node.PublicTLS != gateway || (node.AdminToken != "") != gateway {
			t.Errorf("%s: public TLS %t, admin token %q", name, node.PublicTLS, node.AdminToken)
		}
	}
}

func TestGrowingChangesNoExistingNode(t *testing.T) {
	dir := found(t, threeHosts)
	before := identity(dir, "store-2")
	// This one has been moved to its host, and must not be founded again.
	if err := os.RemoveAll(config.IdentityDir(dir, "meta-1")); err != nil {
		t.Fatal(err)
	}
	larger := strings.Replace(threeHosts, "hosts:", "hosts:\n  - {host: 10.0.0.9, roles: [store, meta]}", 1)
	authority := must(config.LoadAuthority(dir))
	if err := authority.Grow(must(readPlan(t, larger))); err != nil {
		t.Fatal(err)
	}
	added := must(authority.Save(dir))

	if len(added) != 2 || added[0].Name != "store-5" || added[1].Name != "meta-4" || added[0].ID != 12 {
		t.Errorf("added %+v", added)
	}
	if after := identity(dir, "store-2"); !reflect.DeepEqual(after.Node, before.Node) ||
		!after.PeerTLS().Certificates[0].Leaf.Equal(before.PeerTLS().Certificates[0].Leaf) {
		t.Error("an existing identity changed")
	}
	if late := identity(dir, "meta-4"); late.Founding() || !reflect.DeepEqual(late.Cluster, before.Cluster) {
		t.Errorf("a late meta node takes itself for a founder: %+v", late.Cluster)
	}
	if _, err := config.Load(config.IdentityDir(dir, "meta-1")); err == nil {
		t.Error("an identity was issued twice")
	}
	if err := authority.Grow(must(readPlan(t, "shards: 8"+threeHosts))); err == nil {
		t.Error("the number of shards changed")
	}
}

func TestLostAuthorityOverwritesNoIdentity(t *testing.T) {
	dir := found(t, threeHosts)
	before := identity(dir, "meta-1").Cluster.ID
	if err := os.Remove(filepath.Join(dir, config.AuthorityFile)); err != nil {
		t.Fatal(err)
	}
	_, err := must(config.NewAuthority(must(readPlan(t, threeHosts)))).Save(dir)
	if err == nil || identity(dir, "meta-1").Cluster.ID != before {
		t.Errorf("a second cluster was founded over the first: %v", err)
	}
}

func TestBadPlansAreRefused(t *testing.T) {
	const good = `{"hosts": [{"host": "a", "roles": ["meta", "store", "store", "store", "gateway"]}]}`
	must(config.NewAuthority(must(readPlan(t, good))))
	for name, change := range map[string][2]string{
		"two stores":     {`"store", `, ``},
		"no meta":        {`"meta", `, ``},
		"no gateway":     {`, "gateway"`, ``},
		"unknown role":   {`"meta"`, `"meta", "cache"`},
		"unknown field":  {`"host":`, `"rak": "r", "host":`},
		"host with port": {`"a"`, `"a:1"`},
		"few metas":      {`{"hosts"`, `{"replicas": 3, "hosts"`},
		"many shards":    {`{"hosts"`, `{"shards": 4096, "hosts"`},
		"no ports left":  {`{"hosts"`, `{"port": 65530, "hosts"`},
	} {
		plan, err := readPlan(t, strings.Replace(good, change[0], change[1], 1))
		if err == nil {
			_, err = config.NewAuthority(plan)
		}
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

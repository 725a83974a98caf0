package launch

import (
	"testing"

	"fernhill.example/quarry/internal/base/config"
)

func TestAnAddedNodeListensWhereTheOthersOfItsRoleDo(t *testing.T) {
	for _, c := range []struct {
		listen   string
		insecure bool
		role     config.Role
		bind     string
		tls      bool
	}{
		{listen: "0.0.0.0:7400", role: config.Gateway, bind: "0.0.0.0", tls: true},
		{listen: "0.0.0.0:7400", insecure: true, role: config.Gateway, bind: "0.0.0.0"},
		{listen: "0.0.0.0:7400", role: config.Store, bind: loopback},
		{listen: "0.0.0.0:7400", role: config.Repacker, bind: loopback}, // The first of its role.
		{listen: "127.0.0.1:7400", role: config.Gateway, bind: loopback},
	} {
		plan, err := Options{Listen: c.listen, InsecureHTTP: c.insecure, Meta: 1, Stores: 3, Gateways: 1}.plan()
		if err != nil {
			t.Fatal(err)
		}
		authority, err := config.NewAuthority(plan)
		if err != nil {
			t.Fatal(err)
		}
		added, err := authority.Admit(config.NodeSpec{Role: c.role})
		if err != nil || added.Bind != c.bind || added.PublicTLS != c.tls {
			t.Errorf("%+v: the new node binds %q, with TLS %t: %v", c, added.Bind, added.PublicTLS, err)
		}
	}
}

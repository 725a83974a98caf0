package launch

import (
	"crypto/tls"
	"net"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/test/knownbug"
)

func TestClientsRefuseARemovedGatewaysCertificate(t *testing.T) {
	knownbug.Open(t, "removed-gateway-passes-for-its-host")
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	roles := []config.Role{config.Meta, config.Store, config.Store, config.Store, config.Gateway, config.Gateway, config.Repacker}
	authority, err := config.NewAuthority(config.Plan{Hosts: []config.Host{{Host: "10.0.0.1", Roles: roles}}})
	must(err)
	dir := t.TempDir()
	_, err = authority.Save(dir)
	must(err)
	stolen, err := config.Load(config.IdentityDir(dir, "gateway-2"))
	must(err)
	authority.Member("gateway-2").Removed = true
	trust, err := Describe(authority).TLSConfig()
	must(err)
	trust.ServerName = "10.0.0.1"

	near, far := net.Pipe()
	defer near.Close()
	go func() { _ = tls.Server(far, stolen.PublicTLSConfig()).HandshakeContext(t.Context()) }()
	if tls.Client(near, trust).HandshakeContext(t.Context()) == nil {
		t.Error("a client with the newest clients.json takes the thief for the cluster")
	}
}

package launch

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

// afterRemovalOfGateway2 returns the folder of a cluster whose two gateways shared a host.
func afterRemovalOfGateway2(t *testing.T) (dir string, authority *config.Authority) {
	roles := []config.Role{config.Meta, config.Store, config.Store, config.Store, config.Gateway, config.Gateway, config.Repacker}
	authority, err := config.NewAuthority(config.Plan{Hosts: []config.Host{{Host: "10.0.0.1", Roles: roles}}})
	if err != nil {
		t.Fatal(err)
	}
	dir = t.TempDir()
	if _, err = authority.Save(dir); err != nil {
		t.Fatal(err)
	}
	authority.Member("gateway-2").Removed = true
	if err := WriteDescription(dir, Describe(authority)); err != nil {
		t.Fatal(err)
	}
	return dir, authority
}

// trusts reports whether a client sends a request to whoever has a gateway's identity.
func trusts(t *testing.T, trust *tls.Config, dir, gateway string) bool {
	identity, err := config.Load(config.IdentityDir(dir, gateway))
	if err != nil {
		t.Fatal(err)
	}
	return trustsServer(trust, identity.PublicTLSConfig())
}

func trustsServer(trust, served *tls.Config) bool {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS, server.Config.ErrorLog = served, log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	trust.ServerName = "10.0.0.1"
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: trust}}).Get(server.URL)
	return err == nil && response.Body.Close() == nil
}

func TestClientsRefuseARemovedGatewaysCertificate(t *testing.T) {
	dir, authority := afterRemovalOfGateway2(t)
	transport, err := newAuthorityTransport(authority, authority.CA, nil)
	if err != nil {
		t.Fatal(err)
	}
	configs := map[string]*tls.Config{config.AuthorityFile: transport.(authorityTransport).next.(*http.Transport).TLSClientConfig}
	for _, file := range []string{ClusterFile, ClientsFile} {
		cluster, err := client.LoadCluster(filepath.Join(dir, file))
		if err != nil {
			t.Fatal(err)
		}
		if configs[file], err = cluster.TLSConfig(); err != nil {
			t.Fatal(err)
		}
	}
	for file, trust := range configs {
		if member, thief := trusts(t, trust, dir, "gateway-1"), trusts(t, trust, dir, "gateway-2"); !member || thief {
			t.Errorf("a client with the newest %s trusts the member: %v, and the thief: %v", file, member, thief)
		}
	}
}

// That is all that curl and S3 tools are given.
func TestAClientWithOnlyTheCARefusesARemovedGatewaysCertificate(t *testing.T) {
	dir, authority := afterRemovalOfGateway2(t)
	trust, err := client.Cluster{CA: Describe(authority).CA}.TLSConfig()
	if err != nil {
		t.Fatal(err)
	}
	if trusts(t, trust, dir, "gateway-2") {
		t.Error("a client with the newest CA takes the thief for the cluster")
	}
}

package launch

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func trustOnly(t *testing.T, ca string) *tls.Config {
	trust, err := client.Cluster{CA: ca}.TLSConfig()
	must(t, err)
	return trust
}

func load(t *testing.T, dir, file string) client.Cluster {
	cluster, err := client.LoadCluster(filepath.Join(dir, file))
	must(t, err)
	return cluster
}

func addGateway(t *testing.T, dir string, authority *config.Authority) {
	_, err := authority.Admit(config.NodeSpec{Role: config.Gateway})
	must(t, err)
	_, err = authority.Save(dir)
	must(t, err)
}

func TestTheCARefusesARemovedGatewaysCertificateAsANode(t *testing.T) {
	dir, authority := afterRemovalOfGateway2(t)
	stolen, err := config.Load(config.IdentityDir(dir, "gateway-2"))
	must(t, err)
	if trustsServer(trustOnly(t, Describe(authority).CA), &tls.Config{Certificates: stolen.PeerTLS().Certificates, MinVersion: tls.VersionTLS12}) {
		t.Error("the thief passes with the identity's other certificate")
	}
}

func TestTheCAChangesOnlyWithARemoval(t *testing.T) {
	dir, authority := afterRemovalOfGateway2(t)
	before := Describe(authority).CA
	addGateway(t, dir, authority)
	if Describe(authority).CA != before || !trusts(t, trustOnly(t, before), dir, "gateway-3") || !trusts(t, trustOnly(t, authority.CA), dir, "gateway-3") {
		t.Error("clients need another CA for a new gateway")
	}
}

func TestAnEditedDescriptionGetsTheNewCABesideTheOperators(t *testing.T) {
	dir, authority := afterRemovalOfGateway2(t)
	_, operators := afterRemovalOfGateway2(t)
	edited := Describe(authority)
	edited.Gateways, edited.CA = []string{"https://balancer.example"}, strings.ReplaceAll(authority.CA, "\n", "\r\n")+operators.CA
	must(t, WriteDescription(dir, edited))
	must(t, rewriteDescription(filepath.Join(dir, ClusterFile), authority, Describe(authority)))
	for _, file := range []string{ClusterFile, ClientsFile} {
		ca := load(t, dir, file).CA
		if !strings.HasSuffix(ca, operators.CA) || trusts(t, trustOnly(t, ca), dir, "gateway-2") || !trusts(t, trustOnly(t, ca), dir, "gateway-1") {
			t.Errorf("%s has the CAs %s", file, ca)
		}
	}
}

func TestGatewaysOfAnEarlierReleaseAreTrustedUntilAllAreReplaced(t *testing.T) {
	dir, authority := afterRemovalOfGateway2(t)
	for _, name := range []string{"gateway-1", "gateway-2"} {
		authority.Member(name).HTTPSCertificate = false
		must(t, os.Remove(filepath.Join(config.IdentityDir(dir, name), "https.crt")))
	}
	if !trusts(t, trustOnly(t, Describe(authority).CA), dir, "gateway-1") {
		t.Error("clients refuse a member")
	}
	addGateway(t, dir, authority)
	authority.Member("gateway-1").Removed = true
	for _, writer := range []string{"the authority", "an old copy of it"} {
		must(t, rewriteDescription(filepath.Join(dir, ClusterFile), authority, Describe(authority)))
		for name, member := range map[string]bool{"gateway-1": false, "gateway-2": false, "gateway-3": true} {
			if trusts(t, trustOnly(t, load(t, dir, ClientsFile).CA), dir, name) != member {
				t.Errorf("the CA that %s wrote is wrong about %s", writer, name)
			}
		}
		authority.Member("gateway-3").HTTPSCertificate = false
	}
}

package lifecycle_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// operatorCertificate returns a certificate for media.example.com and some addresses, and its key, as a Windows editor saves them.
func operatorCertificate(t *testing.T, serial int64, addresses ...net.IP) (chain, key []byte) {
	private, keyErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), DNSNames: []string{"media.example.com"}, IPAddresses: addresses, NotAfter: time.Now().Add(time.Hour)}
	chain, chainErr := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err := errors.Join(keyErr, chainErr, err); err != nil {
		t.Fatal(err)
	}
	saved := func(kind string, content []byte) []byte {
		return []byte("\ufeff" + strings.ReplaceAll(string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content})), "\n", "\r\n"))
	}
	return saved("CERTIFICATE", chain), saved("PRIVATE KEY", key)
}

func TestAGatewayServesItsOperatorsCertificateAndReloadsIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Deploy(t, "{host: 127.0.0.1, bind: LOCALHOST, roles: [meta, store, store, store, gateway]}")
	gateway, dir := cluster.Node("gateway-1"), t.TempDir()
	save := func(name string, content []byte) string {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	serves := func(name string, roots *x509.CertPool) error {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(cluster.Gateways[0], "https://"), &tls.Config{ServerName: name, RootCAs: roots})
		if err != nil {
			return fmt.Errorf("as %s: %w", name, err)
		}
		return conn.Close()
	}
	awaitServed := func(name string, chain []byte) {
		t.Helper()
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(chain[len("\ufeff"):])
		testcluster.Eventually(t, testcluster.Timeout, func() error { return serves(name, roots) })
	}
	first, firstKey := operatorCertificate(t, 1)
	second, secondKey := operatorCertificate(t, 2, net.IPv4(127, 0, 0, 1))

	gateway.Kill(t)
	gateway.Argv = append(gateway.Argv, "--tls-cert", save("chain.pem", first), "--tls-key", save("key.pem", secondKey))
	if refused := testcluster.Invoke(t, gateway.Argv[1:]...); refused.Succeeds() || !strings.Contains(refused.Output(), "key.pem must be a certificate and its") {
		t.Fatal("with another certificate's key:", refused.Output())
	}
	save("key.pem", firstKey)
	gateway.Restart(t)
	awaitServed("media.example.com", first)
	if err := serves("127.0.0.1", cluster.TLS().RootCAs); err != nil {
		t.Error("a name that only the cluster's certificate has:", err)
	}

	save("chain.pem", second)
	time.Sleep(1500 * time.Millisecond) // The gateway reads the half of a renewal.
	awaitServed("media.example.com", first)
	save("key.pem", secondKey)
	awaitServed("media.example.com", second)
	awaitServed("127.0.0.1", second)
	cluster.Invoke(t, "ls", "default/").Must(t) // It trusts only the cluster's CA, under a name that both certificates have.
}

package lifecycle_test

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/test/testcluster"
)

func TestOpenSSLRefusesARemovedGatewayWithTheNewCA(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("it needs openssl")
	}
	t.Parallel()
	cluster := testcluster.Deploy(t, "{host: 127.0.0.1, bind: 0.0.0.0, roles: [meta, store, store, store, gateway, gateway]}")
	stolen, err := config.Load(filepath.Join(filepath.Dir(cluster.Node("gateway-2").Dir), "identity"))
	if err != nil {
		t.Fatal(err)
	}
	thief := httptest.NewUnstartedServer(http.NotFoundHandler())
	thief.TLS, thief.Config.ErrorLog = stolen.PublicTLSConfig(), log.New(io.Discard, "", 0)
	thief.StartTLS()
	defer thief.Close()

	cluster.Invoke(t, "node", "remove", "gateway-2").Must(t)
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	clients, err := client.LoadCluster(filepath.Join(cluster.Dir, "clients.json"))
	if err == nil {
		err = os.WriteFile(caFile, []byte(clients.CA), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	for url, verdict := range map[string]string{clients.Gateways[0]: "Verification: OK", thief.URL: "Verification error: excluded subtree violation"} {
		// The verdict is in its output, whatever the exit code.
		output, _ := exec.CommandContext(t.Context(), "openssl", "s_client", "-CAfile", caFile, "-connect", strings.TrimPrefix(url, "https://")).CombinedOutput()
		if !strings.Contains(string(output), verdict) {
			t.Errorf("openssl does not say %q of %s: %s", verdict, url, output)
		}
	}
}

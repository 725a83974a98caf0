package lifecycle_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/test/testcluster"
)

func TestUpStartsNodesThatAnOldAuthorityLacks(t *testing.T) {
	cluster := start(t, testcluster.Options{Shards: 1, Gateways: 1})
	path := filepath.Join(cluster.Dir, config.AuthorityFile)
	old, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	cluster.ChangeNodes(t, "add", "gateway")
	cluster.Stop(t, syscall.SIGTERM)
	if err := os.WriteFile(path, old, 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.Up(t)
	description, err := client.LoadCluster(filepath.Join(cluster.Dir, "cluster.json"))
	if !slices.ContainsFunc(description.Nodes, func(n client.Node) bool { return n.Name == "gateway-2" && n.PID != 0 }) {
		t.Fatalf("gateway-2 was not started: %v, %v", description.Nodes, err)
	}
	cluster.Admin(1).Do(t, "GET", "/v1/nodes", nil).Want(t, 200)
}

func TestInitNamesTheGatewaysThatLackNewAliases(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(http.NotFoundHandler())
	defer gateway.Close()
	plan, out := filepath.Join(t.TempDir(), "plan.yaml"), t.TempDir()
	for _, step := range []struct {
		aliases string
		advised bool
	}{{"a.example", false}, {"a.example, b.example", true}, {"b.example, a.example", false}} {
		text := "port: " + strings.TrimPrefix(gateway.URL, "http://127.0.0.1:") + "\naliases: [" + step.aliases + "]\nhosts: [{host: 127.0.0.1, roles: [meta, store, store, store, gateway]}]\n"
		if err := os.WriteFile(plan, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		command := testcluster.Invoke(t, "init", plan, "--out", out)
		if command.Must(t); strings.Contains(command.Output(), `"quarry node replace" for each of gateway-1`) != step.advised {
			t.Errorf("with the aliases %s it says: %s", step.aliases, command.Output())
		}
	}
}

func TestTheOnlyGatewayIsReplacedThoughItEndsMeanwhile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Deploy(t, "{host: 127.0.0.1, roles: [meta, store, store, store, gateway]}")
	replace := cluster.Invoke(t, "node", "replace", "gateway-1")
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if replace.Output() == "" {
			return errors.New("the command has not said where to move the identity")
		}
		return nil
	})
	cluster.Node("gateway-1").Stop(t)
	cluster.StartNew(t)
	replace.Must(t)
}

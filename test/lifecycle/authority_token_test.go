package lifecycle_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/test/testcluster"
)

func changeAuthorityToken(t *testing.T, cluster *testcluster.Cluster) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("the runbook's steps need openssl")
	}
	runbook, err := os.ReadFile("../../docs/operations.md")
	steps := regexp.MustCompile(`(?s)### Change the authority_token.*?\n\n(    .*?)\n\n`).FindSubmatch(runbook)
	if steps == nil {
		t.Fatal("the runbook lacks the steps:", err)
	}
	shell := exec.CommandContext(t.Context(), "sh", "-ec", string(steps[1]))
	shell.Dir = cluster.Dir
	if output, err := shell.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestTheRunbookEndsTheAuthorityToken(t *testing.T) {
	cluster := start(t, testcluster.Options{Gateways: 2})
	load := func() *config.Authority {
		authority, err := config.LoadAuthority(cluster.Dir)
		if err != nil {
			t.Fatal(err)
		}
		return authority
	}
	old := load()
	changeAuthorityToken(t, cluster)
	changed := load()
	for i, name := range []string{"gateway-1", "gateway-2"} {
		cluster.Node(name).Stop(t)
		cluster.Node(name).Restart(t)
		ask := func(token string) (testcluster.Answer, error) {
			return testcluster.Endpoint{URL: cluster.Gateways[i], Token: token}.Try(t.Context(), "GET", "/v1/records", nil)
		}
		testcluster.Eventually(t, time.Minute, func() error { _, err := ask(changed.AuthorityToken); return err })
		for token, status := range map[string]int{
			old.AuthorityToken: 401, old.AuthorityTokenFor(name): 401, changed.AuthorityToken: 200, changed.AuthorityTokenFor(name): 200,
		} {
			testcluster.Endpoint{URL: cluster.Gateways[i], Token: token}.Do(t, "GET", "/v1/records", nil).Want(t, status)
		}
	}
	if changed.AuthorityToken == old.AuthorityToken || changed.AuthorityTokenHash != config.HashToken(changed.AuthorityToken) {
		t.Error("a gateway that is added later would take the old token")
	}
}

func TestAGatewayOnAnOldIdentityLocksNoOperatorOut(t *testing.T) {
	cluster := start(t, testcluster.Options{Shards: 1, Gateways: 1})
	settings, gateway := filepath.Join(config.IdentityDir(cluster.Dir, "gateway-1"), "node.json"), cluster.Node("gateway-1")
	old, err := os.ReadFile(settings)
	if err != nil {
		t.Fatal(err)
	}
	changeAuthorityToken(t, cluster)
	// The tool that restores it writes no space after a colon.
	if err := os.WriteFile(settings, []byte(strings.ReplaceAll(string(old), `": `, `":`)), 0o600); err != nil {
		t.Fatal(err)
	}
	if refused := testcluster.Invoke(t, "--cluster", cluster.Dir, "key", "rotate", "s3"); refused.Succeeds() || !strings.Contains(refused.Output(), "once more") {
		t.Fatalf("the rotation says: %s", refused.Output())
	}
	changeAuthorityToken(t, cluster)
	gateway.Stop(t)
	gateway.Restart(t)
	cluster.WaitStatus(t, "healthy", func(status testcluster.Status) bool { return status.Healthy })
	testcluster.Invoke(t, "--cluster", cluster.Dir, "key", "rotate", "s3").Must(t)
}

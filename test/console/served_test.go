// Package console_test tries the web console on real clusters. The tests in a browser
// need Chromium, and so the build tag "tools".
package console_test

import (
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

var shared = &testcluster.Shared{}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

func TestGatewaysAloneServeThePage(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	for _, node := range cluster.Nodes {
		page := node.Endpoint().Do(t, "GET", "/console/", nil)
		if node.Role != "gateway" {
			page.Want(t, 404)
			continue
		}
		if policy := page.Want(t, 200).Header.Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") {
			t.Errorf("its policy is %q", policy)
		}
	}
}

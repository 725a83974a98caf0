package lifecycle_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// The operator extends the plan and runs "quarry init" again, while authority.json is in its safe place.
func TestInitFoundsNoSecondClusterOverALiveOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Deploy(t, "{host: 127.0.0.1, roles: [meta, store, store, store, gateway]}")
	if err := os.Rename(filepath.Join(cluster.Dir, "authority.json"), filepath.Join(t.TempDir(), "authority.json")); err != nil {
		t.Fatal(err)
	}
	adminToken := func() string {
		var described testcluster.Cluster
		content, err := os.ReadFile(filepath.Join(cluster.Dir, "cluster.json"))
		if err == nil {
			err = json.Unmarshal(content, &described)
		}
		if err != nil {
			t.Fatal(err)
		}
		return described.AdminToken
	}
	before := adminToken()
	again := cluster.Init(t, "{host: 127.0.0.1, roles: [meta, store, store, store, gateway, store]}")
	if !again.EndsWithin(testcluster.Timeout) {
		t.Fatal("quarry init does not end")
	}
	if adminToken() != before {
		t.Fatalf("quarry init has written another cluster's cluster.json over that of the running one: %s", again.Output())
	}
}

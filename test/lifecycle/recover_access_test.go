package lifecycle_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// Only the meta nodes' folders go back. Every identity knows of the revocation, the rotation and the removal.
func TestRecoverLetsNobodyBackIn(t *testing.T) {
	knownbug.Open(t, "recover-revives-revoked-access")
	cluster := startPaused(t, testcluster.Options{Gateways: 2})
	cluster.File(t, "private").Put([]byte("private"))
	var key struct{ ID, Token string }
	cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "leaked", "right": "write"}`)).Want(t, 200).Decode(t, &key)
	oldAdmin, removed := cluster.AdminToken, steal(t, cluster, "gateway-2")
	cluster.Stop(t, syscall.SIGTERM)
	old := copyMetas(t, cluster)

	cluster.Up(t)
	cluster.Admin(0).Do(t, "DELETE", "/v1/keys/"+key.ID, nil).Want(t, 204)
	cluster.ChangeNodes(t, "remove", "gateway-2")
	if output, err := exec.CommandContext(t.Context(), testcluster.Binary(t), "--cluster", cluster.Dir, "key", "rotate", "admin_token").CombinedOutput(); err != nil {
		t.Fatalf("quarry key rotate: %v: %s", err, output)
	}
	var now testcluster.Cluster
	if description, err := os.ReadFile(filepath.Join(cluster.Dir, "cluster.json")); err != nil || json.Unmarshal(description, &now) != nil {
		t.Fatal(err)
	}
	cluster.AdminToken, cluster.Gateways = now.AdminToken, now.Gateways
	for _, node := range cluster.Nodes {
		awaitKeptRemoval(t, cluster, node, "gateway-2")
	}
	time.Sleep(2 * time.Second)
	wantShutOut := func(when string) {
		as := func(token string) testcluster.Endpoint {
			return testcluster.Endpoint{URL: cluster.Gateways[0], Token: token}
		}
		if got := as(key.Token).Do(t, "GET", testcluster.FilePath("private"), nil); got.Status != 401 {
			t.Errorf("%s, the revoked key: %v", when, got)
		}
		if got := as(oldAdmin).Do(t, "POST", "/v1/keys", []byte(`{"name": "another", "right": "admin"}`)); got.Status != 401 {
			t.Errorf("%s, the ended admin token asks for a new admin key: %d", when, got.Status)
		}
		if got := as(now.AdminToken).Do(t, "GET", "/v1/keys", nil); got.Status != 200 {
			t.Errorf("%s, the admin token of cluster.json: %v", when, got)
		}
		if err := removed.call("store-1", "store.List", &store.ListRequest{}, &store.CopyInfoList{}); rpc.ReasonOf(err) != rpc.Removed {
			t.Errorf("%s, a store answers the removed gateway's certificate with: %v", when, err)
		}
	}
	wantShutOut("before the recovery") // The control.
	cluster.Stop(t, syscall.SIGTERM)

	restoreMetas(t, cluster, old)
	for _, node := range cluster.Nodes {
		node.Restart(t)
	}
	cluster.WaitStatus(t, "outdated metadata", func(s testcluster.Status) bool { return s.OutdatedGroups == 5 })
	output, err := quarryRecover(t, cluster, "--accept-loss")
	t.Logf("quarry recover: %v: %s", err, output)
	time.Sleep(10 * time.Second)
	wantShutOut("after the recovery")
}

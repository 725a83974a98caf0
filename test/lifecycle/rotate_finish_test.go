package lifecycle_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestFinishingARotationEndsTheOldTokenAfterClusterJSONWasMadeAnew(t *testing.T) {
	cluster := start(t, testcluster.Options{Gateways: 1})
	copyOfClientsJSON := func() string {
		path := filepath.Join(t.TempDir(), "clients.json")
		content, err := os.ReadFile(filepath.Join(cluster.Dir, "clients.json"))
		if err == nil {
			err = os.WriteFile(path, content, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		return path
	}
	leaked := copyOfClientsJSON()
	testcluster.Invoke(t, "--cluster", cluster.Dir, "key", "rotate", "token", "--keep-old").Must(t)
	handedOut := copyOfClientsJSON()

	cluster.Stop(t, syscall.SIGTERM)
	if err := os.Remove(filepath.Join(cluster.Dir, "cluster.json")); err != nil {
		t.Fatal(err)
	}
	cluster.Up(t)
	if !testcluster.Invoke(t, "--cluster", cluster.Dir, "key", "rotate", "token", "--finish").Succeeds() {
		return // A refusal misleads nobody.
	}
	time.Sleep(2 * time.Second)
	if testcluster.Invoke(t, "--cluster", leaked, "ls", "default").Succeeds() {
		t.Error("the old token still works after --finish")
	}
	if list := testcluster.Invoke(t, "--cluster", handedOut, "ls", "default"); !list.Succeeds() {
		t.Errorf("the new token, which the clients have, no longer works: %s", list.Output())
	}
}

package lifecycle_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/test/testcluster"
)

// The network splits: the root group is on one side, and a gateway with the replicas of some shards on the other.
// The two sides never run at the same time here, which is what a split comes to. Only the stores are on both.
func TestARotatedKeyEndsOnAGatewayThatIsCutOff(t *testing.T) {
	const files = 24
	cluster := start(t, testcluster.Options{Meta: 6, Shards: 6, Gateways: 2})
	for i := range files {
		cluster.File(t, fmt.Sprint(i)).Put(nil)
	}
	far := []*testcluster.Node{cluster.Node("gateway-2"), cluster.Node("meta-4"), cluster.Node("meta-5"), cluster.Node("meta-6")}
	testcluster.PauseTogether(t, far...)
	time.Sleep(16 * time.Second) // Their connections are closed meanwhile.
	// The operator's file does not even list the gateway.
	operators := filepath.Join(t.TempDir(), "cluster.json")
	description, err := client.LoadCluster(filepath.Join(cluster.Dir, "cluster.json"))
	if err == nil {
		description.Gateways = description.Gateways[:1]
		err = config.WriteJSON(operators, description)
	}
	if err != nil {
		t.Fatal(err)
	}
	rotation := testcluster.Invoke(t, "--cluster", operators, "key", "rotate", "token", "admin_token")
	if rotation.Succeeds() || !strings.Contains(rotation.Output(), "gateway-2 has not confirmed") || strings.Contains(rotation.Output(), "have ended") {
		t.Errorf("quarry key rotate must fail, and name the gateway: %s", rotation.Output())
	}
	time.Sleep(3 * time.Second)
	cluster.File(t, "0").Do("GET", "", nil).Want(t, 401) // The control: the first gateway refuses the old token.

	for _, name := range []string{"meta-1", "meta-2", "meta-3", "gateway-1"} {
		cluster.Node(name).Kill(t)
	}
	for _, node := range far {
		if !node.Running() {
			t.Fatal("a node has ended while it was paused, as happens when the shell that started the test exits")
		}
		node.Resume(t)
	}
	status := func(method, name string) int {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		answer, _ := cluster.Gateway(1).Try(ctx, method, testcluster.FilePath(name), nil)
		return answer.Status
	}
	testcluster.Eventually(t, 25*time.Second, func() error {
		if got := status("HEAD", "0"); got != 401 {
			return fmt.Errorf("the ended token gets %d", got)
		}
		return nil
	})
	for i := range files {
		if got := status("DELETE", fmt.Sprint(i)); got == 204 {
			t.Errorf("the ended token deleted file %d", i)
		}
	}
}

package lifecycle_test

import (
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// The drained store is needed again, because another one has died since.
func TestARemovalThatIsRefusedEndsOrSaysWhy(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 4, Gateways: 1})
	cluster.File(t, "log").Append([]byte("line\n"))
	cluster.ChangeNodes(t, "drain", "store-4")
	cluster.Node("store-1").Kill(t)
	cluster.WaitStatus(t, "store-1 is down", func(status testcluster.Status) bool { return !status.Node("store-1").Up })
	time.Sleep(10 * time.Second) // Until the roster has it as down too.
	remove := testcluster.Invoke(t, "--cluster", cluster.Dir, "node", "remove", "store-4")
	if !remove.EndsWithin(20*time.Second) && !strings.Contains(remove.Output(), "undrain") {
		t.Fatalf("after 20 s, quarry node remove still runs and has printed %q, while the API answers %v",
			remove.Output(), cluster.Admin(0).Do(t, "DELETE", "/v1/nodes/store-4", nil))
	}
}

package lifecycle_test

import (
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// A removal through the API does not reach authority.json.
func TestUpBringsAClusterBackWithoutARemovedGateway(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	cluster.File(t, "log").Append([]byte("line\n"))
	cluster.ChangeNodes(t, "drain", "gateway-2")
	if answer := cluster.Admin(0).Do(t, "DELETE", "/v1/nodes/gateway-2", nil); answer.Status >= 300 {
		t.Fatal(answer)
	}
	time.Sleep(5 * time.Second) // Every node hears of it.
	cluster.WaitStatus(t, "healthy", func(status testcluster.Status) bool { return status.Healthy })
	cluster.Stop(t, syscall.SIGTERM)
	cluster.Up(t)
	cluster.File(t, "log").WantContent([]byte("line\n"))
}

package lifecycle_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestAReplacementTakesACorrectedHost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Deploy(t, "{host: 127.0.0.1, roles: [meta, store, store, store, gateway]}")
	// No node is started on either host, so the command is interrupted once it has issued an identity.
	interruptedReplace := func(host string) {
		replace := cluster.Invoke(t, "node", "replace", "store-2", "--host", host)
		defer replace.Kill(t)
		testcluster.Eventually(t, 30*time.Second, func() error {
			authority, err := os.ReadFile(filepath.Join(cluster.Dir, "authority.json"))
			if err == nil && (!bytes.Contains(authority, []byte(`"`+host+`"`)) || replace.Output() == "") {
				err = fmt.Errorf("quarry node replace has issued no identity for %s, and says: %s", host, replace.Output())
			}
			return err
		})
	}
	interruptedReplace("127.0.0.66") // A typing error.

	cluster.Invoke(t, "node", "remove", "store-4").EndsWithin(testcluster.Timeout)
	interruptedReplace("127.0.0.6")
	interruptedReplace("127.0.0.7") // This time without a removal.
	if described, err := os.ReadFile(filepath.Join(cluster.Dir, "cluster.json")); err != nil || bytes.Contains(described, []byte("127.0.0.66")) {
		t.Fatalf("cluster.json still has a node that was taken back: %s, %v", described, err)
	}
}

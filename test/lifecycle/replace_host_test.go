package lifecycle_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

func TestAReplacementTakesACorrectedHost(t *testing.T) {
	knownbug.Open(t, "replace-cannot-correct-its-host")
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

	// The removal of the node that never ran may be refused.
	cluster.Invoke(t, "node", "remove", "store-4").EndsWithin(testcluster.Timeout)
	interruptedReplace("127.0.0.6")
}

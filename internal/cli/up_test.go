package cli_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestUpRefusesFlagsThatDoNotFitAUsedFolder(t *testing.T) {
	t.Parallel()
	fitting := []string{"--racks=9", "--hard-disks=0", "--replicas=1", "--alias=a.test", "--s3-domain=s3.test", "--insecure-http"}
	cluster := testcluster.Start(t, testcluster.Options{Meta: 1, Stores: 3, Shards: 2, Gateways: 1, Repackers: 1, Flags: fitting})
	cluster.ChangeNodes(t, "add", "store")
	cluster.Stop(t, syscall.SIGTERM)
	port := cluster.Gateways[0][strings.LastIndex(cluster.Gateways[0], ":"):]
	for _, flag := range []string{
		"--listen=127.0.0.2" + port, "--listen=127.0.0.1:9", "--meta=3", "--store=5", "--hard-disks=1", "--gateways=2", "--repackers=0",
		"--shards=3", "--replicas=3", "--racks=2", "--expiry-granularity=7s", "--s3-domain=other.test", "--alias=b.test", "--https",
	} {
		name, _, _ := strings.Cut(flag, "=")
		up := testcluster.Invoke(t, "up", "--dir", cluster.Dir, flag)
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if !strings.Contains(up.Output(), "flags cannot change: "+name+" is ") {
				return fmt.Errorf("%s: %s", flag, up.Output())
			}
			return nil
		})
		if up.Succeeds() {
			t.Error(flag, "exits with 0")
		}
	}
	cluster.Up(t) // With the flags of its founding, though it has gained a store.
}

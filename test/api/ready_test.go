package api_test

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestAGatewayIsReadyOnlyWhileItCanServe(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 1, Shards: 2})
	await := func(status int) {
		for _, port := range []testcluster.Endpoint{{URL: cluster.Gateways[0]}, {URL: cluster.S3.Endpoint}} {
			testcluster.Eventually(t, testcluster.Timeout, func() error {
				if got := port.Do(t, "GET", "/readyz", nil); got.Status != status {
					return fmt.Errorf("%v, want %d", got, status)
				}
				return nil
			})
		}
		cluster.Gateway(0).Do(t, "GET", "/healthz", nil).Want(t, 200)
	}
	await(200)
	majority := cluster.Role("meta")[1:]
	for _, node := range majority {
		node.Kill(t)
	}
	await(503)
	for _, node := range majority {
		node.Restart(t)
	}
	await(200)
}

func TestAStoppingGatewaySaysSoBeforeItClosesItsPorts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 1, Shards: 2})
	gateway, node := cluster.Gateway(0), cluster.Node("gateway-1")
	gateway.Do(t, "GET", "/readyz", nil)
	if err := syscall.Kill(node.PID(), syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	for !bytes.Contains(gateway.Do(t, "GET", "/readyz", nil, "Connection: close").Body, []byte("stopping")) {
		time.Sleep(10 * time.Millisecond)
	}
	gateway.Do(t, "GET", "/healthz", nil, "Connection: close").Want(t, 200)
	node.Stop(t)
}

//go:build tools

package shippers_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// pipeline is the rest of the Collector's settings. It serves nothing but its receiver.
const pipeline = `
receivers:
  otlp: {protocols: {http: {endpoint: %q, logs_url_path: /v1/ingest/otel/v1/logs}}}
service:
  telemetry: {metrics: {level: none}}
  pipelines:
    logs: {receivers: [otlp], exporters: [otlp_http]}
`

// The SDK's exporter feeds it, and takes it for a gateway.
func TestTheCollectorStoresEachLineOnceThroughFailures(t *testing.T) {
	const written = 3000
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 2})
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/collector", nil).Want(t, 200)
	receiver := cluster.SpareAddress()
	through := newBalancer(t, cluster.Gateways)
	collector := kind{
		name: "collector", heading: "The OpenTelemetry Collector", field: "body", readsInput: true,
		command: func(t *testing.T, folder, recipe string) *exec.Cmd {
			return exec.CommandContext(t.Context(), installed(t, "collector"), "--config", writeSettings(t, folder, recipe+fmt.Sprintf(pipeline, receiver)))
		},
	}.start(t, through, cluster.Token)
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		connection, err := net.Dial("tcp", receiver)
		if err == nil {
			err = connection.Close()
		}
		return err
	})
	sdk := kinds[0].start(t, &balancer{url: "http://" + receiver}, cluster.Token)

	through.breaks.Store(1)
	through.losesAnswer.Store(true)
	sdk.write(t, 0, written/2)
	collector.awaitStored(t, cluster, written/2)
	cluster.Node("gateway-2").Kill(t)
	sdk.write(t, written/2, written)
	collector.awaitStored(t, cluster, written)
	testcluster.Eventually(t, 2*testcluster.Timeout, func() error {
		taken := map[uint32]int{}
		for _, r := range through.sent() {
			if r.status == http.StatusOK {
				if taken[r.sum]++; taken[r.sum] > 1 {
					return nil
				}
			}
		}
		return errors.New("the batch whose answer was lost has not been repeated")
	})
	if stored := storedNumbers(t, cluster.Gateway(0), collector); len(stored) != written {
		t.Errorf("it has stored %d lines for %d", len(stored), written)
	}
}

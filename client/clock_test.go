package client_test

import (
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

func TestAGatewaysOwnClockIsNotTheClusters(t *testing.T) {
	cluster := sharedCluster(t)
	gateway := script(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) })
	if told := must(connect(t, client.Cluster{Gateways: []string{gateway.URL}, AdminToken: "a"}, client.Options{}).Time(t.Context())); !told.IsZero() {
		t.Errorf("a Date has passed for the cluster's time: %v", told)
	}
	if told := must(connect(t, cluster, client.Options{}).Time(t.Context())); time.Since(told).Abs() > time.Hour {
		t.Errorf("the cluster tells %v", told)
	}
}

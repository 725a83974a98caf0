package api_test

import (
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func strangers(gateway testcluster.Endpoint) (all []testcluster.Endpoint) {
	for _, token := range []string{"", "wrong", gateway.Token[:len(gateway.Token)-1], gateway.Token + "x"} {
		all = append(all, testcluster.Endpoint{URL: gateway.URL, Token: token})
	}
	return all
}

func TestFilesNeedAToken(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(tenBytes)
	for _, stranger := range strangers(file.Gateway) {
		for _, w := range writes {
			w.send(file.Via(stranger)).WantError(t, 401, "unauthorized")
		}
		for _, target := range []string{file.Path(), file.Path() + "?layout", file.Path() + "?follow&from=0", "/v1/files/default/?list", "/v1/files/no-bucket/key"} {
			stranger.Do(t, "GET", target, nil).WantError(t, 401, "unauthorized")
		}
	}
	file.Do("GET", "", nil, "Authorization: Basic "+file.Gateway.Token).WantError(t, 401, "unauthorized")
	wantUntouched(file, before)
}

func TestTheClusterNeedsTheAdminToken(t *testing.T) {
	file, _ := begin(t)
	for _, request := range []string{"GET /v1/status", "POST /v1/fsck", "POST /v1/repack/pause", "POST /v1/repack/resume", "PUT /v1/buckets/forbidden"} {
		method, target, _ := strings.Cut(request, " ")
		file.Gateway.Do(t, method, target, nil).WantError(t, 403, "forbidden")
		for _, stranger := range strangers(shared.Get(t).Admin(0)) {
			stranger.Do(t, method, target, nil).WantError(t, 401, "unauthorized")
		}
	}
	file.Gateway.Do(t, "PUT", "/v1/files/forbidden/key", nil).WantError(t, 404, "no_such_bucket")
}

func TestEveryNodeServesHealthAndMetrics(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	cluster.WaitHealthy(t)
	for _, node := range cluster.Nodes {
		metrics := string(node.Endpoint().Do(t, "GET", "/metrics", nil).Want(t, 200).Body)
		if !strings.Contains(metrics, "# TYPE ") || strings.Contains(metrics, cluster.Token) {
			t.Errorf("%s: %.300s", node.Name, metrics)
		}
	}
}

func TestStatusNamesEveryNode(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	status := cluster.WaitHealthy(t)
	leads := 0
	for _, node := range cluster.Nodes {
		line := status.Node(node.Name)
		if !line.Up || line.Role != node.Role || line.MemoryBytes == 0 || line.Leads != 0 && node.Role != "meta" {
			t.Errorf("%s: %+v", node.Name, line)
		}
		leads += line.Leads
	}
	if len(status.Nodes) != len(cluster.Nodes) || leads == 0 || len(status.Problems) != 0 {
		t.Errorf("%+v", status)
	}
}

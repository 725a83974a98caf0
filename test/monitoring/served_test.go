package monitoring_test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

var (
	selector = regexp.MustCompile(`\b((?:quarry|process|go)_\w+)(?:\{([^}]*)\})?`)
	matcher  = regexp.MustCompile(`(\w+)=~?"([^"]*)"`)
)

// A rule on a misspelt metric or label is valid, and never fires.
func TestAllThatRulesAndPanelsNameIsServed(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	cluster.WaitHealthy(t)
	cluster.Admin(0).Do(t, "PUT", "/v1/backups/any", []byte(`{"lag_seconds": 1, "overdue_after_seconds": 86400}`)).Want(t, 200)
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/limited", []byte(`{"quota_bytes": 1000}`)).Want(t, 200)
	queries := slices.Concat(alertQueries(t), panelQueries(t))
	// Nodes are scraped one after another, so a leader's metrics are missed while the lead changes hands.
	testcluster.Eventually(t, 20*time.Second, func() error { return scrape(t, cluster).lacks(queries) })
}

// lacks names each metric and label value in the queries that is not among those scraped.
func (s scraped) lacks(queries []query) error {
	var missing []error
	for _, q := range queries {
		for _, selected := range selector.FindAllStringSubmatch(q.Expr, -1) {
			name := selected[1]
			if len(s[name]) == 0 {
				missing = append(missing, fmt.Errorf("no node serves %s, which is in %s", name, q.Expr))
			}
			for _, match := range matcher.FindAllStringSubmatch(selected[2], -1) {
				for value := range strings.SplitSeq(match[2], "|") {
					if !slices.ContainsFunc(s[name], func(one series) bool { return one.labels[match[1]] == value }) {
						missing = append(missing, fmt.Errorf("no %s has %s=%q, which is in %s", name, match[1], value, q.Expr))
					}
				}
			}
		}
	}
	return errors.Join(missing...)
}

func TestEveryAlertHasAUnitTest(t *testing.T) {
	text, err := os.ReadFile(alertTestsFile)
	if err != nil {
		t.Fatal(err)
	}
	for _, q := range alertQueries(t) {
		if !strings.Contains(string(text), "- alertname: "+q.Alert+"\n") {
			t.Errorf("%s is never shown firing", q.Alert)
		}
	}
}

func TestRequestsChooseNoLabels(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	const word = "chosen"
	for _, endpoint := range []testcluster.Endpoint{cluster.Admin(0), {URL: cluster.Gateways[0], Token: word}} {
		for _, method := range []string{"GET", "POST", strings.ToUpper(word)} {
			for _, target := range []string{"/" + word, "/v1/" + word, "/v1/files/" + word + "/a", "/v1/files/default/" + word, "/v1/files/default/a?" + word} {
				endpoint.Do(t, method, target, nil)
			}
		}
	}
	for name, all := range scrape(t, cluster) {
		if text := strings.ToLower(fmt.Sprint(all)); strings.Contains(text, word) {
			t.Errorf("%s: %s", name, text)
		}
	}
}

func TestMetricsTellWhatHappened(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	await := func(what string, holds func(scraped) bool) {
		t.Helper()
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if !holds(scrape(t, cluster)) {
				return fmt.Errorf("the metrics do not show %s", what)
			}
			return nil
		})
	}
	cluster.PauseRepack(t)
	// A scrape misses a shard whose lead changes hands, or has it twice.
	written := float64(cluster.Status(t).WrittenBytes)
	before, file := scrape(t, cluster), cluster.File(t, "log")
	grew := func(s scraped, name string, labels ...string) float64 {
		return s.sum(name, labels...) - before.sum(name, labels...)
	}
	file.AppendPieces(20, 1000)
	file.Do("POST", "?append", []byte("x"), "Quarry-If-Size: 1").Want(t, 412)
	batch := "default/log 1\n\nadefault/log 1\nQuarry-If-Size: 1\n\nbdefault/log 1\n\nc"
	file.Gateway.Do(t, "POST", "/v1/appends", []byte(batch)).Want(t, 200)
	const size, requests = 20*1000 + 2, "quarry_gateway_request_duration_seconds_count"
	await("the appends", func(s scraped) bool {
		return grew(s, "quarry_gateway_appends_total") == 22 && s.sum("quarry_shard_written_bytes_total") == written+size &&
			grew(s, requests, "operation", "append", "outcome", "ok") == 20 && grew(s, requests, "operation", "append", "outcome", "refused") == 1 &&
			grew(s, "quarry_disk_written_bytes_total") > 3*size && grew(s, "quarry_disk_sync_duration_seconds_count") > 0 &&
			s.sum("quarry_repack_backlog_files") > 0
	})

	file.Post("?repack")
	await("the repack", func(s scraped) bool { return grew(s, "quarry_repack_written_bytes_total") == size })
	// The slab that the file now lives in is held, and with it what the truncation cuts off.
	file.Post("?truncate=20000")
	await("only that garbage", func(s scraped) bool { return s.sum("quarry_shard_garbage_bytes") == 2 })

	cluster.Node(file.Layout().Extents[0].Stores[0]).Kill(t)
	await("the lost store", func(s scraped) bool {
		return s.sum("quarry_cluster_nodes", "role", "store", "state", "down") == 1 && s.sum("quarry_repair_endangered_slabs") > 0
	})
	cluster.Node("meta-1").Kill(t)
	await("the lost replicas", func(s scraped) bool {
		return s.sum("quarry_raft_lagging_replicas") > 0 && s.sum("quarry_raft_waiting") == 0
	})
	cluster.Node("meta-2").Kill(t)
	await("the lost quorum", func(s scraped) bool { return s.sum("quarry_raft_waiting") == float64(len(s["quarry_raft_waiting"])) })
}

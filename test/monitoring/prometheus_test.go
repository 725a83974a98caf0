//go:build tools

package monitoring_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func promtool(t *testing.T, input []byte, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "promtool", arguments...)
	command.Stdin = bytes.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", arguments, err, output)
	}
}

func TestPromtoolAcceptsRulesAndMetrics(t *testing.T) {
	t.Parallel()
	promtool(t, nil, "check", "rules", "--lint-fatal", alertsFile)
	promtool(t, nil, "test", "rules", alertTestsFile)
	for _, node := range shared.Get(t).Nodes {
		promtool(t, exposition(t, node), "check", "metrics")
	}
}

func TestEveryPanelHasDataInARealPrometheus(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	server := startPrometheus(t, cluster)
	ask := func(expression string) (found int, err error) {
		target := "/api/v1/query?query=" + url.QueryEscape(strings.ReplaceAll(expression, "$__rate_interval", "1m"))
		answer, err := server.Try(t.Context(), "GET", target, nil)
		if err != nil || answer.Status != 200 {
			return 0, fmt.Errorf("%s: %v: %w", expression, answer, err)
		}
		var result struct{ Data struct{ Result []any } }
		answer.Decode(t, &result)
		return len(result.Data.Result), nil
	}
	for _, q := range panelQueries(t) {
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			cluster.File(t, "busy").Append([]byte("something to plot"))
			found, err := ask(q.Expr)
			if err == nil && found == 0 {
				err = fmt.Errorf("%s is empty", q.Expr)
			}
			return err
		})
	}
	// Whether these hold depends on the machine, but they must work on the real labels.
	for _, q := range alertQueries(t) {
		if _, err := ask(q.Expr); err != nil {
			t.Error(err)
		}
	}
}

var listening = regexp.MustCompile(`msg="Listening on".* address=(\S+)`)

func startPrometheus(t *testing.T, cluster *testcluster.Cluster) (server testcluster.Endpoint) {
	var targets []string
	for _, node := range cluster.Nodes {
		targets = append(targets, strings.TrimPrefix(node.HTTP, "http://"))
	}
	list, _ := json.Marshal(targets)
	settings := fmt.Sprintf("scrape_configs: [{job_name: quarry, scrape_interval: 2s, static_configs: [{targets: %s}]}]", list)
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "settings.yml"), []byte(settings), 0o600); err != nil {
		t.Fatal(err)
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	command := exec.CommandContext(t.Context(), "prometheus", "--config.file=settings.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	command.Dir, command.Stderr = dir, log
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		text, _ := os.ReadFile(log.Name())
		address := listening.FindSubmatch(text)
		if address == nil {
			return fmt.Errorf("prometheus does not listen:\n%s", text)
		}
		server.URL = "http://" + string(address[1])
		return nil
	})
	return server
}

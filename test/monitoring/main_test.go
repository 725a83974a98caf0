// Package monitoring_test holds the files in monitoring/ against a real cluster's metrics.
package monitoring_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"fernhill.example/quarry/test/testcluster"
)

const (
	dashboardFile  = "../../monitoring/dashboard.json"
	alertsFile     = "../../monitoring/alerts.yml"
	alertTestsFile = "../../monitoring/alerts_test.yml"
)

// Only a cluster with zones serves their metrics.
var shared = &testcluster.Shared{Options: testcluster.Options{Flags: []string{"--zones", "3"}}}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

// query is an alert's expression, with its name, or a panel's.
type query struct{ Alert, Expr string }

func decodeFile(t *testing.T, path string, unmarshal func([]byte, any) error, into any) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err == nil {
		err = unmarshal(text, into)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func alertQueries(t *testing.T) (all []query) {
	var file struct{ Groups []struct{ Rules []query } }
	decodeFile(t, alertsFile, yaml.Unmarshal, &file)
	for _, group := range file.Groups {
		all = append(all, group.Rules...)
	}
	if len(all) == 0 {
		t.Fatal("there are no alerts")
	}
	return all
}

func panelQueries(t *testing.T) (all []query) {
	var file struct{ Panels []struct{ Targets []query } }
	decodeFile(t, dashboardFile, json.Unmarshal, &file)
	for _, panel := range file.Panels {
		all = append(all, panel.Targets...)
	}
	if len(all) == 0 {
		t.Fatal("there are no panels")
	}
	return all
}

func exposition(t *testing.T, node *testcluster.Node) []byte {
	return node.Endpoint().Do(t, "GET", "/metrics", nil).Want(t, 200).Body
}

// series is one line of /metrics. A histogram is there as its _count and one _bucket.
type series struct {
	labels map[string]string
	value  float64
}

type scraped map[string][]series

// scrape reads the nodes that are running.
func scrape(t *testing.T, cluster *testcluster.Cluster) scraped {
	all := scraped{}
	for _, node := range cluster.Nodes {
		if !node.Running() {
			continue
		}
		parser := expfmt.NewTextParser(model.LegacyValidation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(exposition(t, node)))
		if err != nil {
			t.Fatalf("%s: %v", node.Name, err)
		}
		for name, family := range families {
			for _, metric := range family.Metric {
				all.add(name, metric)
			}
		}
	}
	return all
}

func (s scraped) add(name string, metric *dto.Metric) {
	line := series{map[string]string{}, metric.GetGauge().GetValue() + metric.GetCounter().GetValue()}
	for _, label := range metric.Label {
		line.labels[label.GetName()] = label.GetValue()
	}
	if metric.Histogram != nil {
		line.value = float64(metric.Histogram.GetSampleCount())
		s[name+"_bucket"], name = append(s[name+"_bucket"], line), name+"_count"
	}
	s[name] = append(s[name], line)
}

// sum adds a metric's series that have these labels, given as names and values in turn.
func (s scraped) sum(name string, labels ...string) (total float64) {
	for _, line := range s[name] {
		matches := true
		for i := 0; i < len(labels); i += 2 {
			matches = matches && line.labels[labels[i]] == labels[i+1]
		}
		if matches {
			total += line.value
		}
	}
	return total
}

package lifecycle_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestAShipperThatRetriesThroughAFullClusterStoresItsLineOnce(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 3})
	giveSmallDisks(t, cluster, 96*mib)
	for size := mib; cluster.File(t, "probe").Do("PUT", "", []byte{1}).Status == http.StatusOK; size += mib {
		takeRoom(t, cluster, "ballast", size)
	}
	bodies := map[string]string{
		"":                  "shipped",
		"/v1/logs":          `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1","body":{"stringValue":"shipped"}}]}]}]}`,
		"/loki/api/v1/push": `{"streams":[{"stream":{},"values":[["1","shipped"]]}]}`,
		"/_bulk":            "{\"index\":{}}\n{\"message\":\"shipped\"}\n",
	}
	log := cluster.File(t, "log")
	ship := func(path string) testcluster.Answer {
		return log.Gateway.Do(t, "POST", "/v1/ingest/default"+path+"?key="+log.Key, []byte(bodies[path]), "Idempotency-Key: batch")
	}
	for path := range bodies {
		ship(path).Want(t, http.StatusServiceUnavailable)
	}
	for _, store := range cluster.Role("store") {
		if err := os.Remove(filepath.Join(store.Dir, "ballast")); err != nil {
			t.Fatal(err)
		}
	}
	for path := range bodies {
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if answer := ship(path); answer.Status/100 != 2 {
				return fmt.Errorf("%v", answer)
			}
			return nil
		})
	}
	if stored := string(log.Must("GET", "", nil).Body); strings.Count(stored, "shipped") != len(bodies) {
		t.Errorf("stored %q", stored)
	}
}

package s3

import (
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestTheMetricsCountThisAPI(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	b := newBucketIn(t, cluster)
	b.put("log", []byte("one"))
	must(b.appendAt("log", 3, []byte("two")))(t)
	b.refused("InvalidWriteOffset")(b.appendAt("log", 3, []byte("late")))

	const appends = `quarry_gateway_request_duration_seconds_count{door="s3",operation="append",outcome=`
	// A request is counted just after it is answered.
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		served := string(cluster.Role("gateway")[0].Endpoint().Do(t, "GET", "/metrics", nil).Body)
		for _, line := range []string{appends + `"ok"} 1`, appends + `"refused"} 1`, "quarry_gateway_appends_total 1"} {
			if !strings.Contains(served, "\n"+line+"\n") {
				return fmt.Errorf("the metrics lack %s", line)
			}
		}
		return nil
	})
}

package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// BenchmarkRequests times each kind of request with the trail off and on in turn, on one cluster.
func BenchmarkRequests(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Options{Shards: 4})
	admin, serial := cluster.Admin(0), 0
	for _, clients := range []int{1, 64} {
		for _, kind := range []struct{ name, method, suffix string }{
			{"delete", "DELETE", ""}, {"replace", "PUT", ""}, {"create", "PUT", "-new"}, {"append", "POST", "?append"},
		} {
			b.Run(fmt.Sprint(kind.name, "/", clients), func(b *testing.B) {
				times := map[string][]time.Duration{}
				for b.Loop() {
					for state, method := range map[string]string{"off": "DELETE", "on": "PUT"} {
						admin.Do(b, method, "/v1/audit", []byte(`{"bucket": "default"}`)).Want(b, 200)
						took := make([]time.Duration, 20*clients)
						send := func(clients int, method, suffix string) {
							testcluster.Concurrently(b, clients, len(took), func(i int) error {
								began, body := time.Now(), strings.Repeat("x", 200)
								if method == "DELETE" {
									body = ""
								}
								answer, err := admin.Try(b.Context(), method, fmt.Sprint("/v1/files/default/", serial+i, suffix), strings.NewReader(body))
								if took[i] = time.Since(began); err == nil && answer.Status/100 != 2 {
									err = fmt.Errorf("%v", answer)
								}
								return err
							})
						}
						send(64, "PUT", "")
						send(clients, kind.method, kind.suffix)
						times[state], serial = append(times[state], took...), serial+len(took)
					}
				}
				for state, all := range times {
					slices.Sort(all)
					b.ReportMetric(all[len(all)/2].Seconds()*1000, "median-ms-"+state)
				}
			})
		}
	}
}

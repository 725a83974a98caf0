package upgrade

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// Each body has a sound record, and one that version 10 rejects or stores in another way.
func TestARetryOfAnIngestOutlastsAnUpgrade(t *testing.T) {
	t.Parallel()
	const mib = 1 << 20
	otlp := func(scope string) [2]string {
		return [2]string{"/v1/logs", `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"eventName":"sound"}]},` + scope + `]}]}`}
	}
	record := func(fields string) [2]string { return otlp(`{"logRecords":[{` + fields + `}]}`) }
	loki := func(entry string) [2]string {
		return [2]string{"/loki/api/v1/push", `{"streams":[{"values":[["1","sound"],` + entry + `]}]}`}
	}
	requests := [][2]string{
		record(`"severityNumber":9.0`), record(`"flags":1.0`), record(`"severityNumber":"SEVERITY_NUMBER_NEW"`), record(`"new":1`), record(`"SeverityText":"x","body":{}`),
		record(`"body":{"new":1}`), otlp(`{"new":1}`), loki(`[1.0,"x"]`), loki(`["1","\u00f6"]`), loki(`["1","` + strings.Repeat("x", mib) + `"]`),
		{"", "[{},{" + strings.Repeat("\n", mib) + "}]"}, {"/_bulk", "{\"index\":{}}\n{}\n{\"index\":{}}\n{" + strings.Repeat(" ", mib) + "}\n"},
	}
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: testcluster.ReleaseOfVersion10(t)})
	ship := func(key string, request [2]string) (stored []byte) {
		answer := cluster.Gateway(0).Do(t, "POST", "/v1/ingest/default"+request[0]+"?key="+key, []byte(request[1]), "Content-Type: application/json", "Idempotency-Key: k")
		if answer.Status >= http.StatusMultipleChoices {
			t.Errorf("%.200q got %v", request[1], answer)
		}
		return cluster.Gateway(0).Do(t, "GET", "/v1/files/default/"+key, nil).Want(t, http.StatusOK).Body
	}
	var first []string
	for i, request := range requests {
		first = append(first, string(ship(fmt.Sprint(i), request)))
	}
	retryAll := func() {
		for i, request := range requests {
			if stored := string(ship(fmt.Sprint(i), request)); stored != first[i] {
				t.Errorf("%.200q has stored %.200q, and with its retry %.200q", request[1], first[i], stored)
			}
		}
	}
	cluster.KillAll(t)
	cluster.UseProgram(testcluster.Binary(t))
	cluster.Up(t)
	cluster.WaitHealthy(t)
	retryAll()
	wantOutput(t, cluster, 0, "", "upgrade", "finish")
	retryAll()
}

func TestARetryOfAnIngestIsDecodedAsTheLastReleaseDid(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: testcluster.LastRelease(t)})
	ship := func(key string) string {
		gateway := cluster.Gateway(0)
		gateway.Do(t, "POST", "/v1/ingest/default?key="+key, []byte("M\xfcller\n"), "Content-Type: text/plain; charset=latin1", "Idempotency-Key: k").Want(t, http.StatusOK)
		record := `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1","body":{"new":"text"}}]}]}]}`
		gateway.Do(t, "POST", "/v1/ingest/default/v1/logs?key="+key, []byte(record), "Content-Type: application/json", "Idempotency-Key: k").Want(t, http.StatusOK)
		gateway.Do(t, "POST", "/v1/ingest/default?key="+key+"-%7Bdate%7D", []byte(`{"@t":"2020-01-02T00:00:00Z"}`), "Idempotency-Key: k").Want(t, http.StatusOK)
		if !strings.HasPrefix(key, "c") {
			gateway.Do(t, "GET", "/v1/files/default/"+key+"-2020-01-02", nil).Want(t, http.StatusNotFound)
		}
		return string(gateway.Do(t, "GET", "/v1/files/default/"+key, nil).Want(t, http.StatusOK).Body)
	}
	first := ship("a")
	cluster.KillAll(t)
	cluster.UseProgram(testcluster.Binary(t))
	cluster.Up(t)
	cluster.WaitHealthy(t)
	if retried, fresh := ship("a"), ship("b"); retried != first || fresh != first {
		t.Errorf("the last release stores %q, a retry leaves %q, and a new request %q", first, retried, fresh)
	}
	wantOutput(t, cluster, 0, "", "upgrade", "finish")
	if retried := ship("a"); retried != first {
		t.Errorf("after the finish, a retry leaves %q in place of %q", retried, first)
	}
	tries := 0
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		tries++
		if fresh := ship(fmt.Sprint("c", tries)); !strings.Contains(fresh, "Müller") || !strings.Contains(fresh, `"new":"text"`) {
			return fmt.Errorf("after the finish, a new request stores %q", fresh)
		}
		return nil
	})
}

package upgrade

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestARepeatIsNotRefusedForAnUnfinishedUpgrade(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, Program: testcluster.LastRelease(t)})
	cluster.Node("gateway-1").Install(t, testcluster.Binary(t))
	cluster.WaitHealthy(t)
	send := func(t *testing.T, status int, method, path, body string, headers ...string) string {
		t.Helper()
		return string(cluster.Admin(0).Do(t, method, "/v1/"+path, []byte(body), headers...).Want(t, status).Body)
	}
	const first, other = "Idempotency-Key: first", "Idempotency-Key: other"

	t.Run("a link, after a change of anchor", func(t *testing.T) {
		const rules = `{"trash_seconds": 900, "rules": [{"prefix": "a/", "ttl_seconds": 5000}, {"prefix": "b/", "ttl_seconds": 6000, "ttl_anchor": %q}]}`
		send(t, http.StatusOK, "PUT", "buckets/anchors", fmt.Sprintf(rules, "created"))
		send(t, http.StatusOK, "PUT", "files/anchors/a/f", "x")
		const link = "files/anchors/a/f?link=anchors/b/"
		answer := send(t, http.StatusOK, "POST", link+"f", "", first)
		send(t, http.StatusOK, "PUT", "buckets/anchors", fmt.Sprintf(rules, "modified"))
		if again := send(t, http.StatusOK, "POST", link+"f", "", first); again != answer {
			t.Errorf("the repeat got %s instead of %s", again, answer)
		}
		if refusal := send(t, http.StatusConflict, "POST", link+"f", "", first, "Quarry-If-Size: 1"); !strings.Contains(refusal, "idempotency_conflict") {
			t.Errorf("another request under the key got %s", refusal)
		}
		send(t, http.StatusConflict, "POST", link+"g", "", first)
		send(t, http.StatusNotFound, "GET", "files/anchors/b/g", "")
	})

	t.Run("a rename, after a linked file has taken its source", func(t *testing.T) {
		send(t, http.StatusOK, "PUT", "buckets/short", `{"rules": [{"prefix": "", "ttl_seconds": 5000}]}`)
		send(t, http.StatusOK, "PUT", "buckets/long", `{"rules": [{"prefix": "", "ttl_seconds": 9000}]}`)
		for i := range 8 { // Some of these files lie in another shard than the source's name.
			rename := fmt.Sprintf("files/short/source?rename=long/%d", i)
			made := fmt.Sprint("files/short/", i)
			send(t, http.StatusOK, "PUT", made, "earlier")
			send(t, http.StatusOK, "POST", made+"?rename=short/source", "")
			send(t, http.StatusOK, "POST", rename, "", first)
			send(t, http.StatusOK, "PUT", made+"-later", "later")
			send(t, http.StatusOK, "POST", made+"-later?link=short/source", "")
			send(t, http.StatusOK, "POST", rename, "", first)
			send(t, http.StatusConflict, "POST", rename, "", other)
			if got := send(t, http.StatusOK, "GET", fmt.Sprint("files/long/", i), ""); got != "earlier" {
				t.Errorf("the destination holds %q", got)
			}
		}
	})

	t.Run("existing, after the bucket has got a trash", func(t *testing.T) {
		const rules = `{"rules": [{"prefix": "", "ttl_seconds": 5000, "existing": true}]}`
		send(t, http.StatusOK, "PUT", "buckets/ruled", rules, first)
		send(t, http.StatusOK, "PUT", "buckets/ruled", `{"trash_seconds": 900, "rules": [{"prefix": "", "ttl_seconds": 7777}]}`)
		send(t, http.StatusOK, "PUT", "buckets/ruled", rules, first)
		for range 2 { // The refusal leaves no receipt.
			send(t, http.StatusConflict, "PUT", "buckets/ruled", rules, other)
		}
		if got := send(t, http.StatusOK, "GET", "buckets/ruled", ""); !strings.Contains(got, "7777") {
			t.Errorf("the bucket has %s", got)
		}
	})
}

package copying_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

func TestACopiedLogShowsTheSlidingRuleThatItMayHaveLeft(t *testing.T) {
	rules, err := copying.RulesOf(map[string][]byte{"b": []byte(`{"rules": [
		{"prefix": "new/", "ttl_seconds": 10800, "ttl_anchor": "modified"}, {"prefix": "done/", "ttl_seconds": 7200}]}`)})
	if err != nil {
		t.Fatal(err)
	}
	life := client.Lifetime{TTL: 2 * time.Hour, Slides: true, Ruled: true, RuledAs: "b/done/log", Ingested: true}
	if got := copying.Mended(client.Description{Names: []string{"b/done/log"}, Lifetime: life}, rules).Lifetime; got.TTL != 3*time.Hour || got.LeastLife == 0 {
		t.Errorf("the log has %+v", got)
	}
}

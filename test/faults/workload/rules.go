package workload

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

const ruledScenario = "ruled"

// underRules makes a bucket, writes a file, and then gives the bucket a rule,
// which must hold for the next files through any gateway and spare the first.
// Each round has a new bucket, because a change of rules that got no answer may
// yet undo a later one. The pause keeps an hour's run within the limit on rules.
func underRules(ctx context.Context, c *client) {
	defer sleep(ctx, time.Duration(4*c.options.Scale)*time.Second)
	bucket := "/v1/buckets/" + c.bucket(c.family)
	if c.command(context.WithoutCancel(ctx), http.MethodPut, bucket, "", nil) != nil {
		return // the reads at the end will miss the bucket
	}
	c.append(ctx, history.Expiry{})
	expiry := history.Expiry{TTL: []time.Duration{3 * time.Second, time.Hour}[c.random.IntN(2)], Sliding: c.random.IntN(2) == 0}
	anchor := map[bool]string{false: "created", true: "modified"}[expiry.Sliding]
	rules := fmt.Sprintf(`{"rules": [{"prefix": "", "cold_after_seconds": 1, "ttl_seconds": %.0f, "ttl_anchor": %q}]}`, expiry.TTL.Seconds(), anchor)
	if c.command(ctx, http.MethodPut, bucket, rules, nil) != nil {
		return
	}
	write := func(kind history.Kind, name string) func(*client) {
		return func(c *client) {
			c.do(ctx, history.Request{Kind: kind, Name: name, Length: c.length(), Expiry: expiry, Ruled: true})
		}
	}
	c.together(write(history.Append, "a"), write(history.Append, "b"), write(history.Put, "c"))
}

package testcluster

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

// WaitUsage waits until a bucket has a usage and a quota.
func (c *Cluster) WaitUsage(t testing.TB, bucket string, want client.Usage) {
	t.Helper()
	Eventually(t, 2*time.Minute, func() error {
		var got struct {
			Usage *client.Usage
			Quota int64 `json:"quota_bytes"`
		}
		answer, err := c.Admin(0).Persist(t.Context(), "GET", "/v1/buckets/"+bucket, nil)
		if err != nil {
			return err
		}
		if answer.Decode(t, &got); got.Usage != nil {
			if got.Usage.QuotaBytes = got.Quota; *got.Usage == want {
				return nil
			}
		}
		return fmt.Errorf("want the usage %+v in %s", want, answer.Body)
	})
}

var usageField = regexp.MustCompile(`,"usage":\{[^}]*\}`)

// WithoutUsage leaves a bucket's rules and settings.
func (a Answer) WithoutUsage() Answer {
	a.Body = usageField.ReplaceAll(a.Body, nil)
	return a
}

// WaitFull waits until every shard refuses to add to a bucket. Each hears of that by itself, so one refusal proves too little.
// A probe that comes early leaves a few bytes.
func (c *Cluster) WaitFull(t testing.TB, bucket string) {
	t.Helper()
	const namesPerShard, defaultShards = 24, 16 // A shard gets none of them once in 10^10.
	Concurrently(t, 4, namesPerShard*cmp.Or(c.options.Shards, defaultShards), func(i int) error {
		return poll(2*time.Minute, func() error {
			answer, err := c.Admin(0).Try(t.Context(), "POST", fmt.Sprintf("/v1/files/%s/probe-%d?append", bucket, i), strings.NewReader("x"))
			if err == nil && answer.Status != http.StatusInsufficientStorage {
				return fmt.Errorf("the bucket is not full yet: %v", answer)
			}
			return err
		})
	})
}

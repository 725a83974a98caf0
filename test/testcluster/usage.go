package testcluster

import (
	"fmt"
	"regexp"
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

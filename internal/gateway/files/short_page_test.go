package files_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// expireTogether makes files of which all but about one in 5,000 have just expired, and returns the keys of the others.
func expireTogether(c *rig.Cluster, count int) []string {
	live, expiry := map[string]bool{}, &entry.Expiry{At: c.Runtime.Now().Add(time.Minute).UnixNano()}
	all := make([]files.Append, count)
	for i := range all {
		key := fmt.Sprintf("%06d%s", i, []string{"", "/inner"}[i%2])
		if all[i] = (files.Append{Name: "default/" + key, Data: []byte("x"), Expiry: expiry}); c.Runtime.Random()%5000 == 0 {
			all[i].Expiry, live[key] = nil, true
		}
	}
	for batch := range slices.Chunk(all, files.MaxBatchAppends) {
		for _, result := range c.Files.AppendAll(context.Background(), batch) {
			c.Must(result.Err)
		}
	}
	c.Sleep(time.Unix(0, expiry.At).Sub(c.Runtime.Now()) + time.Millisecond)
	return slices.Sorted(maps.Keys(live))
}

func TestShortPagesAmongExpiredNamesMissNoFile(t *testing.T) {
	for _, delimiter := range []string{"", "/"} {
		rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
			l := files.Listing{Bucket: "default", Delimiter: delimiter, Limit: 100}
			want, pages := groupKeys(expireTogether(c, 24_000), l), 0
			var got []string
			for more := true; more; more = l.After != "" {
				page, next, err := c.Files.BrowsePage(context.Background(), l)
				c.Must(err)
				for _, listed := range page {
					got = append(got, listed.Key)
				}
				l.After, pages = next, pages+1
			}
			c.Check(pages > 1 && len(want) > 0 && slices.Equal(got, want), "%d pages listed\n%v, want\n%v", pages, got, want)
		})
	}
}

func TestAShardRemovesAThousandExpiredFilesASecondThoughItsCommitsAreSlow(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const count = 20_000
		live := expireTogether(c, count)
		c.CommitDelay = 15 * time.Millisecond
		c.Until("the removal", count/1000*time.Second, func() bool {
			answer, err := c.Meta.Ask(context.Background(), 1, catalog.SummaryQuery())
			return err == nil && answer.Summary.Files == int64(len(live))
		})
	})
}

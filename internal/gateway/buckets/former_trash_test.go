package buckets_test

import (
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestALinkedFileGoesToTheLongerOfTwoTrashes(t *testing.T) {
	const first = 1000
	for story, s := range map[string]struct {
		second          uint32
		stays, madeAnew bool
		want            string
	}{
		"a shorter trash":                      {second: 100, want: "first"},
		"an equal one":                         {second: first, want: "second"},
		"a longer one":                         {second: 9000, want: "second"},
		"an equal one, beside the first name":  {second: first, stays: true, want: "first"},
		"a longer one, beside the first name":  {second: 9000, stays: true, want: "second"},
		"another bucket has got the same name": {second: 100, madeAnew: true, want: "second"},
	} {
		rig.Play(t, apart, func(c *rig.Cluster) {
			makeBucket := func(bucket string, seconds uint32) {
				c.Must(c.Buckets.Put(t.Context(), buckets.Call{Bucket: bucket, Settings: &entry.BucketSettings{TrashSeconds: &seconds}}, nil))
			}
			makeBucket("first", first)
			makeBucket("second", s.second)
			c.Must(c.Append("first/a", []byte("x")))
			_, err := c.Files.Change(t.Context(), &files.Request{Verb: catalog.Verb_VERB_LINK, Name: "first/a", Destination: "second/a"})
			if c.Must(err); !s.stays {
				c.Must(c.Write(catalog.Verb_VERB_DELETE, "first/a", 0, nil))
			}
			if s.madeAnew {
				c.Must(c.Buckets.Delete(t.Context(), buckets.Call{Bucket: "first"}))
				makeBucket("first", first)
			}
			c.Must(c.Write(catalog.Verb_VERB_PUT, "second/a", 0, []byte("y")))
			for _, bucket := range []string{"first", "second"} {
				trashed, _, err := c.Files.BrowseTrash(t.Context(), files.Listing{Bucket: bucket, Limit: 9})
				c.Check(err == nil && (len(trashed) == 1) == (bucket == s.want), "%s: the trash of %s has %v, %v", story, bucket, trashed, err)
			}
		})
	}
}

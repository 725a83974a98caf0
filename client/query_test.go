package client_test

import (
	"strings"
	"testing"

	"fernhill.example/quarry/client"
)

func TestNamesInAQueryMayHaveSpacesAndPluses(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{})
	bucket := freshBucket(t, c)
	must(c.File(bucket, "a").Put(ctx, strings.NewReader("x")))
	must(c.File(bucket, "a").Link(ctx, c.File(bucket, "a +1")))
	must(c.File(bucket, "a").Rename(ctx, c.File(bucket, "a +2")))
	if page := must(c.ListPage(ctx, bucket, "a +", "a +1", 10)); len(page.Files) != 1 || page.Files[0].Key != "a +2" {
		t.Errorf("the page is %+v", page)
	}
}

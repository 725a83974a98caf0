package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Disks are replaced in turn, and nobody vouches for the new ones. In the end the stripe would be lost with those.
// It keeps its code if enough unmarked stores can take its fragments, and otherwise gets one for which they suffice.
func TestAStripeOnTooManyMarkedFoldersBecomesHealthyByItself(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		stores, replaced int
		before, after    entry.Code
	}{
		{6, 3, entry.Code_CODE_4_2, entry.Code_CODE_COPIES},
		{7, 3, entry.Code_CODE_4_2, entry.Code_CODE_4_2},
		{9, 4, entry.Code_CODE_6_3, entry.Code_CODE_4_2},
	} {
		t.Run(fmt.Sprintf("%d of %d", test.replaced, test.stores), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: test.stores, Shards: 1}, func(c *rig.Cluster) {
				const name = "default/cold"
				content := noise(1 << 20)
				sealedIn := func(code entry.Code) func() bool {
					return func() bool { return recordOfLastSlab(c, name).Code == code && recordOfLastSlab(c, name).Final() }
				}
				c.Must(c.Append(name, content))
				_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD})
				c.Must(err)
				c.Until("a sealed stripe", 10*time.Minute, sealedIn(test.before))
				stripe, replaced := recordOfLastSlab(c, name).Id, c.Stores(name)[:test.replaced]
				for _, store := range replaced {
					c.CutPower(store)
					c.Wipe(store)
					c.Start(store)
					c.Sleep(10 * time.Second)
					c.Until("health after "+store, 2*time.Minute, c.Healthy)
				}
				record := recordOfLastSlab(c, name)
				c.Check(record.Code == test.after && (record.Id == stripe) == (test.before == test.after), "the file lies in %v", record)
				c.Check(bytes.Equal(c.Read(name), content), "the file has changed")

				for _, store := range replaced {
					mounts{Cluster: c}.vouchFor(store)
				}
				c.Until("the first code again", 10*time.Minute, sealedIn(test.before))
			})
		})
	}
}

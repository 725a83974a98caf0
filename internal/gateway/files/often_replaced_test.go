package files_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

func TestANameThatIsOftenReplacedCanStillBeLinked(t *testing.T) {
	knownbug.Open(t, "often-replaced-name-starves-its-links")
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		const name = "default/name"
		c.AddGateway("gateway-2")
		putText(c, name, "first")
		slowDown(c, "gateway-1", 20*time.Millisecond, 20*time.Millisecond)
		c.Runtime.Go(func() {
			for i := range 3000 {
				draft := fmt.Sprint("default/draft-", i)
				throughSecond(c, textRequest(catalog.Verb_VERB_PUT, draft, "next", ""))
				throughSecond(c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: draft, Destination: name})
				c.Sleep(50 * time.Millisecond)
			}
		})
		c.Sleep(time.Second)
		for i := range 4 {
			c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_LINK, Name: name, Destination: fmt.Sprint("default/snapshot-", i)}))
		}
	})
}

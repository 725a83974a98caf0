package files_test

import (
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// A shard's time never falls, so it stands still until the clocks have caught up.
func TestAnAbandonedRequestUndoesNothingAfterTheClocksWereSetBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, "default/old", "old")
		c.Processes["meta-1"].SetSkew(-time.Hour)
		c.Sleep(20 * time.Second)
		abandoned, awaited := c.Abandoned(), c.Awaited()
		putText(c, name, "newer")
		err := changeIn(abandoned, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer", "a late put got %v", err)
		c.Must(changeIn(abandoned, c, textRequest(catalog.Verb_VERB_PUT, "default/old", "latest", "")))
		c.Must(changeIn(awaited, c, textRequest(catalog.Verb_VERB_PUT, name, "awaited", "")))
	})
}

package repair_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// A block takes the link 14 seconds.
func TestARepairGetsThroughASlowLink(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		const name, length, bytesPerSecond = "default/file", 8 << 20, 150 << 10
		content := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
		c.Must(c.Repacker.Pause(context.Background()))
		c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, content))
		c.Sleep(time.Minute)
		lost := c.Stores(name)[0]
		c.LimitLinks(bytesPerSecond, "store-1", "store-2", "store-3", "store-4")
		c.CutPower(lost)
		c.Until("the repair", 5*time.Minute, func() bool { return !slices.Contains(c.Stores(name), lost) })
	})
}

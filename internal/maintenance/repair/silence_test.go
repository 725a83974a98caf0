package repair_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

func TestAStoreThatOnlyTheRepairerCannotReachKeepsItsCopies(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		c.PlantSlabs(3, "store-1", "store-2", "store-3")
		c.Cut("meta-1", "store-1")
		c.Sleep(5 * time.Minute)
		c.Check(countOn(c, "store-1") == 3, "copies that others can read were replaced")
		c.Check(!c.Healthy(), "the status hides that nobody checks them")
	})
}

package meta_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// The second store has not been away for long when the first costs the panel two seats.
func TestAPanelThatShrinksKeepsTheStoresThatAnswer(t *testing.T) {
	t.Parallel()
	for _, racks := range []int{3, 5} {
		rig.Play(t, rig.Shape{Stores: 5, Racks: racks}, func(c *rig.Cluster) {
			c.Must(c.Append("default/log", []byte("a line")))
			c.Sleep(time.Minute)
			c.CutPower("store-5")
			c.Sleep(10 * time.Second)
			c.CutPower("store-2")
			c.AwaitPanelsWithout("store-5")
			c.Sleep(2 * time.Second)
			c.CutPower("store-1")
			c.Start("store-5")
			c.Sleep(time.Minute)
			c.Check(c.Stat("default/log").Size == 6, "the file has changed")
		})
	}
}
